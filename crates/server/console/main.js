// Shows the page that the address names, keeps it up to date, and says so when it cannot.

import { presentAddress } from "./addresses.js";
import { Banner, alarmsPage } from "./alarms.js";
import { Committees, REFRESH_MS, failedWith, pause } from "./api.js";
import { committeePage } from "./committee.js";
import { committeesPage } from "./committees.js";
import { div, link, notice, part, reason, title } from "./dom.js";
import { epochPage } from "./epochs.js";
import { fleetPage } from "./fleet.js";
import { time } from "./format.js";
import { itemPage } from "./found.js";
import { historyPage } from "./history.js";
import { byEither, byId, byReference } from "./lookup.js";
import { patch } from "./patch.js";
import { arrive } from "./place.js";

/** However many events come, a page is read no more often than this. */
const REST_MS = 1000;
/** Refusals that are the whole answer about a page, rather than a failure to read it. */
const VERDICTS = ["invalid", "no_such_committee", "no_such_item", "interrupted", "past_retention"];

const [main, readAt, outdated] = [part("main"), part("#read-at"), part("#outdated")];
const banner = new Banner(part("#alarms"));

/**
 * @param {string} path
 * @param {Visit} visit
 * @returns {Page | null}
 */
function pageAt(path, visit) {
  const parts = path.split("/").filter(Boolean).map(decodeURIComponent);
  // Names and ids are lower case, and a link that was typed or pasted may not be.
  const [section, name, kind, id] = parts.map((text) => text.trim().toLowerCase());
  if (section === "fleet") return fleetPage(visit);
  if (section === "alarms") return alarmsPage(visit);
  if (section && section !== "committees") return null;
  if (!name) return committeesPage(visit);
  const committees = new Committees(visit.signal);
  const committee = committees.named(name);
  if (!kind) return committeePage(committees, name, visit);
  if (kind === "history") return historyPage(committee, visit);
  const text = parts[3];
  if (kind === "references" && text)
    return itemPage(committee, "decision", text, () => byReference(committee, text), visit);
  if (kind === "find" && text)
    return itemPage(committee, "find", text, () => byEither(committee, text), visit);
  if (!id || !/^[0-9a-f]+$/.test(id)) return null;
  if (kind === "decisions" || kind === "proposals")
    return itemPage(committee, kind.slice(0, -1), id, () => byId(committee, id, kind), visit);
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
  /** @type {number | null} */
  #wholeMs = null;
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
      arrive(isAnotherPage);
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
        (content) => this.#showRead.bind(this, content, this.page.asOfMs?.() ?? startedMs),
        (/** @type {unknown} */ error) => this.#showFailure.bind(this, error, startedMs),
      );
      if (turn !== this.#turn) return;
      show();
      linkToApproving();
      main.ariaBusy = null;
      this.#onFirstShown?.();
      this.#onFirstShown = null;
      const due = pause(this.page.refreshMs?.() ?? REFRESH_MS);
      const event = this.#nextEvent()?.catch(() => due) ?? due;
      await Promise.all([pause(REST_MS), Promise.race([due, event])]);
    } while (turn === this.#turn && !document.hidden);
  }

  #nextEvent() {
    const { committee } = this.page;
    return committee?.nextEvent(REFRESH_MS - REST_MS).then(({ alarms }) => {
      if (alarms.length > 0) void banner.follow(committee.name);
    });
  }

  /**
   * @param {Content} content
   * @param {number} readMs
   */
  #showRead(content, readMs) {
    this.#readMs = readMs;
    patch(main, div("", content));
    if (!main.querySelector(".unread")) this.#wholeMs = readMs;
    const label = this.#wholeMs === readMs ? "Read" : "Last read in full";
    readAt.textContent = this.#wholeMs ? `${label} ${time(this.#wholeMs)}` : "Not read in full";
    outdated.textContent = "";
  }

  /**
   * @param {unknown} error
   * @param {number} triedMs
   */
  #showFailure(error, triedMs) {
    const heading = this.page.heading?.() ?? title(this.page.name);
    if (failedWith(error, ...VERDICTS)) {
      this.#showRead([heading, notice("warn", reason(error))], triedMs);
    } else if (this.#readMs === null || this.page.perishes) {
      patch(main, div("", heading, notice("bad", `Not known: ${reason(error)}`)));
      readAt.textContent = outdated.textContent = "";
    } else {
      outdated.textContent = `Out of date: ${reason(error)}. This is how it stood at ${time(this.#readMs)}.`;
    }
  }
}

/** Only the reader says where that page is, since whoever serves it chooses what is signed. */
const approving = /** @type {HTMLInputElement} */ (part("footer input"));
approving.value = localStorage.getItem("approving") ?? "";
approving.addEventListener("input", () => {
  localStorage.setItem("approving", approving.value);
  linkToApproving();
});

function linkToApproving() {
  const origin = /^https?:\/\/[^/?#]+/i.exec(approving.value)?.[0];
  const href = `${origin ?? ""}/#${showing?.page.foundPath?.() ?? presentAddress().path}`;
  Object.assign(part("footer a"), { hidden: !origin, href });
}

/** @type {Showing | null} */
let showing = null;

function show() {
  showing?.leave();
  showing = new Showing(showing);
  const section = /^\/(fleet|alarms)\b/i.exec(showing.path)?.[1]?.toLowerCase() ?? "";
  for (const entry of document.querySelectorAll("nav a")) {
    entry.ariaCurrent = entry.getAttribute("href") === `#/${section}` ? "page" : null;
  }
  document.title = `${showing.page.name} · Quorate`;
  linkToApproving();
  follow();
}

function follow() {
  void banner.follow(showing?.page.committee?.name);
  void showing?.follow();
}

addEventListener("hashchange", show);
document.addEventListener("visibilitychange", () => {
  if (!document.hidden) follow();
});
show();
