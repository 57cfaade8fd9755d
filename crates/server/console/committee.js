// One committee. Its members and thresholds all come from one read, so they are never of two epochs.

import { addressWith, committeeAddress, numberIn } from "./addresses.js";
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
  step,
  tile,
  title,
} from "./dom.js";
import { epochField, ruleTiles, timeline } from "./epochs.js";
import { number } from "./format.js";
import { endedRows } from "./history.js";
import { SHOWN, firstRows, proposalList, showMore } from "./lists.js";
import { referenceField } from "./lookup.js";
import { memberTable, seats } from "./members.js";
import { Endings, newestFirst } from "./past.js";

/** @typedef {import("./api.js").Committee} Committee */

/** Pending items read at each refresh. A busy committee has many more. */
const FETCHED = 1000;

/**
 * @param {Committee} committee
 * @param {LiveEpoch} live
 * @param {URLSearchParams} query
 */
async function decisionsCard(committee, live, query) {
  const after = query.get("after");
  /** @type {Promise<Items>} */
  const reading = committee.get("/pending", { after, limit: FETCHED });
  const page = await reading.catch(reason);
  if (typeof page === "string") return card("Open decisions", null, notKnown(page));
  const isWhole = after === null && page.next === null;
  const decisions = page.decisions.toSorted(newestFirst);
  return card(
    "Open decisions",
    muted(number(decisions.length), !isWhole && " on this page"),
    await firstRows(query, "decisions", decisions, (view) => decisionRow(committee, view, live)),
    decisions.length === 0 && empty(isWhole ? "None." : "None on this page."),
    !isWhole &&
      keyed(
        "pages",
        pager(
          "More are open than one page holds",
          step("First page", after !== null && addressWith("after", null)),
          step("Next page", page.next && addressWith("after", page.next)),
        ),
      ),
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
    const [rules, proposals, decisions, ended, chain] = await Promise.all([
      ruleTiles(committee, live),
      proposalList(committees, query, {
        heading: "Pending proposals",
        among: { committee: name },
        none: "None.",
      }),
      decisionsCard(committee, live, query),
      attempt(() => endedRows(endings, live)),
      attempt(() => timeline(committee, live.epoch, numberIn(query, "epoch") ?? live.epoch)),
    ]);
    const history = link(committeeAddress(name, "history"), "Whole history");
    const endedCard = card("Ended, latest first", history, ended);
    if (endedCard.querySelectorAll(".item").length === endings.wanted)
      endedCard.append(showMore("ended", endings.wanted, null));
    return [
      title(
        [name, live.frozen && badge("warn", "frozen: opens no decisions")],
        referenceField(name),
      ),
      div(
        "tiles",
        tile("Live epoch", number(live.epoch), short(live.hash)),
        rules,
        tile("Members", number(live.members.length), ["Genesis ", short(live.genesis)]),
      ),
      div(
        "columns",
        div("column members", membersCard(live)),
        div("column items", proposals, keyed("decisions", decisions), keyed("ended", endedCard)),
        div("column chain", card("Epoch chain", epochField(live), chain)),
      ),
    ];
  }
  return { name, committee, read };
}
