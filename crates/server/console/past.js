// Finds a committee's latest items. The API lists oldest first, so both searches work backwards.

import { failedWith, itemsOf, outcomeOf } from "./api.js";

/** @typedef {import("./api.js").Committee} Committee */

/** Items asked for at each step of a search. */
const PROBE = 200;
/** The most events that one reply holds. */
const EVENT_PAGE = 1000;
const SUBJECTS = ["decision", "proposal"];
const HASH_DIGITS = 64;
/** Past every id's place, since the time in an id has 48 bits. */
const END = 1n << 320n;

/** An id's place in a list: by the stamp at its end, then by the hash at its start. */
const placeOf = (/** @type {string} */ id) =>
  BigInt(`0x${id.slice(HASH_DIGITS)}${id.slice(0, HASH_DIGITS)}`);

/** @param {bigint} place */
function idAt(place) {
  const digits = place.toString(16).padStart(80, "0");
  return digits.slice(-HASH_DIGITS) + digits.slice(0, -HASH_DIGITS);
}

/** @type {(a: Item, b: Item) => number} */
export const newestFirst = (a, b) => (placeOf(a.id) < placeOf(b.id) ? 1 : -1);

/**
 * The last `wanted` items of a list before the id `before`, newest first.
 * @param {Committee} committee
 * @param {"/history" | "/pending"} list
 * @param {string | null} before
 * @param {number} wanted
 */
export async function latestItems(committee, list, before, wanted) {
  /** @type {Item[]} */
  const found = [];
  /** @type {Map<string, Gap>} */
  const gaps = new Map();
  // A first split that saves steps, and does no harm if this machine's clock is wrong.
  const tomorrow = BigInt(Date.now() + 86_400_000) << 272n;
  /**
   * Collects the places above `low` and up to `high`, from the top, until there are enough.
   * What one page does not reach is split in two.
   * @type {(low: bigint, high: bigint) => Promise<void>}
   */
  const collect = async (low, high) => {
    if (found.length > wanted) return;
    /** @type {Items} */
    const page = await committee.get(list, { after: idAt(low), limit: PROBE });
    for (const gap of page.gaps) gaps.set(JSON.stringify(gap), gap);
    const reached = page.next === null ? high : placeOf(page.next);
    if (reached < high) {
      const middle = reached < tomorrow && tomorrow < high ? tomorrow : (reached + high) / 2n;
      await collect(middle, high);
      await collect(reached, middle);
    }
    found.push(...itemsOf(page).filter(({ id }) => placeOf(id) <= high));
  };
  await collect(0n, (before ? placeOf(before) : END) - 1n);
  const items = found.sort(newestFirst).slice(0, wanted);
  return { items, more: found.length > wanted, gaps: [...gaps.values()] };
}

/**
 * A committee's ended items, the latest to end first. Only events give that order, and a shard holds
 * only its latest events, so what ended before them follows in the order of the history.
 */
export class Endings {
  /** @type {Ending[]} */
  #latest = [];
  /** @type {Cursor | null} */
  #cursor = null;
  /** @type {Awaited<ReturnType<typeof latestItems>> | null} */
  #history = null;
  #live = "";

  /**
   * @param {Committee} committee
   * @param {number} wanted
   */
  constructor(committee, wanted) {
    this.committee = committee;
    this.wanted = wanted;
  }

  /** @param {string} live The committee's standing. An ended item stays as it is, but for its clearance, which that decides. */
  async read(live) {
    if (live !== this.#live) [this.#live, this.#history] = [live, null];
    await this.#catchUp();
    const { committee, wanted } = this;
    this.#history ??= await latestItems(committee, "/history", null, wanted + PROBE / 2);
    const views = await Promise.all(this.#latest.map((ending) => this.#view(ending)));
    const latest = views.filter((view) => view !== null);
    const { items, more, gaps } = this.#history;
    const ids = new Set(latest.map(({ id }) => id));
    const earlier = items.filter((item) => outcomeOf(item) !== "open" && !ids.has(item.id));
    return { latest, earlier: earlier.slice(0, wanted - latest.length), more, gaps };
  }

  /**
   * Null if the item has been dropped since, which the history's gaps report.
   * @param {Ending} ending
   * @returns {Promise<Item | null>}
   */
  #view({ subject, id }) {
    return this.committee.once(`${id} under ${this.#live}`, async () => {
      try {
        return await this.committee.get(`/${subject}s/${id}`);
      } catch (error) {
        if (failedWith(error, "past_retention")) return null;
        throw error;
      }
    });
  }

  /** Takes in what has ended since the last call. */
  async #catchUp() {
    /** @type {Events} */
    const { cursor } = await this.committee.get("/events");
    const old = this.#cursor?.generation === cursor.generation ? this.#cursor.sequence : Infinity;
    // A lost generation may have had the same number.
    const since = old <= cursor.sequence ? old : null;
    const { endings, reached } = await this.#endingsBetween(since ?? 0, cursor);
    if (since === null || reached > since) this.#latest = [];
    // Unless events fill the list, the history must supply what they no longer hold.
    if (since === null || (reached > since && endings.length < this.wanted)) this.#history = null;
    this.#latest = [...endings, ...this.#latest].slice(0, this.wanted);
    this.#cursor = cursor;
  }

  /**
   * Goes back from `head` towards the sequence number `floor`, until it has enough endings or the
   * shard holds no older event.
   * @param {number} floor
   * @param {Cursor} head
   */
  async #endingsBetween(floor, { generation, sequence }) {
    /** @type {Ending[]} */
    const endings = [];
    let [reached, stride, isNearOldest] = [sequence, EVENT_PAGE, false];
    while (endings.length < this.wanted && reached > floor && stride > 0) {
      const from = Math.max(floor, reached - stride);
      try {
        endings.push(...(await this.#endingsAfter({ generation, sequence: from }, reached)));
        reached = from;
        if (!isNearOldest) stride *= 2;
      } catch (error) {
        if (!failedWith(error, "cursor_expired")) throw error;
        [stride, isNearOldest] = [Math.floor((reached - from) / 2), true];
      }
    }
    return { endings, reached };
  }

  /**
   * Latest first.
   * @param {Cursor} cursor
   * @param {number} last A sequence number.
   */
  async #endingsAfter(cursor, last) {
    /** @type {Ending[]} */
    const endings = [];
    while (cursor.sequence < last) {
      /** @type {Events} */
      const page = await this.committee.get("/events", { ...cursor });
      for (const { change, cursor: at } of page.events) {
        const item = typeof change === "object" ? change?.item : undefined;
        const isEnding = item && SUBJECTS.includes(item.subject) && item.outcome !== "open";
        if (isEnding && at.sequence <= last) endings.push(item);
      }
      cursor = page.cursor;
    }
    return endings.reverse();
  }
}
