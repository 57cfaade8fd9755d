// A proposal, shown against the epoch that it names.

import { committeeAddress } from "./addresses.js";
import { executesAt } from "./api.js";
import { changes } from "./changes.js";
import {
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
  short,
  table,
} from "./dom.js";
import { ruleTiles } from "./epochs.js";
import { duration, number, time } from "./format.js";
import { interruption, outcomeBadge, titleWithin, voteCell, whoChose } from "./items.js";
import { memberTable, nameCell, parties, roll, seats, weightOf, who, wholeKey } from "./members.js";

/** @typedef {import("./api.js").Committee} Committee */

/**
 * @param {Committee} committee
 * @param {ProposalView} view
 */
async function sidesOf(committee, { proposal: { body }, lock }) {
  const parent = await committee.epoch(body.next.number - 1);
  const everyone = parties(parent.config, body.next.config);
  /** @type {(party: Party) => boolean} */
  const hasSay = ({ old, next }) =>
    !old || Number(next?.weight) > 0 || (lock?.recovery ? old.isGuardian === true : old.weight > 0);
  return {
    parent,
    author: /** @type {Party} */ (everyone.find(({ key }) => key === body.proposer)),
    voters: everyone.filter(hasSay),
    // In a recovery, a member who is dropped can only veto.
    everyone: everyone.filter((party) => hasSay(party) || Number(party.old?.weight) > 0),
  };
}

/** @param {ProposalView} view */
const badges = (view) => [
  outcomeBadge(view.outcome, executesAt(view) ? "approved, and waiting" : "pending"),
  view.lock?.recovery && [" ", badge("warn", "recovery by guardians")],
];

/** @param {ProposalView} view */
function ending(view) {
  const at = executesAt(view);
  if (at) return { what: "Executes from", when: time(at) };
  const what = view.outcome === "open" ? "Expires" : "Deadline";
  return { what, when: time(view.proposal.body.terms.deadline_ms) };
}

/** @param {ProposalView} view */
const progress = ({ tally, lock }) =>
  div(
    "row",
    muted(lock?.recovery ? "Guardians" : "Old epoch"),
    meter("Approvals in the old epoch", tally.old_weight, tally.old_needed),
    muted("New epoch"),
    meter("Approvals in the new epoch", tally.new_weight, tally.new_needed),
    lock && [muted("Vetoes"), meter("Vetoes", lock.veto_weight, lock.veto_needed)],
  );

/**
 * @param {Committee} committee
 * @param {ProposalView} view
 */
export async function proposalRow(committee, view) {
  const { id, outcome, votes } = view;
  const { next } = view.proposal.body;
  const { parent, author, voters, everyone } = await sidesOf(committee, view);
  const { what, when } = ending(view);
  const address = committeeAddress(committee.name, "proposals", id);
  const isOpen = outcome === "open";
  const { false: newcomers = [], true: members = [] } = Object.groupBy(
    whoChose(voters, votes, null),
    ({ old }) => String(old !== undefined),
  );
  const row = div(
    "item stack",
    div("row", link(address, "Proposal ", short(id)), badges(view)),
    muted(
      ["By ", who(author), `, against epoch ${number(parent.number)}`],
      `; ${what.toLowerCase()} ${when}`,
    ),
    changes(parent.config, next.config),
    isOpen && progress(view),
    roll("Approved", "good", whoChose(voters, votes, "approve"), address),
    roll("Rejected", "bad", whoChose(voters, votes, "reject"), address),
    roll("Vetoed", "bad", whoChose(everyone, votes, "veto"), address),
    isOpen && !executesAt(view) && roll("Yet to approve", "plain", members, address),
    isOpen && roll("Yet to consent", "warn", newcomers, address),
  );
  return keyed(id, row);
}

/**
 * @param {Committee} committee
 * @param {string} id
 * @returns {Page}
 */
export function proposalPage(committee, id) {
  const { name } = committee;
  async function read() {
    /** @type {ProposalView} */
    const view = await committee.get(`/proposals/${id}`);
    const { outcome, votes, lock } = view;
    const { next } = view.proposal.body;
    const { parent, author, voters, everyone } = await sidesOf(committee, view);
    const { what, when } = ending(view);
    const isOpen = outcome === "open";
    const takesApprovals = isOpen && !executesAt(view);
    const [asked, vetoers] = [new Set(voters), new Set(whoChose(everyone, votes, "veto"))];
    const rows = everyone.map((voter) => [
      nameCell(voter),
      `${weightOf(voter.old)} → ${weightOf(voter.next)}`,
      [
        voteCell(
          voter,
          votes,
          !vetoers.has(voter) &&
            muted(
              takesApprovals && asked.has(voter)
                ? `yet to ${voter.old ? "approve" : "consent"}`
                : "no vote",
            ),
        ),
        vetoers.has(voter) && [" ", badge("bad", "✕ vetoed")],
      ],
      wholeKey(voter.key),
    ]);
    /** @type {(epoch: Epoch) => Content} */
    const epochLink = (epoch) =>
      link(committeeAddress(name, "epochs", epoch.number), `Epoch ${number(epoch.number)}`);
    return [
      titleWithin(name, "proposal", badges(view)),
      lock && outcome === "interrupted"
        ? notice(
            "warn",
            "Most of its shard restarted, which may have lost vetoes. Propose it again.",
          )
        : interruption(outcome),
      card("Changes", null, div("item", changes(parent.config, next.config))),
      card(
        "Request",
        null,
        fields([
          ["Id", code(id)],
          ["Proposed by", [nameCell(author), " ", wholeKey(author.key)]],
          ["Against", epochLink(parent)],
          ["Made", outcome === "executed" && epochLink(next)],
          [
            "Waits",
            lock !== null &&
              `${duration(lock.delay_ms)} once approved, unless members of weight ${lock.veto_needed} veto it`,
          ],
          [what, when],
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
    ];
  }
  return { name: `${name}: proposal ${id.slice(0, 12)}`, committee, read };
}
