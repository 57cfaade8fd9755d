import type { Decision, Rotation } from "../index.js";
import { count, el, fill, heading, notice, para, small, time, trouble } from "./dom.js";
import type { MemberVisit } from "./visit.js";

/** The stream tells of no ending, so the list is read afresh. */
const RELIST_EVERY_MS = 60_000;
const MOST_SHOWN = 200;

type Item = Decision | Rotation;

function alarmOf(item: Item): string | undefined {
  const lock = item.subject === "proposal" ? item.seen.lock : null;
  if (lock?.approved_ms)
    return `Takes effect ${time(lock.approved_ms + lock.delay_ms)} unless vetoed`;
  return lock?.recovery ? "The guardians would replace the members" : undefined;
}

const deadlineOf = (it: Item) =>
  (it.subject === "decision" ? it.request : it.seen.proposal.body).terms.deadline_ms;

/** No flood of decisions may push a takeover off the list. */
const rankOf = (it: Item) => (it.subject === "decision" ? 2 : alarmOf(it) ? 0 : 1);

/** It shows no part of a payload, since a part can mislead. */
function row(item: Item): HTMLAnchorElement {
  const [{ name }, alarm] = [item.committee, alarmOf(item)];
  const what =
    item.subject === "decision" ? `Decision ${item.id.slice(0, 12)}` : "Change of the committee";
  return el(
    "a",
    { className: "card", href: `#/committees/${name}/${item.subject}s/${item.id}` },
    el("strong", { translate: false }, name),
    item.subject === "decision" && item.reference
      ? el("bdi", {}, `Decision ${item.reference}`)
      : what,
    alarm ? el("div", { className: "bad" }, alarm) : small(`Expires ${time(deadlineOf(item))}`),
  );
}

export async function waitingView({ client, pins, signer, signal, show }: MemberVisit) {
  const [status, rows] = [el("div", { role: "status" }, para("Looking…")), el("div", {})];
  show(heading("Waiting for you"), status, rows);
  let isStale = true;
  const onOutage = (failure: Error) => {
    fill(status, trouble(failure));
    isStale = true;
  };
  const draw = (all: Item[], isWhole: boolean, tooNew: number) => {
    const found = all.length > 0 ? `${count(all.length, "item")}.` : "Nothing waits for you.";
    fill(
      status,
      isWhole
        ? para(found, all.length > MOST_SHOWN && ` These ${MOST_SHOWN} come first.`)
        : para("Looking…"),
      tooNew > 0 &&
        notice("bad", `Only a newer release of this page can show ${count(tooNew, "more item")}.`),
    );
    all.sort((a, b) => rankOf(a) - rankOf(b) || deadlineOf(a) - deadlineOf(b));
    const [links, focused] = [
      all.slice(0, MOST_SHOWN).map(row),
      rows.querySelector<HTMLAnchorElement>(":focus"),
    ];
    fill(rows, links);
    links.find((it) => it.href === focused?.href)?.focus({ preventScroll: true });
  };
  for (let isFirst = true; ; isFirst = false) {
    const [items, began] = [new Map<string, Item>(), performance.now()];
    let [isWhole, tooNew] = [false, 0];
    for await (const batch of client.inbox([signer.publicKey], {
      pinned: pins,
      signal,
      onOutage,
    })) {
      for (const it of batch.items) items.set(it.id, it);
      [isWhole, tooNew] = [isWhole || batch.caughtUp, tooNew + batch.unrecognized.length];
      isStale ||= !isWhole || batch.caughtUp || batch.items.length + batch.unrecognized.length > 0;
      const ageMs = performance.now() - began;
      // The old list stays while a new one is on its way, unless some shard keeps that waiting.
      if (isStale && (isWhole || isFirst || ageMs > RELIST_EVERY_MS / 10)) {
        draw([...items.values()], isWhole, tooNew);
        isStale = false;
      }
      if (isWhole && ageMs > RELIST_EVERY_MS) break;
    }
  }
}
