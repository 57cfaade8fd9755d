// A proposal, shown against the epoch that it names.

import { committeeAddress } from "./addresses.js";
import { executesAt } from "./api.js";
import { changes, newlyRevoked } from "./changes.js";
import {
  attempt,
  badge,
  card,
  code,
  div,
  fields,
  keyed,
  link,
  meter,
  muted,
  notice,
  table,
} from "./dom.js";
import { madeEpoch, ruleTiles } from "./epochs.js";
import { duration, number, time } from "./format.js";
import { interruption, itemLink, outcomeBadge, titleWithin, voteCell, whoChose } from "./items.js";
import {
  memberTable,
  nameCell,
  parties,
  partyWith,
  revokedCard,
  roll,
  seatOf,
  seats,
  weightOf,
  who,
  whoseKey,
  wholeKey,
} from "./members.js";
import { newestFirst } from "./past.js";
import { hasAnyVote } from "./rules.js";
import { unknownFields, unknownInProposal, unknownVotes } from "./unknown.js";

/** @typedef {import("./api.js").Committee} Committee */

/** "accuses:", in hex. */
const ACCUSES = "616363757365733a";

/** @type {(view: ProposalView) => string} */
export const committeeOf = (view) => view.proposal.body.next.committee;

/** @type {(view: ProposalView) => number} */
const isAlarming = ({ lock }) => Number(lock !== null && (lock.recovery || lock.veto_weight > 0));

/**
 * The soonest to execute, then the other alarms, then the newest.
 * @type {(a: ProposalView, b: ProposalView) => number}
 */
export const mostUrgentFirst = (a, b) =>
  (executesAt(a) ?? Number.MAX_VALUE) - (executesAt(b) ?? Number.MAX_VALUE) ||
  isAlarming(b) - isAlarming(a) ||
  newestFirst(a, b);

/**
 * Whether it gives `key` a seat, takes it away, changes it, or revokes the key.
 * @param {Committee} committee
 * @param {ProposalView} view
 * @param {string} key
 */
export async function touches(committee, view, key) {
  const { next } = view.proposal.body;
  const parent = await committee.epoch(next.number - 1, next.parent);
  return (
    newlyRevoked(parent.config, next.config).includes(key) ||
    JSON.stringify(seatOf(parent.config, key)) !== JSON.stringify(seatOf(next.config, key))
  );
}

/**
 * A nonce may say that a key is stolen, by the start of the hash of its text.
 * @type {(nonce: string, config: Config) => Promise<Content>}
 */
async function accusation(nonce, config) {
  if (!nonce.startsWith(ACCUSES)) return null;
  const fingerprint = nonce.slice(ACCUSES.length);
  let whose = `the key with fingerprint ${fingerprint}`;
  // A browser hashes nothing for a page that came by plain HTTP from another machine.
  for (const { key } of isSecureContext ? seats(config) : []) {
    const hash = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(key));
    if (new DataView(hash).getBigUint64(0) === BigInt(`0x${fingerprint}`))
      whose = whoseKey(config, key);
  }
  const remark = div("remark muted", "A thaw must revoke or pardon an accused key.");
  return [div("change", badge("bad", `ACCUSES ${whose}`)), remark];
}

/** @type {(view: ProposalView) => Content} */
const cancellation = ({ lock, outcome }) =>
  lock &&
  outcome === "interrupted" &&
  notice("warn", "Most of its shard restarted, which may have lost vetoes. Propose it again.");

/**
 * @param {Committee} committee
 * @param {ProposalView} view
 */
async function sidesOf(committee, view) {
  const {
    proposal: { body },
    lock,
    votes,
  } = view;
  const parent = await committee.epoch(body.next.number - 1, body.next.parent);
  const everyone = parties(parent.config, body.next.config);
  /** @type {(party: Party) => boolean} */
  const hasSay = ({ old, next }) =>
    !old || Number(next?.weight) > 0 || (lock?.recovery ? old.isGuardian === true : old.weight > 0);
  const vetoers = whoChose(everyone, votes, "veto");
  const takesVetoes = view.outcome === "open" && lock !== null;
  return {
    parent,
    author: partyWith(everyone, body.proposer),
    changed: changes(parent.config, body.next.config, [
      await accusation(body.terms.nonce, parent.config),
      unknownFields(unknownInProposal(view)),
    ]),
    vetoers,
    // An approval or a rejection does not use up a veto.
    canVeto: everyone.filter(
      (it) => takesVetoes && Number(it.old?.weight) > 0 && !vetoers.includes(it),
    ),
    voters: everyone.filter(hasSay),
    // In a recovery, a member who is dropped can only veto.
    everyone: everyone.filter((party) => hasSay(party) || Number(party.old?.weight) > 0),
  };
}

/** @param {ProposalView} view */
const badges = (view) => [
  executesAt(view) ? badge("bad", "approved, and waiting") : outcomeBadge(view.outcome, "pending"),
  view.lock?.recovery && [" ", badge("bad", "RECOVERY by guardians")],
];

/** @type {(committee: string, epoch: number) => HTMLElement} */
const epochLink = (committee, epoch) =>
  link(committeeAddress(committee, "epochs", epoch), `epoch ${number(epoch)}`);

/**
 * How it will end, or did. Its deadline says nothing once it has ended in another way.
 * @param {ProposalView} view
 * @returns {[string, Content] | null}
 */
function ending(view) {
  const { next, terms } = view.proposal.body;
  const at = executesAt(view);
  if (at) return ["Executes from", time(at)];
  if (view.outcome === "open") return ["Expires", time(terms.deadline_ms)];
  if (view.outcome === "expired") return ["Expired", time(terms.deadline_ms)];
  if (view.outcome === "executed") return ["Made", epochLink(next.committee, next.number)];
  return view.outcome === "stale" ? ["Beaten by", epochLink(next.committee, next.number)] : null;
}

/** @param {ProposalView} view */
const progress = ({ tally, lock }) =>
  div(
    "meters",
    meter(lock?.recovery ? "Guardians" : "Old epoch", tally.old_weight, tally.old_needed),
    meter("New epoch", tally.new_weight, tally.new_needed),
    lock && meter("Vetoes", lock.veto_weight, lock.veto_needed),
  );

/**
 * What an open proposal does to one key, and what it asks of it.
 * @param {string} key
 * @param {ProposalView} view
 * @param {Awaited<ReturnType<typeof sidesOf>>} sides
 */
function stakes(key, view, { parent, voters, canVeto }) {
  const { config } = view.proposal.body.next;
  const [old, next] = [seatOf(parent.config, key), seatOf(config, key)];
  /** @type {(old: Member, next: Member) => boolean} */
  const losesVote = (old, next) =>
    (old.weight > 0 && next.weight === 0) ||
    (hasAnyVote(parent.config, old) && !hasAnyVote(config, next));
  const isAsked = whoChose(voters, view.votes, null).some((it) => it.key === key);
  return [
    old && !next && badge("bad", "removes this key"),
    newlyRevoked(parent.config, config).includes(key) && badge("bad", "revokes this key"),
    old && next && losesVote(old, next) && badge("bad", "takes this key's vote"),
    isAsked && !old && badge("warn", "lacks this key's consent"),
    isAsked && old && !executesAt(view) && badge("info", "this key has yet to vote"),
    canVeto.some((it) => it.key === key) && badge("info", "this key can veto"),
  ];
}

/**
 * @param {Committee} committee
 * @param {ProposalView} view
 * @param {{key?: string, isAway?: boolean}} options `key` is the one that the page is about.
 */
export async function proposalRow(committee, view, { key, isAway = false } = {}) {
  const { id, outcome, votes } = view;
  const sides = await sidesOf(committee, view);
  const { parent, author, changed, voters, vetoers, canVeto } = sides;
  const end = ending(view);
  const address = committeeAddress(committee.name, "proposals", id);
  const isOpen = outcome === "open";
  const { false: newcomers = [], true: members = [] } = Object.groupBy(
    whoChose(voters, votes, null),
    ({ old }) => String(old !== undefined),
  );
  const row = div(
    "item stack",
    div(
      "row",
      itemLink(committee.name, "Proposal", id, isAway),
      badges(view),
      key !== undefined && stakes(key, view, sides),
    ),
    muted(
      ["By ", who(author), `, against epoch ${number(parent.number)}`],
      end && [`; ${end[0].toLowerCase()} `, end[1]],
    ),
    cancellation(view),
    changed,
    isOpen && progress(view),
    roll("Approved", "good", whoChose(voters, votes, "approve"), address),
    roll("Rejected", "bad", whoChose(voters, votes, "reject"), address),
    unknownVotes(votes),
    roll("Vetoed", "bad", vetoers, address),
    isOpen && !executesAt(view) && roll("Yet to approve", "plain", members, address),
    isOpen && roll("Yet to consent", "warn", newcomers, address),
    roll("Can veto", "info", canVeto, address),
  );
  return keyed(id, row);
}

/**
 * @param {Committee} committee
 * @param {ProposalView} view
 */
export async function wholeProposal(committee, view) {
  const { name } = committee;
  const { id, outcome, votes, lock } = view;
  const { next } = view.proposal.body;
  const sides = await sidesOf(committee, view);
  const { parent, author, changed, voters, everyone, vetoers, canVeto } = sides;
  const isOpen = outcome === "open";
  const takesApprovals = isOpen && !executesAt(view);
  const rows = everyone.map((voter) => {
    const isAsked = takesApprovals && voters.includes(voter);
    const parts = [
      voteCell(voter, votes, isAsked && muted(`yet to ${voter.old ? "approve" : "consent"}`)),
      vetoers.includes(voter) && badge("bad", "✕ vetoed"),
      canVeto.includes(voter) && badge("info", "can veto"),
    ].filter(Boolean);
    return [
      nameCell(voter),
      `${weightOf(voter.old)} → ${weightOf(voter.next)}`,
      parts.length > 0 ? div("badges", parts) : muted("no vote"),
      wholeKey(voter.key),
    ];
  });
  const winner = async () => div("item stack", (await madeEpoch(committee, next.number)).story);
  return [
    titleWithin(name, "proposal", badges(view)),
    lock ? cancellation(view) : interruption(outcome),
    card("Changes", null, div("item", changed)),
    outcome === "stale" &&
      card("What executed in its place", epochLink(name, next.number), await attempt(winner)),
    card(
      "Request",
      null,
      fields([
        ["Id", code(id)],
        ["Proposed by", [nameCell(author), " ", wholeKey(author.key)]],
        ["Against", epochLink(name, parent.number)],
        [
          "Waits",
          isOpen &&
            lock !== null &&
            `${duration(lock.delay_ms)} once approved, unless members of weight ${lock.veto_needed} veto it`,
        ],
        ending(view) ?? ["", false],
        ["To veto", isOpen && lock !== null && code(`quorate rotation veto ${name} ${id}`)],
        ["To vote", takesApprovals && code(`quorate rotation approve ${name} ${id}`)],
      ]),
    ),
    card("Votes", progress(view), table(["Name", "Weight", "Vote", "Key"], rows)),
    card(
      "The proposed epoch",
      null,
      div("tiles", await ruleTiles(committee, next.config)),
      memberTable(seats(next.config)),
    ),
    revokedCard("Revoked keys in the proposed epoch", next.config),
  ];
}
