// One committee. Its members and thresholds all come from one read, so they are never of two epochs.

import { Committee } from "./api.js";
import {
  badge,
  button,
  card,
  div,
  el,
  empty,
  fill,
  muted,
  notice,
  short,
  table,
  tile,
} from "./dom.js";
import { timeline, votingWeight } from "./epochs.js";
import { count, duration, number } from "./format.js";
import { decision, proposal } from "./items.js";

/** Items fetched, and shown, at a time. */
const FETCHED = 500;
const SHOWN = 8;
const WAIT_MS = 30_000;
/** @type {[string, number][]} */
const WINDOWS = [
  ["Last 5 minutes", 300_000],
  ["Last hour", 3_600_000],
  ["Last day", 86_400_000],
  ["Ever", Infinity],
];

/** @param {LiveEpoch} live */
function facts(live) {
  const total = votingWeight(live);
  return div(
    "tiles",
    tile("Live epoch", number(live.epoch), short(live.hash)),
    tile(
      "To sign",
      `${live.threshold} of ${total}`,
      `Decisions live up to ${duration(live.max_life_ms)}`,
    ),
    tile(
      "To rotate",
      `${live.rotation_threshold} of ${total}`,
      `Survives ${count(spareKeys(live), "lost key")}`,
    ),
    tile("Members", number(live.members.length), ["Genesis ", short(live.genesis)]),
  );
}

/**
 * How many keys, the heaviest first, can be lost with the committee still able to rotate.
 * @param {Config} config
 */
function spareKeys(config) {
  let weight = votingWeight(config);
  const heaviest = config.members.map((member) => member.weight).sort((a, b) => b - a);
  return heaviest.findIndex((lost) => (weight -= lost) < config.rotation_threshold);
}

/** @param {LiveEpoch} live */
function members(live) {
  const rows = live.members.map(({ name, key, weight, may_open }) => [
    name,
    el("a", { href: `#/?q=${key}` }, short(key)),
    weight,
    may_open ? "yes" : muted("no"),
  ]);
  return card(
    `Members of epoch ${number(live.epoch)}`,
    null,
    div("tall", table(["Name", "Key", "Weight", "Opens"], rows)),
  );
}

/**
 * Shows a list a few at a time, since a busy committee has thousands.
 * @template T
 * @param {T[]} items
 * @param {(item: T) => Content | Promise<Content>} show
 * @returns {Promise<Content>}
 */
async function unfold(items, show, shown = SHOWN) {
  const first = await Promise.all(items.slice(0, shown).map(async (item) => show(item)));
  const rest = items.slice(shown);
  const slot = div("");
  const more = button("Show more", () => fill(slot, () => unfold(rest, show, 4 * SHOWN)));
  slot.append(div("pager", muted(`${number(rest.length)} more`), more));
  return [first, rest.length > 0 && slot];
}

/**
 * @param {Committee} committee
 * @param {LiveEpoch} live
 * @param {(cursor: Cursor) => void} watch
 * @param {string | null} after
 * @returns {Promise<Content>}
 */
async function pending(committee, live, watch, after = null) {
  /** @type {Items} */
  const { decisions, proposals, next, cursor } = await committee.get("/pending", {
    after,
    limit: FETCHED,
  });
  watch(cursor);
  const rest = div("column");
  const more = () => fill(rest, () => pending(committee, live, () => undefined, next));
  if (next)
    rest.append(
      notice("info", "More is pending than one page holds.", button("Load the next page", more)),
    );
  return [
    card(
      "Pending proposals",
      muted(number(proposals.length)),
      proposals.length > 0
        ? await unfold(proposals, (view) => proposal(committee, view))
        : empty("None."),
    ),
    card(
      "Open decisions",
      muted(number(decisions.length)),
      decisions.length > 0
        ? await unfold(decisions, (view) => decision(committee, view, live))
        : empty("None."),
    ),
    next !== null && rest,
  ];
}

/**
 * Lists are in the order of the time in an id's last eight bytes, so a made-up id starts one there.
 * @param {number} ms
 */
const idAt = (ms) => (Math.max(0, ms).toString(16) + "0000").padStart(80, "0");

/**
 * @param {Committee} committee
 * @param {LiveEpoch} live
 * @param {string} after
 * @returns {Promise<Content>}
 */
async function ended(committee, live, after) {
  /** @type {Items} */
  const page = await committee.get("/history", { after, limit: FETCHED });
  // An executed proposal is in the chain.
  const proposals = page.proposals.filter(
    ({ outcome }) => outcome !== "open" && outcome !== "executed",
  );
  const decisions = page.decisions.filter(({ tally }) => tally.outcome !== "open");
  const { next } = page;
  const slot = div("");
  const later = button("Later ones", () => fill(slot, () => ended(committee, live, next ?? after)));
  return fill(slot, async () => [
    next !== null &&
      notice("info", `Only the first ${FETCHED} items from here on are shown.`, later),
    proposals.length + decisions.length === 0 && empty("None."),
    proposals.length > 0 && el("h3", {}, "Proposals that did not execute"),
    await unfold(proposals.reverse(), (view) => proposal(committee, view), SHOWN / 2),
    decisions.length > 0 && el("h3", {}, "Decisions"),
    await unfold(decisions.reverse(), (view) => decision(committee, view, live)),
  ]);
}

/**
 * @param {Committee} committee
 * @param {LiveEpoch} live
 */
function history(committee, live) {
  const body = div("");
  const options = WINDOWS.map(([label, ms], at) =>
    el("option", { value: String(ms), selected: at === 1 }, label),
  );
  const load = () =>
    fill(body, () => ended(committee, live, idAt(Date.now() - Number(choice.value))));
  const choice = el("select", { ariaLabel: "Submitted in", onchange: load }, options);
  return card("Ended", choice, load());
}

/**
 * Returns at the committee's next event.
 * @param {Committee} committee
 * @param {Cursor} cursor
 */
async function nextEvent(committee, cursor) {
  for (;;) {
    /** @type {{events: unknown[], cursor: Cursor}} */
    const page = await committee.get("/events", { ...cursor, wait_ms: WAIT_MS });
    if (page.events.length > 0) return;
    cursor = page.cursor;
  }
}

/**
 * @param {string} name
 * @param {Visit} visit
 * @param {() => void} reload
 */
export async function committeePage(name, { signal }, reload) {
  const committee = new Committee(name, signal);
  /** @type {LiveEpoch} */
  const live = await committee.get("");
  const news = div("row");
  /** @param {Cursor} cursor */
  const watch = (cursor) => {
    // A rotation between the first read and the list is before the cursor, so look for it too.
    const changed = async () => {
      /** @type {LiveEpoch} */
      const now = await committee.get("");
      if (now.epoch === live.epoch) await nextEvent(committee, cursor);
      return "Changed since this was loaded";
    };
    void changed()
      .catch(() => "No longer watching for changes")
      .then((text) => {
        news.replaceChildren(badge("info", text), button("Refresh", reload));
      });
  };
  const flags = [
    live.frozen && badge("warn", "frozen: opens no decisions"),
    live.generation > 0 && badge("warn", `shard generation ${live.generation}`),
  ];
  return [
    div("title", el("h1", {}, live.committee, flags), news),
    facts(live),
    div(
      "columns",
      div(
        "column",
        fill(div("column"), () => pending(committee, live, watch)),
        history(committee, live),
      ),
      div("column", timeline(committee, live.epoch), members(live)),
    ),
  ];
}
