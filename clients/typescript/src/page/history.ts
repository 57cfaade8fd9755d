/** The decisions that a person has voted on lately, and the open ones that they could stop. */

import { call } from "../core.js";
import { messageOf } from "../errors.js";
import type { wire } from "../index.js";
import { sleep } from "../waiting.js";
import { type Content, Desk, LATE_AFTER_MS, el, fill, heading, notice, para } from "./dom.js";
import { small, time } from "./dom.js";
import type { MemberVisit } from "./visit.js";

const DAYS = 7;
/** With more pinned committees than this, the person names one. */
const MOST_COMMITTEES = 20;
const MOST_PAGES = 20;
const MOST_SHOWN = 200;

const DEEDS = { approve: "approved", reject: "rejected", veto: "vetoed", withdraw: "stopped" };

/** What has been read of one committee. A list is absent until it is known. */
interface Found {
  name: string;
  stoppable?: wire.DecisionView[];
  voted?: wire.DecisionView[];
  /** Whether the service lacks a part of the period, or has more than is read. */
  isPartial?: boolean;
  /** Why the last attempt failed. */
  why?: string;
}

export async function historyView(visit: MemberVisit, name?: string): Promise<void> {
  const names = name ? [name] : Object.keys(visit.pins).sort();
  if (names.length > MOST_COMMITTEES) {
    askForName(visit);
    return;
  }
  const all = names.map((name): Found => ({ name }));
  const status = el("div", { role: "status" });
  const [stoppable, voted] = [new Rows(visit), new Rows(visit)];
  let isLate = false;

  function draw() {
    const [unread, partial] = [all.filter((it) => !it.voted), all.filter((it) => it.isPartial)];
    const namesOf = (some: Found[]) => some.map((it) => it.name).join(", ");
    const why = unread.find((it) => it.why)?.why;
    const doubt = `The decisions of ${namesOf(unread)} are not known, so you may be able to stop more than is shown. This page keeps trying.`;
    const [open, cast] = [
      all.flatMap((it) => it.stoppable ?? []),
      all.flatMap((it) => it.voted ?? []),
    ];
    const news = el(
      "div",
      {},
      unread.length > 0 &&
        (isLate || why ? notice("bad", doubt, why && small(why)) : para("Looking…")),
      partial.length > 0 && notice("warn", `This list may lack decisions of ${namesOf(partial)}.`),
      Math.max(open.length, cast.length) > MOST_SHOWN &&
        notice("warn", `Each list shows only its newest ${MOST_SHOWN}.`),
    );
    // What has not changed must not be read aloud again.
    if (news.textContent !== status.textContent) fill(status, news);
    stoppable.draw(open, open.length > 0 && "Open, and you can stop them");
    const none = partial.length > 0 ? "None was found." : "There are none.";
    const isShown = cast.length > 0 || unread.length === 0;
    voted.draw(cast, isShown && `Your votes on what opened in the last ${DAYS} days`, none);
  }

  /** One committee that is away must not hide what can be stopped in another. */
  async function complete(found: Found) {
    while (!found.voted) {
      try {
        found.stoppable = await stoppableIn(visit, found.name);
        draw();
        Object.assign(found, await votedIn(visit, found.name));
        draw();
      } catch (error) {
        visit.signal.throwIfAborted();
        found.why = messageOf(error);
        draw();
        await sleep(LATE_AFTER_MS, visit.signal);
      }
    }
  }

  const source = small("This list is the service's word. Open a decision to verify it.");
  visit.show(heading("History"), status, stoppable.element, voted.element, source);
  draw();
  setTimeout(() => {
    isLate = true;
    draw();
  }, LATE_AFTER_MS);
  await Promise.all(all.map(complete));
}

/** A titled list that stays under the finger until it changes. */
class Rows {
  readonly element = el("div", {});
  readonly #own: wire.PublicKey;
  #drawn = "";

  constructor({ signer }: MemberVisit) {
    this.#own = signer.publicKey;
  }

  draw(all: wire.DecisionView[], title: string | false, none?: string): void {
    const shown = all.sort((a, b) => b.opened_ms - a.opened_ms).slice(0, MOST_SHOWN);
    const basis = JSON.stringify([title, none, shown]);
    if (basis === this.#drawn) return;
    this.#drawn = basis;
    const rows = shown.length > 0 ? shown.map((it) => row(it, this.#own)) : para(none);
    fill(this.element, title && [el("h2", {}, title), rows]);
  }
}

function askForName({ show, go }: MemberVisit): void {
  const [desk, input] = [new Desk(), el("input", { type: "text", required: true })];
  const form = desk.form("The committee's name", input, "Show", () =>
    go(`#/history/${encodeURIComponent(input.value.trim().toLowerCase())}`),
  );
  show(heading("History"), form, desk.status);
}

/** The epoch that a decision has captured says who may stop it. */
async function stoppableIn({ client, committee, signal, signer }: MemberVisit, name: string) {
  const verified = await committee(name);
  const { decisions } = await client.pending({ committee: name }, { signal });
  const stoppers = new Map<number, string>();
  for (const number of new Set(decisions.map((it) => it.tally.epoch))) {
    const { config } = await verified.epochAt(number, { signal });
    const seat = config.members.find((it) => it.key === signer.publicKey);
    if (seat && config.stoppers?.includes(seat.name)) stoppers.set(number, seat.name);
  }
  return decisions.filter(
    ({ tally, opener }) => stoppers.has(tally.epoch) && stoppers.get(tally.epoch) !== opener,
  );
}

async function votedIn({ client, signal, signer }: MemberVisit, name: string) {
  const read = async (query: object | null) =>
    (await client.session.run<{ page: wire.Items }>("history", { name, query }, { signal })).page;
  const [page, now_ms] = [await read(null), Date.now()];
  const since_ms = now_ms - DAYS * 86_400_000;
  const period = call<{ after: wire.Id | null; lack: unknown }>("period", {
    page,
    now_ms,
    since_ms,
  });
  const voted: wire.DecisionView[] = [];
  let after = period.after;
  for (let pages = 0; after && pages < MOST_PAGES; pages++) {
    const { decisions, next } = await read({ after, limit: 1000 });
    voted.push(...decisions.filter((it) => it.votes.some((by) => by.key === signer.publicKey)));
    after = next ?? null;
  }
  return { voted, isPartial: Boolean(after ?? period.lack) };
}

function row(view: wire.DecisionView, own: wire.PublicKey): Content {
  const deeds = view.votes.flatMap((it) =>
    it.key !== own
      ? []
      : it.choice === "withdraw" && it.voter === view.opener
        ? ["withdrew"]
        : [DEEDS[it.choice]],
  );
  // A stop that is among the votes of an interrupted decision has stopped nothing.
  const yours = view.tally.outcome !== "interrupted" && deeds.length > 0;
  return el(
    "a",
    { className: "card", href: `#/committees/${view.committee}/decisions/${view.id}` },
    el("strong", { translate: false }, view.committee),
    el("bdi", {}, `Decision ${view.reference ?? view.id.slice(0, 12)}`),
    small(yours && `You ${deeds.join(" and ")} it. `, call<string>("standing", { view })),
    small(`Opened ${time(view.opened_ms)}`),
  );
}
