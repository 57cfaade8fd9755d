// The page of one item, which is a decision's or a proposal's according to what is found.

import { committeeAddress } from "./addresses.js";
import { wholeDecision } from "./decision.js";
import { title } from "./dom.js";
import { within } from "./items.js";
import { findField } from "./lookup.js";
import { wholeProposal } from "./proposal.js";

/**
 * @param {import("./api.js").Committee} committee
 * @param {string} kind What the address says that it is.
 * @param {string} sought What the address calls it.
 * @param {() => Promise<Item>} find
 * @param {Visit} visit
 * @returns {Page}
 */
export function itemPage(committee, kind, sought, find, visit) {
  const { name } = committee;
  /** @type {string | undefined} */
  let path;
  async function read() {
    // In this order, a clearance is never older than the epoch that is shown beside it.
    const live = await committee.live();
    const view = await find();
    path = committeeAddress(name, "proposal" in view ? "proposals" : "decisions", view.id).slice(1);
    return "proposal" in view
      ? wholeProposal(committee, view)
      : wholeDecision(committee, view, live, visit);
  }
  const heading = () => title(within(name, kind), findField(name, sought));
  return {
    name: `${name}: ${kind} ${sought.slice(0, 12)}`,
    committee,
    heading,
    read,
    foundPath: () => path,
  };
}
