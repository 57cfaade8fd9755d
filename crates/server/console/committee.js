// One committee. Its members and thresholds all come from one read, so they are never of two epochs.

import { addressWith, committeeAddress, numberIn } from "./addresses.js";
import { executesAt, itemsOf } from "./api.js";
import {
  attempt,
  badge,
  card,
  div,
  empty,
  keyed,
  link,
  muted,
  notice,
  pager,
  reason,
  short,
  step,
  tile,
  title,
} from "./dom.js";
import { epochField, ruleTiles, timeline } from "./epochs.js";
import { number, time } from "./format.js";
import { endedRows, itemRows } from "./history.js";
import { memberTable, seats } from "./members.js";
import { Endings, newestFirst } from "./past.js";

/** @typedef {import("./api.js").Committee} Committee */

/** Pending items read at each refresh. A busy committee has many more. */
const FETCHED = 1000;
/** Rows of a list that are shown at first, and added by "Show more". */
const SHOWN = 8;

/**
 * @param {string} name What the address calls this list's length.
 * @param {number} shown
 * @param {Content} rest
 */
const showMore = (name, shown, rest) =>
  pager(rest, step("Show more", addressWith(name, shown + 2 * SHOWN)));

/**
 * @param {Committee} committee
 * @param {LiveEpoch} live
 * @param {URLSearchParams} query
 */
async function pendingCards(committee, live, query) {
  const after = query.get("after");
  /** @type {Promise<Items>} */
  const reading = committee.get("/pending", { after, limit: FETCHED });
  const page = await reading.catch(reason);
  const isWhole = typeof page === "object" && after === null && page.next === null;
  /** @type {(heading: string, kind: "proposals" | "decisions") => Promise<Content>} */
  const list = async (heading, kind) => {
    if (typeof page === "string")
      return keyed(kind, card(heading, null, notice("warn", `Not known: ${page}`)));
    /** @type {Item[]} */
    const items = page[kind].toSorted(newestFirst);
    const shown = numberIn(query, kind) ?? SHOWN;
    const body = [
      await attempt(() => itemRows(committee, items.slice(0, shown), live)),
      items.length === 0 && empty(isWhole ? "None." : "None on this page."),
      items.length > shown && showMore(kind, shown, `${number(items.length - shown)} more`),
    ];
    const tally = muted(number(items.length), !isWhole && " on this page");
    return keyed(kind, card(heading, tally, body));
  };
  return [
    typeof page === "object" &&
      !isWhole &&
      notice(
        "info",
        `More is pending than this page's ${number(itemsOf(page).length)} items.`,
        step("First page", after !== null && addressWith("after", null)),
        step("Next page", page.next && addressWith("after", page.next)),
      ),
    typeof page === "object" && waitingNotice(page.proposals),
    await Promise.all([
      list("Pending proposals", "proposals"),
      list("Open decisions", "decisions"),
    ]),
  ];
}

/**
 * A flood of other proposals must not push one that waits out of sight.
 * @param {ProposalView[]} proposals
 */
function waitingNotice(proposals) {
  const [first, ...rest] = proposals
    .filter(executesAt)
    .sort((a, b) => Number(executesAt(a)) - Number(executesAt(b)));
  if (!first) return null;
  const address = committeeAddress(first.proposal.body.next.committee, "proposals", first.id);
  return notice(
    "warn",
    link(address, `An approved ${first.lock?.recovery ? "recovery" : "rotation"}`),
    ` executes from ${time(Number(executesAt(first)))}, unless it is vetoed.`,
    rest.length > 0 && ` So may ${number(rest.length)} more.`,
  );
}

/** @param {LiveEpoch} live */
function membersCard(live) {
  const { committee, epoch } = live;
  const members = seats(live);
  const all = link(committeeAddress(committee, "epochs", epoch), `All ${number(members.length)}`);
  const more = members.length - SHOWN;
  return card(
    `Members of epoch ${number(epoch)}`,
    null,
    memberTable(members.slice(0, SHOWN)),
    more > 0 && pager(`${number(more)} more`, all),
  );
}

/**
 * @param {Committee} committee
 * @param {Visit} visit
 * @returns {Page}
 */
export function committeePage(committee, { query }) {
  const { name } = committee;
  const endings = new Endings(committee, Math.min(numberIn(query, "ended") ?? SHOWN, FETCHED));
  async function read() {
    const live = await committee.live();
    const [rules, pending, ended, chain] = await Promise.all([
      ruleTiles(committee, live),
      pendingCards(committee, live, query),
      attempt(() => endedRows(endings, live)),
      attempt(() => timeline(committee, live.epoch, numberIn(query, "epoch") ?? live.epoch)),
    ]);
    const history = link(committeeAddress(name, "history"), "Whole history");
    const endedCard = card("Ended, latest first", history, ended);
    if (endedCard.querySelectorAll(".item").length === endings.wanted)
      endedCard.append(showMore("ended", endings.wanted, null));
    return [
      title([name, live.frozen && badge("warn", "frozen: opens no decisions")]),
      div(
        "tiles",
        tile("Live epoch", number(live.epoch), short(live.hash)),
        rules,
        tile("Members", number(live.members.length), ["Genesis ", short(live.genesis)]),
      ),
      div(
        "columns",
        div("column members", membersCard(live)),
        div("column items", pending, keyed("ended", endedCard)),
        div("column chain", card("Epoch chain", epochField(live), chain)),
      ),
    ];
  }
  return { name, committee, read };
}
