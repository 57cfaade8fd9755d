// What a committee has decided and proposed, and which part of that may be missing.

import { idIn } from "./addresses.js";
import { outcomeOf, standingOf } from "./api.js";
import { div, el, empty, notice } from "./dom.js";
import { time } from "./format.js";
import { titleWithin } from "./items.js";
import { PAGE, itemRows, olderPager } from "./lists.js";
import { latestItems } from "./past.js";

/** @typedef {import("./api.js").Committee} Committee */

/** A search takes many reads, so it is repeated only this often, or when a clearance may have changed. */
const SEARCH_EVERY_MS = 15_000;

/** @type {Record<string, string>} */
const CAUSES = {
  retention: "they are past the network's retention",
  loss: "their shard lost data",
  restart: "most of their shard restarted, which loses items only if its disks were rolled back",
};

/** @param {Gap} gap */
function gapNotice({ from_ms, until_ms, cause }) {
  const span = `${from_ms > 0 ? `from ${time(from_ms)} ` : ""}until ${time(until_ms)}`;
  const tone = cause === "retention" || cause === "restart" ? "plain" : "warn";
  const why = CAUSES[cause] ?? `the cause, ${JSON.stringify(cause)}, is unknown to this console`;
  return notice(tone, `Items opened ${span} may be missing: ${why}.`);
}

/**
 * Gaps are the shard's, so some may have ended before the committee was founded.
 * @param {Committee} committee
 * @param {Gap[]} gaps
 */
async function ownGaps(committee, gaps) {
  const [first] = gaps.length > 0 ? await committee.links(1, 1) : [];
  const foundedMs = (first && "genesis" in first ? first.genesis.activated_ms : 0) ?? 0;
  const own = gaps.filter((gap) => gap.until_ms >= foundedMs || !Object.hasOwn(CAUSES, gap.cause));
  // A fast clock may have dated the founding too late, so a loss is never passed over in silence.
  const hadLoss = gaps.some((gap) => gap.cause === "loss" && !own.includes(gap));
  const earlier = hadLoss && empty("By its clock, the shard last lost data before the founding.");
  return { own, notices: [own.map(gapNotice), earlier] };
}

/** @type {(gaps: Gap[]) => HTMLElement} */
const nothingFound = (gaps) => empty(gaps.length > 0 ? "None that is still kept." : "None.");

/**
 * @param {import("./past.js").Endings} endings
 * @param {LiveEpoch} live
 */
export async function endedRows(endings, live) {
  const { latest, earlier, more, gaps } = await endings.read(standingOf(live));
  const { own, notices } = await ownGaps(endings.committee, gaps);
  const isEmpty = latest.length + earlier.length === 0;
  return [
    await itemRows(endings.committee, latest, live),
    earlier.length > 0 && el("h3", {}, "The order in which these ended is no longer known"),
    await itemRows(endings.committee, earlier, live),
    isEmpty && (more ? empty("None among the newest items.") : nothingFound(own)),
    notices,
  ];
}

/**
 * @param {Committee} committee
 * @param {Visit} visit
 * @returns {Page}
 */
export function historyPage(committee, { query }) {
  const before = idIn(query, "before");
  /** @type {{under: string, atMs: number, dateMs: number, found: Awaited<ReturnType<typeof latestItems>>} | null} */
  let last = null;
  /** @type {(item: Item) => Promise<Item>} */
  const again = async (item) =>
    outcomeOf(item) === "open"
      ? committee.get(`/${"proposal" in item ? "proposals" : "decisions"}/${item.id}`)
      : item;
  async function read() {
    const live = await committee.live();
    const [under, atMs] = [standingOf(live), performance.now()];
    if (last?.under !== under || atMs - last.atMs >= SEARCH_EVERY_MS) {
      const dateMs = Date.now();
      last = { under, atMs, dateMs, found: await latestItems(committee, "/history", before, PAGE) };
    } else {
      last.found.items = await Promise.all(last.found.items.map(again));
    }
    const { items, more, gaps } = last.found;
    const { own, notices } = await ownGaps(committee, gaps);
    return [
      titleWithin(committee.name, "history"),
      div(
        "card",
        notices,
        items.length > 0 ? await itemRows(committee, items, live) : nothingFound(own),
        olderPager(before, more && items.at(-1)?.id),
      ),
    ];
  }
  return { name: `${committee.name}: history`, committee, read, asOfMs: () => last?.dateMs };
}
