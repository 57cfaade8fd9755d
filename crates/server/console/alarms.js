// Proposals that wait, are recoveries, or have a veto. They stand above every page, as do the
// reports of theft in the committee that is on show.

import { committeeAddress } from "./addresses.js";
import { Committees, REFRESH_MS, executesAt, failedWith, get, openProposals } from "./api.js";
import { badge, div, el, keyed, link, muted, notKnown, reason, title } from "./dom.js";
import { number, numbered, time } from "./format.js";
import { proposalList } from "./lists.js";
import { patch } from "./patch.js";
import { noteAlarms } from "./place.js";
import { committeeOf, mostUrgentFirst } from "./proposal.js";
import { reportsAlarm } from "./reports.js";

const SHOWN = 3;

/** @param {ProposalView} view */
function summary(view) {
  const { lock } = view;
  const at = executesAt(view);
  const kind = lock?.recovery ? "recovery by guardians" : "rotation";
  const address = committeeAddress(committeeOf(view), "proposals", view.id);
  return [
    link(address, `${committeeOf(view)}: ${at ? "an approved" : "a proposed"} ${kind}`),
    at !== null && ` executes from ${time(at)}, unless it is vetoed`,
    ".",
    lock && ` Vetoes: ${lock.veto_weight} of ${lock.veto_needed}.`,
  ];
}

/** Why an approved proposal has ended, if that was by nobody's vote on it. */
const CANCELLED = new Map([
  ["interrupted", "most of its shard restarted"],
  ["barred", "a key was reported as stolen"],
  ["stale", "another epoch came first"],
]);

/**
 * @param {ProposalView} view As it was while it waited.
 * @param {AbortSignal} signal
 */
async function whyCancelled(view, signal) {
  try {
    /** @type {ProposalView} */
    const { outcome } = await get(
      `committees/${committeeOf(view)}/proposals/${view.id}`,
      {},
      signal,
    );
    return CANCELLED.get(outcome);
  } catch (error) {
    if (failedWith(error, "interrupted", "no_such_item")) return "its shard has lost it";
    if (failedWith(error, "past_retention", "forbidden", "no_such_committee")) return undefined;
    throw error;
  }
}

/** It reads by itself, so a page that is slow or fails cannot hold an alarm back. */
export class Banner {
  /** @type {Map<string, {view: ProposalView, seenMs: number}>} */
  #known = new Map();
  /** @type {Map<string, {view: ProposalView, why: string}>} Until the reader dismisses them. */
  #cancelled = new Map();
  /** @type {string | undefined} */
  #committee;
  /** @type {HTMLElement | null} The line for its reports of theft. */
  #reports = null;
  #isReadingReports = false;
  /** @type {(() => void) | undefined} */
  #draw;
  #reading = new AbortController();
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;

  /** @param {HTMLElement} element */
  constructor(element) {
    this.element = element;
  }

  /**
   * Reads now, and then for as long as the tab is in view.
   * @param {string | undefined} committee The one on show, whose alarms no flood of others may hide.
   */
  async follow(committee) {
    clearTimeout(this.#timer);
    this.#reading.abort();
    const { signal } = (this.#reading = new AbortController());
    if (committee !== this.#committee) this.#reports = null;
    this.#committee = committee;
    this.#isReadingReports = false;
    this.element.ariaBusy = "true";
    await this.#refresh(signal);
  }

  /** @param {AbortSignal} signal */
  async #refresh(signal) {
    const startedMs = Date.now();
    void this.#readReports(signal);
    const { proposals, isCut, doubt } = await this.#read(signal);
    if (signal.aborted) return;
    // An alarm is over only when a read that could have found it does not.
    if (doubt === null) this.#known.clear();
    for (const view of proposals) this.#known.set(view.id, { view, seenMs: startedMs });
    this.#draw = () => {
      patch(
        this.element,
        div(
          "",
          this.#lines(startedMs, isCut),
          this.#cancellations(),
          doubt && notKnown(doubt, "Alarms"),
          this.#reports?.cloneNode(true),
        ),
      );
    };
    this.#draw();
    noteAlarms([...this.#known.keys(), ...[...this.#cancelled.keys()].map((id) => `ended ${id}`)]);
    this.element.ariaBusy = null;
    if (!document.hidden) this.#timer = setTimeout(() => void this.#refresh(signal), REFRESH_MS);
  }

  /**
   * Nothing waits for this read, so a shard that is slow holds no other alarm back.
   * @param {AbortSignal} signal
   */
  async #readReports(signal) {
    if (!this.#committee || this.#isReadingReports) return;
    this.#isReadingReports = true;
    const line = await reportsAlarm(this.#committee, signal);
    if (signal.aborted) return;
    [this.#reports, this.#isReadingReports] = [line, false];
    this.#draw?.();
  }

  /**
   * @param {AbortSignal} signal
   * @returns {Promise<{proposals: ProposalView[], isCut: boolean, doubt: string | null}>}
   */
  async #read(signal) {
    /** @type {ProposalView[]} */
    const proposals = [];
    try {
      const all = await openProposals({ alarming: true, pages: 1 }, signal);
      proposals.push(...all.proposals);
      const { isCut, unreachable } = all;
      if (isCut && this.#committee) {
        const own = await openProposals(
          { committee: this.#committee, alarming: true, pages: 1 },
          signal,
        );
        proposals.push(...own.proposals);
        own.unreachable.forEach((shard) => unreachable.add(shard));
      }
      if (unreachable.size === 0) await this.#noteEndings(proposals, signal);
      const doubt = `this node cannot read ${numbered("shard", [...unreachable])} now`;
      return { proposals, isCut, doubt: unreachable.size > 0 ? doubt : null };
    } catch (error) {
      return { proposals, isCut: false, doubt: reason(error) };
    }
  }

  /**
   * Asks what has become of each wait that is no longer listed.
   * @param {ProposalView[]} listed
   * @param {AbortSignal} signal
   */
  async #noteEndings(listed, signal) {
    const gone = [...this.#known.values()].filter(
      ({ view }) => executesAt(view) && !listed.some(({ id }) => id === view.id),
    );
    for (const { view } of gone) {
      const why = await whyCancelled(view, signal);
      if (why) this.#cancelled.set(view.id, { view, why });
      this.#known.delete(view.id);
    }
  }

  #cancellations() {
    return [...this.#cancelled.values()].slice(0, SHOWN).map(({ view, why }) => {
      const onclick = () => {
        this.#cancelled.delete(view.id);
        void this.follow(this.#committee);
      };
      const address = committeeAddress(committeeOf(view), "proposals", view.id);
      const what = link(address, `${committeeOf(view)}: an approved proposal`);
      const dismiss = el("button", { className: "button", onclick }, "Dismiss");
      const words = div("", what, ` will not execute, since ${why}. `, dismiss);
      return keyed(`ended ${view.id}`, div("alarm warn", badge("warn", "Cancelled"), words));
    });
  }

  /**
   * @param {number} readMs
   * @param {boolean} isCut
   */
  #lines(readMs, isCut) {
    /** @type {(view: ProposalView) => number} */
    const nearness = (view) => Number(committeeOf(view) === this.#committee);
    const alarms = [...this.#known.values()].sort(
      (a, b) => nearness(b.view) - nearness(a.view) || mostUrgentFirst(a.view, b.view),
    );
    const lines = alarms.slice(0, SHOWN).map(({ view, seenMs }) => {
      const age = seenMs < readMs && muted(` Last seen ${time(seenMs)}.`);
      return keyed(view.id, div("alarm bad", badge("bad", "Alarm"), div("", summary(view), age)));
    });
    const all = `All ${number(alarms.length)}${isCut ? " and more" : ""} alarms`;
    return [lines, (isCut || alarms.length > SHOWN) && div("alarm bad", link("#/alarms", all))];
  }
}

/**
 * @param {Visit} visit
 * @returns {Page}
 */
export function alarmsPage({ query, signal }) {
  const committees = new Committees(signal);
  const read = async () => [
    title("Alarms"),
    await proposalList(committees, query, {
      heading: "Waiting, recovering or being vetoed",
      among: { alarming: true },
      none: "No alarms in the committees that you may read.",
    }),
    muted("Reports of theft are not listed here. They stand above each page of their committee."),
  ];
  return { name: "Alarms", read };
}
