// One committee. Its members and thresholds all come from one read, so they are never of two epochs.

import { committeeAddress, idIn, numberIn } from "./addresses.js";
import { decisionRow } from "./decision.js";
import {
  attempt,
  badge,
  card,
  div,
  empty,
  keyed,
  link,
  muted,
  notKnown,
  pager,
  reason,
  short,
  tile,
  title,
} from "./dom.js";
import { epochField, ruleTiles, timeline } from "./epochs.js";
import { number } from "./format.js";
import { endedRows } from "./history.js";
import { PAGE, SHOWN, firstRows, itemRows, olderPager, proposalList, showMore } from "./lists.js";
import { findField } from "./lookup.js";
import { memberTable, revokedCard, seats } from "./members.js";
import { Endings, latestItems, newestFirst } from "./past.js";
import { reportsCard } from "./reports.js";

/** @typedef {import("./api.js").Committee} Committee */

/** Pending items read at each refresh. A busy committee has many more. */
const FETCHED = 1000;

/**
 * @param {Committee} committee
 * @param {LiveEpoch} live
 * @param {URLSearchParams} query
 */
async function decisionsCard(committee, live, query) {
  /** @type {(view: DecisionView) => Promise<Content>} */
  const row = (view) => decisionRow(committee, view, live);
  /** @type {Items} */
  const { decisions, next } = await committee.get("/pending", { limit: FETCHED });
  if (next === null) {
    const rows = await firstRows(query, "decisions", decisions.toSorted(newestFirst), row);
    return card(
      "Open decisions",
      muted(number(decisions.length)),
      rows,
      decisions.length === 0 && empty("None."),
    );
  }
  // That page has the oldest, so the newest must be searched for.
  const before = idIn(query, "before");
  const { items, more } = await latestItems(committee, "/pending", before, PAGE);
  const views = items.filter((item) => "opener" in item);
  return card(
    "Open decisions",
    muted(`At least ${number(Math.max(decisions.length, views.length))}`),
    views.length > 0 ? await itemRows(committee, views, live) : empty("None on this page."),
    olderPager(before, more && items.at(-1)?.id),
  );
}

/** @param {LiveEpoch} live */
function keyCards(live) {
  const { committee, epoch } = live;
  const members = seats(live);
  const all = committeeAddress(committee, "epochs", epoch);
  const more = members.length - SHOWN;
  return [
    card(
      `Members of epoch ${number(epoch)}`,
      null,
      memberTable(members.slice(0, SHOWN)),
      more > 0 && pager(`${number(more)} more`, link(all, `All ${number(members.length)}`)),
    ),
    revokedCard("Revoked keys", live, { shown: SHOWN, all }),
  ];
}

/**
 * @param {import("./api.js").Committees} committees
 * @param {string} name
 * @param {Visit} visit
 * @returns {Page}
 */
export function committeePage(committees, name, { query }) {
  const committee = committees.named(name);
  const endings = new Endings(committee, Math.min(numberIn(query, "ended") ?? SHOWN, FETCHED));
  async function read() {
    const live = await committee.live();
    const [rules, reports, proposals, decisions, ended, chain] = await Promise.all([
      ruleTiles(committee, live),
      reportsCard(committee, live).catch((/** @type {unknown} */ error) =>
        card("Reported as stolen", null, notKnown(reason(error))),
      ),
      proposalList(committees, query, {
        heading: "Pending proposals",
        among: { committee: name },
        none: "None.",
      }),
      decisionsCard(committee, live, query).catch((/** @type {unknown} */ error) =>
        card("Open decisions", null, notKnown(reason(error))),
      ),
      attempt(() => endedRows(endings, live)),
      attempt(() => timeline(committee, live.epoch, numberIn(query, "epoch") ?? live.epoch)),
    ]);
    const history = link(committeeAddress(name, "history"), "Whole history");
    const endedCard = card("Ended, latest first", history, ended);
    if (endedCard.querySelectorAll(".item").length === endings.wanted)
      endedCard.append(showMore("ended", endings.wanted, null));
    return [
      title(
        [
          name,
          live.frozen && badge("warn", "frozen: opens no decisions, and holds every approval"),
        ],
        findField(name),
      ),
      div(
        "tiles",
        tile("Live epoch", number(live.epoch), short(live.hash)),
        rules,
        tile("Members", number(live.members.length), ["Genesis ", short(live.genesis)]),
      ),
      div(
        "columns",
        div("column members", keyCards(live)),
        div(
          "column items",
          reports && keyed("reports", reports),
          proposals,
          keyed("decisions", decisions),
          keyed("ended", endedCard),
        ),
        div("column chain", card("Epoch chain", epochField(live), chain)),
      ),
    ];
  }
  return { name, committee, read };
}
