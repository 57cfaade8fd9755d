// Shows the page that the address names, keeps it up to date, and says so when it cannot.

import { presentAddress } from "./addresses.js";
import { Committee, failedWith } from "./api.js";
import { committeePage } from "./committee.js";
import { committeesPage } from "./committees.js";
import { decisionPage } from "./decision.js";
import { div, link, notice, reason, title } from "./dom.js";
import { epochPage } from "./epochs.js";
import { fleetPage } from "./fleet.js";
import { time } from "./format.js";
import { historyPage } from "./history.js";
import { patch } from "./patch.js";
import { arrive, depart } from "./place.js";
import { proposalPage } from "./proposal.js";

/** A vote makes no event, so a page is read again this often even without one. */
const REFRESH_MS = 4000;
/** However many events come, a page is read no more often than this. */
const REST_MS = 1000;
/** Refusals that are the whole answer about a page, rather than a failure to read it. */
const VERDICTS = ["invalid", "no_such_committee", "no_such_item", "interrupted", "past_retention"];

/** @type {(selector: string) => HTMLElement} */
const part = (selector) => /** @type {HTMLElement} */ (document.querySelector(selector));
const [main, readAt, alarm] = [part("main"), part("#read-at"), part("#alarm")];

/** @type {(ms: number) => Promise<void>} */
const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/**
 * @param {string} path
 * @param {Visit} visit
 * @returns {Page | null}
 */
function pageAt(path, visit) {
  // Names and ids are lower case, and a link that was typed or pasted may not be.
  const parts = path.split("/").map((text) => decodeURIComponent(text).trim().toLowerCase());
  const [section, name, kind, id] = parts.filter(Boolean);
  if (section === "fleet") return fleetPage(visit);
  if (section && section !== "committees") return null;
  if (!name) return committeesPage(visit);
  const committee = new Committee(name, visit.signal);
  if (!kind) return committeePage(committee, visit);
  if (kind === "history") return historyPage(committee, visit);
  if (!id || !/^[0-9a-f]+$/.test(id)) return null;
  if (kind === "decisions") return decisionPage(committee, id, visit);
  if (kind === "proposals") return proposalPage(committee, id);
  return kind === "epochs" && Number(id) > 0 ? epochPage(committee, Number(id)) : null;
}

/** @type {Page} */
const NO_PAGE = {
  name: "No such page",
  read: () => Promise.resolve([title("No such page"), link("#/", "All committees")]),
};

/** One showing of a page, until the reader leaves it. */
class Showing {
  #leaving = new AbortController();
  /** Counts calls of `follow`, of which only the latest goes on. */
  #turn = 0;
  /** @type {number | null} */
  #readMs = null;
  /** @type {(() => void) | null} */
  #onFirstShown;
  /** @type {string} */
  path;

  /** @param {Showing | null} previous */
  constructor(previous) {
    const { path, query } = presentAddress();
    const isAnotherPage = path !== previous?.path;
    this.path = path;
    const reread = () => void this.follow();
    try {
      this.page = pageAt(path, { query, signal: this.#leaving.signal, reread }) ?? NO_PAGE;
    } catch {
      // The address holds a % that escapes nothing.
      this.page = NO_PAGE;
    }
    this.#onFirstShown = () => {
      for (const input of main.querySelectorAll("input")) input.value = input.defaultValue;
      arrive(main, isAnotherPage);
    };
    if (isAnotherPage) main.replaceChildren();
  }

  leave() {
    this.#turn += 1;
    this.#leaving.abort();
  }

  /** Reads the page now, and again whenever it may have changed. A hidden tab asks nothing. */
  async follow() {
    const turn = (this.#turn += 1);
    main.ariaBusy = "true";
    do {
      const startedMs = Date.now();
      const show = await this.page.read().then(
        (content) => this.#showRead.bind(this, content, startedMs),
        (/** @type {unknown} */ error) => this.#showFailure.bind(this, error, startedMs),
      );
      if (turn !== this.#turn) return;
      show();
      main.ariaBusy = null;
      this.#onFirstShown?.();
      this.#onFirstShown = null;
      const due = pause(this.page.refreshMs?.() ?? REFRESH_MS);
      const event = this.page.committee?.nextEvent(REFRESH_MS - REST_MS).catch(() => due) ?? due;
      await Promise.all([pause(REST_MS), Promise.race([due, event])]);
    } while (turn === this.#turn && !document.hidden);
  }

  /**
   * @param {Content} content
   * @param {number} readMs
   */
  #showRead(content, readMs) {
    this.#readMs = readMs;
    patch(main, div("", content));
    readAt.textContent = `Read ${time(readMs)}`;
    alarm.textContent = "";
  }

  /**
   * @param {unknown} error
   * @param {number} triedMs
   */
  #showFailure(error, triedMs) {
    if (failedWith(error, ...VERDICTS)) {
      this.#showRead([title(this.page.name), notice("warn", reason(error))], triedMs);
    } else if (this.#readMs === null || this.page.perishes) {
      patch(main, div("", title(this.page.name), notice("bad", `Not known: ${reason(error)}`)));
      readAt.textContent = alarm.textContent = "";
    } else {
      alarm.textContent = `Out of date: ${reason(error)}. This is how it stood at ${time(this.#readMs)}.`;
    }
  }
}

/** @type {Showing | null} */
let showing = null;

function show() {
  depart();
  showing?.leave();
  showing = new Showing(showing);
  const section = showing.page.name === "Fleet" ? "#/fleet" : "#/";
  for (const entry of document.querySelectorAll("nav a")) {
    entry.ariaCurrent = entry.getAttribute("href") === section ? "page" : null;
  }
  document.title = `${showing.page.name} · Quorate`;
  void showing.follow();
}

addEventListener("hashchange", show);
document.addEventListener("visibilitychange", () => {
  if (!document.hidden) void showing?.follow();
});
show();
