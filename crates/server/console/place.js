// The reader's place on a page, kept in the browser's history for Back, Forward and Reload.

import { part } from "./dom.js";

/**
 * @typedef {object} Place
 * @property {number | null} scroll From the top of `main`, since alarms come and go above it. Null at the very top.
 * @property {string | null} focus
 * @property {string[]} seen
 */

const [header, banner, main] = [part("header"), part("#alarms"), part("main")];
const outdated = part("#outdated");

history.scrollRestoration = "manual";

/** Whether the page on show is the one that the address names. */
let arrived = false;
let address = "";

/** @type {string[]} The ids of the alarms that stand now. */
let alarms = [];
/** @type {string[]} Those that stood when the reader was last at the top of this page. */
let seen = [];

/** An alarm that came while the reader was further down stays on the screen until they go up. */
function pinAlarms() {
  if (!arrived) return;
  if (scrollY <= header.offsetHeight) seen = alarms;
  const isPinned = banner.classList.toggle(
    "pinned",
    alarms.some((id) => !seen.includes(id)),
  );
  // Both stick to the top, and neither may cover the other.
  banner.style.top = `${outdated.offsetHeight}px`;
  const covered = outdated.offsetHeight + (isPinned ? banner.offsetHeight : 0);
  document.documentElement.style.scrollPaddingTop = `${covered}px`;
}

addEventListener("scroll", pinAlarms);
new ResizeObserver(pinAlarms).observe(outdated);

/** @param {string[]} ids */
export function noteAlarms(ids) {
  alarms = ids;
  pinAlarms();
}

/**
 * The list whose button was pressed last, and the rows that it had if that was "Show more".
 * @type {{list: Element, rows: number | null, byKeyboard: boolean} | null}
 */
let paged = null;

addEventListener("click", ({ target, detail }) => {
  const button = target instanceof Element ? target.closest(".pager a[href]") : null;
  const list = button?.closest(".card");
  const isMore = button?.classList.contains("more");
  const rows = isMore && list ? list.querySelectorAll(".item").length : null;
  paged = list ? { list, rows, byKeyboard: detail === 0 } : null;
});

/** Another page of a list is read from its top, and a longer list from its first new row. */
function showPaged() {
  if (!paged) return;
  const { list, rows, byKeyboard } = paged;
  if (rows !== null) {
    const items = [...list.querySelectorAll(".item")];
    (items[rows] ?? items.at(-1))?.querySelector("a")?.focus();
    return;
  }
  if (list.getBoundingClientRect().top < 0) list.scrollIntoView();
  const focus = document.activeElement;
  const isInView =
    list.contains(focus) && Number(focus?.getBoundingClientRect().bottom) <= innerHeight;
  const first = list.querySelector(":is(.item, .entry, tbody) a");
  if (byKeyboard && !isInView && first instanceof HTMLElement) first.focus();
}

function remember() {
  if (!arrived) return;
  /** @type {Place} */
  const place = {
    scroll: scrollY > 0 ? scrollY - main.offsetTop : null,
    focus: document.activeElement?.getAttribute("href") ?? null,
    seen,
  };
  history.replaceState(place, "");
}

for (const event of ["click", "scrollend", "beforeunload"]) addEventListener(event, remember);

// This comes before "hashchange", so a scroll that ends in between is not taken for the new place.
// After a link to the page itself there is no "hashchange", and the browser has dropped the place.
addEventListener("popstate", () => {
  arrived &&= location.href === address;
  remember();
});

/**
 * Call this once the page is shown.
 * @param {boolean} isAnotherPage False for another part of the same page.
 */
export function arrive(isAnotherPage) {
  [arrived, address] = [true, location.href];
  /** @type {unknown} */
  const state = history.state;
  const place = /** @type {Place | null} */ (state);
  if (!place && !isAnotherPage) {
    showPaged();
    paged = null;
    return;
  }
  const followed = [...main.querySelectorAll("a")].find(
    (link) => link.hasAttribute("href") && link.getAttribute("href") === place?.focus,
  );
  (followed ?? (isAnotherPage ? main.querySelector("h1") : null))?.focus({ preventScroll: true });
  scrollTo(0, typeof place?.scroll === "number" ? place.scroll + main.offsetTop : 0);
  seen = place?.seen ?? [];
  pinAlarms();
}
