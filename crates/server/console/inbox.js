// What one key can still vote on. A key that has lost its seat keeps its vote on older decisions.

import { committeeAddress } from "./addresses.js";
import { executesAt, get, itemsOf } from "./api.js";
import { empty, link, muted, notice, short, table } from "./dom.js";
import { number, numbered, time } from "./format.js";

/** A browser holds six connections to a host, and the time of a queued read runs out as it waits. */
const AT_ONCE = 4;
const FROM_EACH_SHARD = 100;
const SHOWN = 100;

/** @param {Item} item */
function facts(item) {
  if (!("proposal" in item)) {
    const { committee, tally, deadline_ms } = item;
    const approvals = `${tally.approvals} of ${tally.threshold}`;
    return { id: item.id, kind: "decision", committee, epoch: tally.epoch, approvals, deadline_ms };
  }
  const { next, terms } = item.proposal.body;
  return {
    id: item.id,
    kind: "proposal",
    committee: next.committee,
    epoch: next.number - 1,
    approvals: executesAt(item)
      ? "approved: executes unless vetoed"
      : `${item.tally.old_weight} of ${item.tally.old_needed}`,
    deadline_ms: executesAt(item) ?? terms.deadline_ms,
  };
}

/**
 * @param {string} key
 * @param {AbortSignal} signal
 */
export async function inbox(key, signal) {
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
  const items = pages.flatMap(itemsOf).map(facts);
  items.sort((a, b) => a.deadline_ms - b.deadline_ms || a.id.localeCompare(b.id));
  const rows = items
    .slice(0, SHOWN)
    .map(({ id, kind, committee, epoch, approvals, deadline_ms }) => [
      link(committeeAddress(committee, `${kind}s`, id), `${kind} `, short(id)),
      [committee, muted(`, epoch ${number(epoch)}`)],
      approvals,
      time(deadline_ms),
    ]);
  const isCut = items.length > SHOWN || pages.some(({ next }) => next !== null);
  const shards = numbered(
    "shard",
    silent.sort((a, b) => a - b),
  );
  return [
    silent.length > 0 && notice("warn", `Not known for ${shards}, which gave no answer.`),
    isCut && notice("info", "There is more than this. `quorate inbox` lists it all."),
    rows.length > 0 && table(["Item", "Committee", "Approvals", "Ends"], rows),
    rows.length === 0 && silent.length === 0 && empty("Nothing awaits this key."),
  ];
}
