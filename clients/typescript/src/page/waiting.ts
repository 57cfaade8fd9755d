import { newNonce } from "../bytes.js";
import { Refused } from "../errors.js";
import { Inbox } from "../inbox.js";
import type { Client, Decision, Rotation, wire } from "../index.js";
import type { Vetoable } from "../vetoes.js";
import { Mailbox, persistently, sleep } from "../waiting.js";
import { LATE_AFTER_MS, count, el, fill, heading, notice, para, small, time } from "./dom.js";
import { LOOK_EVERY_MS, waitingProposals } from "./vetoes.js";
import type { MemberVisit } from "./visit.js";

/**
 * A stream tells of no ending, and its node may have been cut off for some seconds before it says so.
 * So the list is read afresh, and only that shows it to be whole.
 */
const RELIST_EVERY_MS = 3000;
/** A long list takes time to send and to verify, so it is read less often. */
const MS_PER_ITEM = 5;
const MOST_SHOWN = 200;
/** Each list is followed by a check of the token against every pin. */
const MS_PER_PIN = 10;
/** Reports of theft take one read for each pin. */
const REPORTS_MS_PER_PIN = 300;
/** Their names are in the URL, and a default nginx takes a first line of 8 KB. */
const MOST_ATTESTED = 120;

type Item = Decision | Rotation | Vetoable;

function alarmOf(item: Item): string | undefined {
  const lock = item.subject === "proposal" ? item.seen.lock : null;
  if (lock?.approved_ms)
    return `Takes effect ${time(lock.approved_ms + lock.delay_ms)} unless vetoed`;
  return lock?.recovery ? "The guardians would replace the members" : undefined;
}

/** A proposal stays in the inbox while its voter could veto it. It is shown again if its wait begins. */
const isAnswered = (it: Item, own: wire.PublicKey) =>
  it.subject === "proposal" && !alarmOf(it) && it.seen.votes.some((vote) => vote.key === own);

const deadlineOf = (it: Item) =>
  (it.subject === "decision" ? it.request : it.seen.proposal.body).terms.deadline_ms;

/** When a rotation whose wait runs takes effect. */
function effectOf(item: Item): number | undefined {
  const lock = item.subject === "proposal" ? item.seen.lock : null;
  return lock?.approved_ms ? lock.approved_ms + lock.delay_ms : undefined;
}

function rankOf(item: Item): number {
  if (item.subject === "decision") return 3;
  return effectOf(item) ? 0 : alarmOf(item) ? 1 : 2;
}

const byUrgency = (a: Item, b: Item) =>
  rankOf(a) - rankOf(b) || (effectOf(a) ?? deadlineOf(a)) - (effectOf(b) ?? deadlineOf(b));

/** The first of each group, then the second of each, and so on. */
function inTurns(all: Item[], groupOf: (item: Item) => string): Item[] {
  const counts = new Map<string, number>();
  const numbered = all.map((item) => {
    const turn = counts.get(groupOf(item)) ?? 0;
    counts.set(groupOf(item), turn + 1);
    return { item, turn };
  });
  return numbered.sort((a, b) => a.turn - b.turn).map((it) => it.item);
}

/** A rotation whose wait runs has a quorum behind it, so it waits for no other of its proposer's. */
function authorOf(it: Item): string {
  const key = it.subject === "decision" ? it.request.opener : it.seen.proposal.body.proposer;
  return effectOf(it) ? it.id : `${it.committee.name} ${key}`;
}

/** Committees take turns, and so do the authors within each, so that no flood hides another's item. */
function choose(all: Item[]): Item[] {
  const fair = inTurns(inTurns(all.sort(byUrgency), authorOf), (it) => it.committee.name);
  return fair.slice(0, MOST_SHOWN).sort(byUrgency);
}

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

/** What one stream has told. */
class Listing {
  readonly items = new Map<string, Item>();
  tooNew = 0;
  readonly strangers = new Set<string>();
  hasCaughtUp = false;
  /** When it had caught up, and the token had been checked after that. */
  wholeAt?: number;
}

/**
 * A stream leaves out, with no word, what its token may not read. An attestation is the one read of
 * many names that is refused instead. Any other refusal is the stream's to tell of.
 */
async function whyUnread(client: Client, names: string[], signal: AbortSignal): Promise<string> {
  for (let at = 0; at < names.length; at += MOST_ATTESTED) {
    const committees = names.slice(at, at + MOST_ATTESTED).join();
    const path = `/attestation?nonce=${newNonce()}&committees=${committees}`;
    try {
      await persistently({ signal }, () => client.session.transport.get(path, { signal }));
    } catch (error) {
      if (!(error instanceof Refused)) throw error;
      if (error.code === "forbidden") return error.message;
    }
  }
  return "";
}

/** A report that has frozen nothing is in no stream, so each committee is asked in turn. */
async function reportedAmong(client: Client, names: string[], signal: AbortSignal) {
  const reported: string[] = [];
  for (const name of names) {
    const read = () =>
      client.session.transport.get<wire.Reports>(`/committees/${name}/reports`, { signal });
    // The list tells of an outage or a refusal, and each item's review reads the reports again.
    const reports = await read().catch(() => undefined);
    signal.throwIfAborted();
    if (reports?.keys.length) reported.push(name);
  }
  return reported.join(", ");
}

export async function waitingView(visit: MemberVisit) {
  const { client, pins, signer, signal, show } = visit;
  const [status, rows] = [el("div", { role: "status" }), el("div", {})];
  show(heading("Waiting for you"), status, rows);
  let [latest, lastWhole]: [Listing, Listing?] = [new Listing()];
  let [isLate, why, timer, drawn] = [false, "", 0, ""];
  const [names, unchecked] = [Object.keys(pins), new Mailbox<Listing>()];
  const lifeMs = (it: Listing) =>
    RELIST_EVERY_MS + MS_PER_PIN * names.length + MS_PER_ITEM * it.items.size;
  /** Why the token cannot read some pinned committee. */
  let unread = "";
  let reported = "";
  /** The stream gives nothing before it has its chains, and these must not wait for that. */
  let urgent: Vetoable[] = [];
  const isBehind = () => isLate || !lastWhole;

  function draw() {
    // The old list stays while a new one is on its way.
    const told = new Map([...(lastWhole?.items ?? []), ...latest.items]);
    if (isBehind()) for (const it of urgent) told.set(it.id, it);
    const all = [...told.values()].filter((it) => !isAnswered(it, signer.publicKey));
    const [shown, { tooNew }] = [choose(all), lastWhole ?? latest];
    const strangers = [...(lastWhole ?? latest).strangers].sort().join(", ");
    const noneRead = strangers
      ? "No other committee has an item for you."
      : "Nothing waits for you.";
    const none = unread ? "The list is empty, but may not be whole." : noneRead;
    const found = all.length > 0 ? `${count(all.length, "item")}.` : none;
    const listed = shown.map((it) => [it.id, alarmOf(it)]);
    const basis = [isLate, why, !lastWhole, found, tooNew, strangers, unread, reported, listed];
    // What has not changed must stay under the finger, and not be read aloud again.
    if (drawn === JSON.stringify(basis)) return;
    drawn = JSON.stringify(basis);
    const doubt = "The service has not answered in full. More may wait for you than is shown.";
    fill(
      status,
      isLate
        ? notice("bad", doubt, why && small(why))
        : para(
            lastWhole ? found : "Looking…",
            all.length > MOST_SHOWN && ` These ${MOST_SHOWN} come first.`,
          ),
      strangers &&
        notice(
          "bad",
          `Items of ${strangers} are not shown, since they do not verify against the pin. A stranger has the name, the pin is wrong, or the service has gone back.`,
        ),
      unread &&
        notice(
          "bad",
          "Your access token cannot read every pinned committee, so more may wait for you than is shown. Ask for a token that can.",
          small(unread),
        ),
      reported && notice("bad", `A key is reported as stolen in ${reported}.`),
      tooNew > 0 &&
        notice("bad", `Only a newer release of this page can show ${count(tooNew, "more item")}.`),
    );
    const [links, focused] = [shown.map(row), rows.querySelector<HTMLAnchorElement>(":focus")];
    fill(rows, links);
    links.find((it) => it.href === focused?.href)?.focus({ preventScroll: true });
  }

  function expectWholeIn(ms: number) {
    [isLate, why] = [false, ""];
    clearTimeout(timer);
    timer = window.setTimeout(() => {
      isLate = true;
      draw();
    }, ms + LATE_AFTER_MS);
  }

  const onOutage = ({ message }: Error) => {
    why = message;
    draw();
  };
  const inbox = new Inbox(client, [signer.publicKey], { pinned: pins, signal, onOutage });
  expectWholeIn(0);
  draw();
  await Promise.all([list(), checkToken(), lookAhead(), lookForReports()]);

  async function lookAhead() {
    for (;;) {
      await sleep(LOOK_EVERY_MS, signal);
      urgent = isBehind() ? ((await waitingProposals(visit)) ?? urgent) : [];
      draw();
    }
  }

  async function lookForReports() {
    for (;;) {
      reported = await reportedAmong(client, names, signal);
      draw();
      await sleep(RELIST_EVERY_MS + REPORTS_MS_PER_PIN * names.length, signal);
    }
  }

  function noteWhole(it: Listing) {
    expectWholeIn(lifeMs(it) + MS_PER_ITEM * it.items.size);
  }

  /** An operator can narrow a credential at any time, so only a later check shows that a list is whole. */
  async function checkToken() {
    for (let it; (it = await unchecked.take(signal));) {
      unread = await whyUnread(client, names, signal);
      [lastWhole, it.wholeAt] = [it, performance.now()];
      noteWhole(it);
      draw();
    }
  }

  async function list() {
    for (; ; latest = new Listing()) {
      for await (const {
        items,
        caughtUp,
        unrecognized,
        strangers,
        contradicted,
      } of inbox.follow()) {
        for (const it of items) latest.items.set(it.id, it);
        latest.tooNew += unrecognized.length;
        for (const it of strangers) latest.strangers.add(it);
        for (const [it] of contradicted) latest.strangers.add(it);
        if (caughtUp && !latest.hasCaughtUp) unchecked.put(latest);
        if (caughtUp && latest === lastWhole) noteWhole(latest);
        latest.hasCaughtUp ||= caughtUp;
        draw();
        if (performance.now() - (latest.wholeAt ?? Infinity) > lifeMs(latest)) break;
      }
    }
  }
}
