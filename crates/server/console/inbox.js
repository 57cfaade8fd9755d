// The decisions that one key can vote on. A key that has lost its seat keeps its vote on older ones.

import { get } from "./api.js";
import { decisionRow } from "./decision.js";
import { empty, notKnown, notice } from "./dom.js";
import { numbered } from "./format.js";
import { firstRows } from "./lists.js";

/** A browser holds six connections to a host, and the time of a queued read runs out as it waits. */
const AT_ONCE = 3;
const FROM_EACH_SHARD = 100;

/**
 * @param {import("./api.js").Committees} committees
 * @param {string} key
 * @param {URLSearchParams} query
 */
export async function inbox(committees, key, query) {
  const { signal } = committees;
  /** @type {Network} */
  const network = await get("network", {}, signal);
  const unasked = network.shards.keys();
  /** @type {Items[]} */
  const pages = [];
  /** @type {number[]} */
  const silent = [];
  async function ask() {
    for (const shard of unasked) {
      /** @type {Promise<Items>} */
      const page = get(`inbox/${key}/${shard}`, { limit: FROM_EACH_SHARD }, signal);
      await page.then(
        (items) => pages.push(items),
        () => silent.push(shard),
      );
    }
  }
  await Promise.all(Array.from({ length: AT_ONCE }, ask));
  const decisions = pages.flatMap((page) => page.decisions);
  decisions.sort((a, b) => a.deadline_ms - b.deadline_ms || a.id.localeCompare(b.id));
  /** @type {Map<string, Promise<LiveEpoch>>} */
  const epochs = new Map();
  const rows = await firstRows(query, "decisions", decisions, async (view) => {
    const committee = committees.named(view.committee);
    const live = epochs.get(view.committee) ?? committee.live();
    epochs.set(view.committee, live);
    return decisionRow(committee, view, await live, { isAway: true });
  });
  const isCut = pages.some(({ next }) => next !== null);
  return [
    silent.length > 0 && notKnown(`this node cannot read ${numbered("shard", silent)} now`),
    isCut && notice("info", "There is more than this. `quorate inbox` lists it all."),
    rows,
    decisions.length === 0 && silent.length === 0 && !isCut && empty("None."),
  ];
}
