// A proposal, shown against the epoch that it names.

import { committeeAddress } from "./addresses.js";
import { changes } from "./changes.js";
import { card, code, div, fields, keyed, link, meter, muted, short, table } from "./dom.js";
import { ruleTiles } from "./epochs.js";
import { number, time } from "./format.js";
import { interruption, outcomeBadge, titleWithin, voteCell, whoChose } from "./items.js";
import { memberTable, nameCell, parties, roll, who, wholeKey } from "./members.js";

/** @typedef {import("./api.js").Committee} Committee */

/**
 * @param {Committee} committee
 * @param {ProposalView} view
 */
async function sidesOf(committee, { proposal: { body } }) {
  const parent = await committee.epoch(body.next.number - 1);
  const everyone = parties(parent.config, body.next.config);
  return {
    parent,
    author: /** @type {Party} */ (everyone.find(({ key }) => key === body.proposer)),
    // A member with no weight on either side has no say, unless it is being added.
    voters: everyone.filter(({ old, next }) => !old || old.weight > 0 || Number(next?.weight) > 0),
  };
}

/** @param {ProposalView} view */
const progress = ({ tally }) =>
  div(
    "row",
    muted("Old epoch"),
    meter("Approvals in the old epoch", tally.old_weight, tally.old_needed),
    muted("New epoch"),
    meter("Approvals in the new epoch", tally.new_weight, tally.new_needed),
  );

/**
 * @param {Committee} committee
 * @param {ProposalView} view
 */
export async function proposalRow(committee, view) {
  const { id, outcome, votes } = view;
  const { next, terms } = view.proposal.body;
  const { parent, author, voters } = await sidesOf(committee, view);
  const address = committeeAddress(committee.name, "proposals", id);
  const isOpen = outcome === "open";
  const { false: newcomers = [], true: members = [] } = Object.groupBy(
    whoChose(voters, votes, null),
    ({ old }) => String(old !== undefined),
  );
  const row = div(
    "item stack",
    div("row", link(address, "Proposal ", short(id)), outcomeBadge(outcome, "pending")),
    muted(
      ["By ", who(author), `, against epoch ${number(parent.number)}`],
      `; ${isOpen ? "expires" : "deadline"} ${time(terms.deadline_ms)}`,
    ),
    changes(parent.config, next.config),
    isOpen && progress(view),
    roll("Approved", "good", whoChose(voters, votes, "approve"), address),
    roll("Rejected", "bad", whoChose(voters, votes, "reject"), address),
    isOpen && roll("Yet to approve", "plain", members, address),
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
    const { outcome, votes } = view;
    const { next, terms } = view.proposal.body;
    const { parent, author, voters } = await sidesOf(committee, view);
    const isOpen = outcome === "open";
    const rows = voters.map((voter) => [
      nameCell(voter),
      `${voter.old?.weight ?? "–"} → ${voter.next?.weight ?? "–"}`,
      voteCell(
        voter,
        votes,
        muted(isOpen ? `yet to ${voter.old ? "approve" : "consent"}` : "no vote"),
      ),
      wholeKey(voter.key),
    ]);
    /** @type {(epoch: Epoch) => Content} */
    const epochLink = (epoch) =>
      link(committeeAddress(name, "epochs", epoch.number), `Epoch ${number(epoch.number)}`);
    return [
      titleWithin(name, "proposal", outcomeBadge(outcome, "pending")),
      interruption(outcome),
      card("Changes", null, div("item", changes(parent.config, next.config))),
      card(
        "Request",
        null,
        fields([
          ["Id", code(id)],
          ["Proposed by", [nameCell(author), " ", wholeKey(author.key)]],
          ["Against", epochLink(parent)],
          ["Made", outcome === "executed" && epochLink(next)],
          [isOpen ? "Expires" : "Deadline", time(terms.deadline_ms)],
          ["To vote", isOpen && code(`quorate rotation approve ${name} ${id}`)],
        ]),
      ),
      card("Votes", progress(view), table(["Name", "Weight", "Vote", "Key"], rows)),
      card(
        "The proposed epoch",
        null,
        div("tiles", await ruleTiles(committee, next.config)),
        memberTable(next.config.members),
      ),
    ];
  }
  return { name: `${name}: proposal ${id.slice(0, 12)}`, committee, read };
}
