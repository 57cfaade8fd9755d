// Lists of decisions and proposals.

import { addressWith, numberIn } from "./addresses.js";
import { openProposals } from "./api.js";
import { decisionRow } from "./decision.js";
import {
  attempt,
  card,
  div,
  empty,
  keyed,
  muted,
  notKnown,
  notice,
  pager,
  reason,
  step,
} from "./dom.js";
import { number, numbered } from "./format.js";
import { committeeOf, mostUrgentFirst, proposalRow, touches } from "./proposal.js";

/** @typedef {import("./api.js").Committee} Committee */

/** Rows of a list that are shown at first. "Show more" adds twice as many. */
export const SHOWN = 8;
/** Rows of a list that is read a page at a time. */
export const PAGE = 20;

/**
 * @param {string | null} before The id that this page comes before.
 * @param {string | false | undefined} last Its last id, if there are older.
 */
export const olderPager = (before, last) =>
  keyed(
    "pages",
    pager(
      "By the time to submit each, latest first",
      step("Newest", before !== null && addressWith("before", null)),
      step("Older", last ? addressWith("before", last) : null),
    ),
  );

/**
 * @param {string} name What the address calls this list's length.
 * @param {number} shown
 * @param {Content} rest
 */
export function showMore(name, shown, rest) {
  const more = step("Show more", addressWith(name, shown + 2 * SHOWN));
  more.classList.add("more");
  return pager(rest, more);
}

/**
 * The first of `items`, as many as the address asks for. A row that fails costs only its own place.
 * @template {Item} T
 * @param {URLSearchParams} query
 * @param {string} name
 * @param {T[]} items
 * @param {(item: T) => Promise<Content>} row
 */
export async function firstRows(query, name, items, row) {
  const shown = numberIn(query, name) ?? SHOWN;
  return [
    await Promise.all(items.slice(0, shown).map((item) => attempt(() => row(item)))),
    items.length > shown && showMore(name, shown, `${number(items.length - shown)} more`),
  ];
}

/** @type {(committee: Committee, items: Item[], live: LiveEpoch) => Promise<Content[]>} */
export const itemRows = (committee, items, live) =>
  Promise.all(
    items.map((item) =>
      attempt(() =>
        "proposal" in item ? proposalRow(committee, item) : decisionRow(committee, item, live),
      ),
    ),
  );

/**
 * A card of open proposals. They have a list of their own, so no flood of decisions hides one.
 * @param {import("./api.js").Committees} committees
 * @param {URLSearchParams} query
 * @param {{heading: string, among: Among, none: string}} options
 * @param {ReturnType<typeof openProposals>} [reading] If the caller has begun to read them.
 */
export async function proposalList(committees, query, { heading, among, none }, reading) {
  const found = await (reading ?? openProposals(among, committees.signal)).catch(reason);
  if (typeof found === "string") return keyed("proposals", card(heading, null, notKnown(found)));
  const { proposals, unreachable, isCut } = found;
  const { key } = among;
  const touching = new Set();
  if (key) {
    for (const view of proposals) {
      const committee = committees.named(committeeOf(view));
      if (await touches(committee, view, key).catch(() => true)) touching.add(view);
    }
  }
  proposals.sort(
    (a, b) => Number(touching.has(b)) - Number(touching.has(a)) || mostUrgentFirst(a, b),
  );
  const rows = await firstRows(query, "proposals", proposals, (view) =>
    proposalRow(committees.named(committeeOf(view)), view, { key, isAway: !among.committee }),
  );
  const isWhole = unreachable.size === 0 && !isCut;
  const body = div(
    "",
    unreachable.size > 0 &&
      notKnown(`this node cannot read ${numbered("shard", [...unreachable])} now`),
    isCut && notice("info", `There are more than these ${number(proposals.length)}.`),
    rows,
    proposals.length === 0 && isWhole && empty(none),
  );
  return keyed("proposals", card(heading, isWhole && muted(number(proposals.length)), body));
}
