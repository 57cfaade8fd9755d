// The decisions that one key can vote on. A key that has lost its seat keeps its vote on older ones.

import { addressWith } from "./addresses.js";
import { get } from "./api.js";
import { decisionRow } from "./decision.js";
import { card, code, div, el, empty, muted, notKnown, notice } from "./dom.js";
import { number, numbered } from "./format.js";
import { firstRows } from "./lists.js";

/** A browser holds six connections to a host, and the time of a queued read runs out as it waits. */
const AT_ONCE = 3;
const PAGE = 1000;
/** Of each shard. A shard may hold millions of decisions, and a browser cannot. */
const MOST_PAGES = 50;

export const HEADING = "Decisions that it can vote on";

/**
 * The API does not list by deadline, so the most urgent may be on any page.
 * @param {string} key
 * @param {Set<number>} unreachable Shards that have just failed to answer. Each would take seconds to fail again.
 * @param {AbortSignal} signal
 */
export async function readInbox(key, unreachable, signal) {
  /** @type {Network} */
  const network = await get("network", {}, signal);
  const unasked = [...network.shards.keys()].filter((shard) => !unreachable.has(shard)).values();
  /** @type {{decisions: DecisionView[], silent: number[], isCut: boolean}} */
  const found = { decisions: [], silent: [...unreachable], isCut: false };
  /** @param {number} shard */
  async function readShard(shard) {
    /** @type {string | null} */
    let after = null;
    for (let pages = 0; pages < MOST_PAGES; pages++) {
      /** @type {Items} */
      const page = await get(`inbox/${key}/${shard}`, { after, limit: PAGE }, signal);
      found.decisions.push(...page.decisions);
      if (page.next === null) return;
      after = page.next;
    }
    found.isCut = true;
  }
  async function ask() {
    for (const shard of unasked) await readShard(shard).catch(() => found.silent.push(shard));
  }
  await Promise.all(Array.from({ length: AT_ONCE }, ask));
  found.decisions.sort((a, b) => a.deadline_ms - b.deadline_ms || a.id.localeCompare(b.id));
  return found;
}

/**
 * Each committee with its count, so that a flood in one buries no other.
 * @param {Map<string, DecisionView[]>} groups
 * @param {string | null} chosen
 */
function filters(groups, chosen) {
  /** @type {(name: string | null, ...content: Content[]) => HTMLElement} */
  const filter = (name, ...content) =>
    el(
      "a",
      {
        className: "button",
        href: addressWith("in", name),
        ariaCurrent: name === chosen ? "true" : null,
      },
      content,
    );
  const names = [...groups.keys()].sort();
  return div(
    "filters",
    filter(null, "All"),
    names.map((name) =>
      filter(name, `${name} `, muted(`(${number(groups.get(name)?.length ?? 0)})`)),
    ),
  );
}

/**
 * @param {import("./api.js").Committees} committees
 * @param {string} key
 * @param {URLSearchParams} query
 * @param {Awaited<ReturnType<typeof readInbox>>} inbox
 */
export async function inboxCard(committees, key, query, { decisions, silent, isCut }) {
  const groups = Map.groupBy(decisions, (view) => view.committee);
  const chosen = query.get("in");
  const listed = chosen === null ? decisions : (groups.get(chosen) ?? []);
  /** @type {Map<string, Promise<LiveEpoch>>} */
  const epochs = new Map();
  const rows = await firstRows(query, "decisions", listed, async (view) => {
    const committee = committees.named(view.committee);
    const live = epochs.get(view.committee) ?? committee.live();
    epochs.set(view.committee, live);
    return decisionRow(committee, view, await live, { isAway: true });
  });
  const isWhole = silent.length === 0 && !isCut;
  return card(
    HEADING,
    decisions.length > 0 &&
      muted(!isWhole && "At least ", `${number(decisions.length)}, the soonest to expire first`),
    silent.length > 0 && notKnown(`this node cannot read ${numbered("shard", silent)} now`),
    isCut &&
      notice(
        "warn",
        div(
          "",
          "There are too many to read here, and the rest may be more urgent. ",
          code(`quorate inbox --key ${key}`),
          " reads them all.",
        ),
      ),
    (groups.size > 1 || chosen !== null) && filters(groups, chosen),
    rows,
    listed.length === 0 &&
      isWhole &&
      empty(
        chosen === null ? "None in the committees that you may read." : "None in that committee.",
      ),
  );
}
