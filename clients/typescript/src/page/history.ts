/** The decisions that a person has voted on lately, and the open ones that they could stop. */

import { call } from "../core.js";
import type { wire } from "../index.js";
import { type Content, Desk, el, heading, notice, para, small, time } from "./dom.js";
import type { MemberVisit } from "./visit.js";

const DAYS = 7;
/** With more pinned committees than this, the person names one. */
const MOST_COMMITTEES = 20;
const MOST_PAGES = 20;
const MOST_SHOWN = 200;

const DEEDS = { approve: "approved", reject: "rejected", veto: "vetoed", withdraw: "stopped" };

interface Found {
  stoppable: wire.DecisionView[];
  voted: wire.DecisionView[];
  /** The committees of which a part of the period could not be read. */
  partial: string[];
}

export async function historyView(visit: MemberVisit, name?: string): Promise<void> {
  const names = name ? [name] : Object.keys(visit.pins);
  if (names.length > MOST_COMMITTEES) {
    askForName(visit);
    return;
  }
  const late = small("This can take a while if the service does not answer.");
  visit.show(heading("History"), para("Looking…"), late);
  const found: Found = { stoppable: [], voted: [], partial: [] };
  await Promise.all(names.map((it) => search(visit, it, found)));
  const rows = (all: wire.DecisionView[]) =>
    all
      .sort((a, b) => b.opened_ms - a.opened_ms)
      .slice(0, MOST_SHOWN)
      .map((it) => row(it, visit.signer.publicKey));
  const isCut = Math.max(found.stoppable.length, found.voted.length) > MOST_SHOWN;
  visit.show(
    heading("History"),
    found.partial.length > 0 &&
      notice("warn", `This list may lack decisions of ${found.partial.sort().join(", ")}.`),
    isCut && notice("warn", `Each list shows only its newest ${MOST_SHOWN}.`),
    found.stoppable.length > 0 && [
      el("h2", {}, "Open, and you can stop them"),
      rows(found.stoppable),
    ],
    el("h2", {}, `Your votes on what opened in the last ${DAYS} days`),
    found.voted.length > 0 ? rows(found.voted) : para("There are none."),
    small("This list is the service's word. Open a decision to verify it."),
  );
}

function askForName({ show, go }: MemberVisit): void {
  const [desk, input] = [new Desk(), el("input", { type: "text", required: true })];
  const form = desk.form("The committee's name", input, "Show", () =>
    go(`#/history/${encodeURIComponent(input.value.trim().toLowerCase())}`),
  );
  show(heading("History"), form, desk.status);
}

async function search(visit: MemberVisit, name: string, found: Found): Promise<void> {
  const { client, signal, signer } = visit;
  const read = async (query: object | null) =>
    (await client.session.run<{ page: wire.Items }>("history", { name, query }, { signal })).page;
  try {
    const { members, stoppers = [] } = (await (await visit.committee(name)).refresh({ signal }))
      .config;
    const seat = members.find((it) => it.key === signer.publicKey);
    if (seat && stoppers.includes(seat.name)) {
      const { decisions } = await client.pending({ committee: name }, { signal });
      found.stoppable = found.stoppable.concat(decisions.filter((it) => it.opener !== seat.name));
    }
    const [page, now_ms] = [await read(null), Date.now()];
    const since_ms = now_ms - DAYS * 86_400_000;
    const period = call<{ after: wire.Id | null; lack: unknown }>("period", {
      page,
      now_ms,
      since_ms,
    });
    let after = period.after;
    for (let pages = 0; after && pages < MOST_PAGES; pages++) {
      const { decisions, next } = await read({ after, limit: 1000 });
      found.voted.push(
        ...decisions.filter((it) => it.votes.some((by) => by.key === signer.publicKey)),
      );
      after = next ?? null;
    }
    if (after || period.lack) found.partial.push(name);
  } catch {
    // One committee that is away must not hide what can be stopped in another.
    signal.throwIfAborted();
    found.partial.push(name);
  }
}

function row(view: wire.DecisionView, own: wire.PublicKey): Content {
  const deeds = view.votes.flatMap((it) =>
    it.key !== own
      ? []
      : it.choice === "withdraw" && it.voter === view.opener
        ? ["withdrew"]
        : [DEEDS[it.choice]],
  );
  const isStopped = view.votes.some((it) => it.choice === "withdraw" && it.voter !== view.opener);
  const isHeld = view.tally.clearance && view.tally.clearance !== "clear";
  const state = isStopped ? "stopped" : isHeld ? "approved, but HELD" : view.tally.outcome;
  return el(
    "a",
    { className: "card", href: `#/committees/${view.committee}/decisions/${view.id}` },
    el("strong", { translate: false }, view.committee),
    el("bdi", {}, `Decision ${view.reference ?? view.id.slice(0, 12)}`),
    small(deeds.length > 0 && `You ${deeds.join(" and ")} it. `, `It is ${state}.`),
    small(`Opened ${time(view.opened_ms)}`),
  );
}
