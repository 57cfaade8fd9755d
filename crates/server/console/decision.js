// A decision, shown against the epoch that it captured, which may not be the live one.

import { addressWith, committeeAddress } from "./addresses.js";
import {
  attempt,
  badge,
  card,
  code,
  div,
  el,
  fields,
  keyed,
  link,
  meter,
  muted,
  notice,
  table,
} from "./dom.js";
import { count, number, time } from "./format.js";
import { holdOf } from "./holds.js";
import { interruption, itemLink, outcomeBadge, titleWithin, voteCell, whoChose } from "./items.js";
import { membersSince, nameCell, roll, who, wholeKey } from "./members.js";
import { isReordered, textOf, visible } from "./payload.js";
import { clauseMeters, hasVoteOn } from "./rules.js";
import { unknownBadge, unknownFields, unknownInOpen, unknownVotes } from "./unknown.js";

/** @typedef {import("./api.js").Committee} Committee */

const PREVIEW_CHARS = 120;
/** The words are the client core's, and a test there keeps them the same. */
const MAY_BE_PAID = " It may have been paid before, so find that out before you pay it again.";

/**
 * @param {Committee} committee
 * @param {DecisionView} view
 * @param {LiveEpoch} live
 */
async function signersOf(committee, view, live) {
  const { tally, opener } = view;
  const captured = await committee.epoch(tally.epoch);
  const members = membersSince(captured, live);
  // Names are distinct within an epoch, and this one is of the captured epoch.
  /** @type {Signer} */
  const author = members.find(({ name }) => name === opener) ?? { name: opener, key: "" };
  const voters = members.filter((member) => hasVoteOn(captured.config, view, member));
  const held = await holdOf(committee, view, live, author.key, captured.config);
  return { author, voters, held, clauses: clauseMeters(captured.config, view) };
}

/**
 * What an open decision's signer could not tell from its votes alone.
 * @param {DecisionView} view
 * @param {{author: Signer, voters: Signer[]}} signers
 * @param {LiveEpoch} live
 */
function warnings({ tally, votes }, { author, voters }, live) {
  if (tally.outcome !== "open" || tally.epoch >= live.epoch) return [];
  const retired = voters.filter((voter) => voter.retired);
  const [approvers, undecided] = [
    whoChose(retired, votes, "approve"),
    whoChose(retired, votes, null),
  ];
  /** @type {(keys: Signer[]) => string} */
  const worst = (keys) => (keys.some((it) => it.revoked) ? "a revoked key" : "a retired key");
  const voteless = voters.filter((voter) => voter.lostVote);
  return [
    author.retired && `opened by ${worst([author])}`,
    approvers.length > 0 && `approved by ${worst(approvers)}`,
    author.lostOpening && "opened by a key that may no longer open",
    whoChose(voteless, votes, "approve").length > 0 && "approved by a key that has lost its vote",
    whoChose(voteless, votes, null).length > 0 && "a key that has lost its vote still counts here",
    undecided.length > 0 && `${worst(undecided)} can still vote`,
    live.frozen && "the committee has been frozen since",
  ].filter((warning) => typeof warning === "string");
}

/** @typedef {Awaited<ReturnType<typeof holdOf>>} Hold */

/**
 * @param {DecisionView} view
 * @param {Hold} held
 */
function holdNotice({ tally: { clearance } }, held) {
  if (!held) return null;
  const unrecognized = clearance
    ? ["its clearance is ", unknownBadge(JSON.stringify(clearance)), "."]
    : "the service did not say that it is clear.";
  const why = held === "unrecognized" ? unrecognized : held.join(". ");
  return notice("bad", div("", el("strong", {}, "Do not act on this approval: "), why));
}

/** @type {(view: DecisionView, held: Hold) => HTMLElement} */
function verdict({ tally, votes, opener }, held) {
  if (held) return badge("bad", "approved, but HELD");
  const stop = votes.find((it) => it.choice === "withdraw" && it.voter !== opener);
  // The stop of a decision that is interrupted may have come after an approval that was lost.
  if (stop && tally.outcome === "withdrawn") return badge("bad", `stopped by ${stop.voter}`);
  return outcomeBadge(tally.outcome, "open");
}

/** @type {(view: DecisionView) => Content} */
const referenceOf = ({ reference }) =>
  reference !== undefined &&
  div("reference", muted("Reference "), el("samp", {}, visible(reference)));

/** @param {string} hex */
function preview(hex) {
  const text = textOf(hex);
  const chars = Array.from(text ?? hex);
  const remarks = [
    text === null && "as hex",
    hex === "" && "no payload",
    chars.length > PREVIEW_CHARS && `the start of ${count(hex.length / 2, "byte")}`,
  ].filter(Boolean);
  const shown = el("samp", {}, visible(chars.slice(0, PREVIEW_CHARS).join("")));
  return div("preview", shown, remarks.length > 0 && muted(` (${remarks.join(", ")})`));
}

/**
 * @param {Committee} committee
 * @param {DecisionView} view
 * @param {LiveEpoch} live
 * @param {{isAway?: boolean}} options
 */
export async function decisionRow(committee, view, live, { isAway = false } = {}) {
  const { id, tally, votes, opened_ms, deadline_ms } = view;
  const address = committeeAddress(committee.name, "decisions", id);
  const [signers, payload] = await Promise.all([
    signersOf(committee, view, live),
    attempt(async () => {
      const open = await committee.request(id);
      return [preview(open.payload), unknownFields(unknownInOpen(open))];
    }),
  ]);
  const isOpen = tally.outcome === "open";
  const row = div(
    "item stack",
    div(
      "row",
      itemLink(committee.name, "Decision", id, isAway),
      verdict(view, signers.held),
      badge("plain", `${tally.epoch < live.epoch ? "captured " : ""}epoch ${number(tally.epoch)}`),
      view.rule !== undefined && badge("plain", `rule ${view.rule}`),
      meter("Approvals", tally.approvals, tally.threshold),
    ),
    holdNotice(view, signers.held),
    payload,
    referenceOf(view),
    isOpen && signers.clauses,
    muted(
      ["Opened by ", who(signers.author), `, ${time(opened_ms)}`],
      isOpen && `; expires ${time(deadline_ms)}`,
    ),
    div(
      "badges",
      warnings(view, signers, live).map((warning) => badge("warn", warning)),
    ),
    (isOpen || tally.clearance === "revoked") &&
      roll("Approved", "good", whoChose(signers.voters, votes, "approve"), address),
    roll("Rejected", "bad", whoChose(signers.voters, votes, "reject"), address),
    unknownVotes(votes),
  );
  return keyed(id, row);
}

/**
 * @param {Open} open
 * @param {boolean} asHex
 */
function wholePayload(open, asHex) {
  const hex = open.payload;
  const text = textOf(hex);
  const shown = asHex ? null : text;
  return div(
    "item stack",
    el("pre", {}, shown === null ? hex : visible(shown)),
    shown !== null &&
      isReordered(shown) &&
      notice("info", "This has right-to-left text, which can move the numbers beside it."),
    div(
      "row",
      muted(`${count(hex.length / 2, "byte")}, as ${shown === null ? "hex" : "text"}`),
      text !== null && link(addressWith("as", asHex ? null : "hex"), asHex ? "As text" : "As hex"),
    ),
    unknownFields(unknownInOpen(open)),
  );
}

/**
 * @param {Committee} committee
 * @param {DecisionView} view
 * @param {LiveEpoch} live
 * @param {Visit} visit
 */
export async function wholeDecision(committee, view, live, { query }) {
  const { name } = committee;
  const { id, tally, votes } = view;
  const signers = await signersOf(committee, view, live);
  const isOpen = tally.outcome === "open";
  const cautions = warnings(view, signers, live);
  const rows = signers.voters.map((voter) => [
    nameCell(voter),
    view.rule === undefined ? voter.weight : 1,
    voteCell(voter, votes, muted(isOpen ? "may still vote" : "no vote")),
    wholeKey(voter.key),
  ]);
  const payload = await attempt(async () =>
    wholePayload(await committee.request(id), query.get("as") === "hex"),
  );
  const approved =
    tally.outcome === "approved" &&
    (await attempt(async () => {
      const ms = await committee.lastVoteMs(id);
      return ms !== undefined && time(ms);
    }));
  const epoch = link(committeeAddress(name, "epochs", tally.epoch), `Epoch ${tally.epoch}`);
  return [
    titleWithin(name, "decision", verdict(view, signers.held)),
    holdNotice(view, signers.held),
    interruption(tally.outcome, MAY_BE_PAID),
    cautions.length > 0 && notice("warn", `Take care: ${cautions.join("; ")}.`),
    card("Payload", referenceOf(view), payload),
    card(
      "Request",
      link(`/v1/committees/${name}/decisions/${id}/certificate`, "Certificate"),
      fields([
        ["Id", code(id)],
        ["Opened by", [nameCell(signers.author), " ", wholeKey(signers.author.key)]],
        ["Opened", time(view.opened_ms)],
        ["Approved", approved],
        ["Expires", isOpen && time(view.deadline_ms)],
        ["Expired", tally.outcome === "expired" && time(view.deadline_ms)],
        ["Judged by", [epoch, tally.epoch < live.epoch && `; epoch ${live.epoch} is live`]],
        ["To vote", isOpen && code(`quorate decision approve ${name} ${id}`)],
      ]),
    ),
    view.rule !== undefined && card(`Rule ${view.rule}`, null, div("item stack", signers.clauses)),
    card(
      "Votes",
      meter("Approvals", tally.approvals, tally.threshold),
      table(["Name", "Weight", "Vote", "Key"], rows),
    ),
  ];
}
