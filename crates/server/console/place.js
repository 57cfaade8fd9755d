// The reader's place on a page, kept in the browser's history for Back, Forward and Reload.

/**
 * @typedef {object} Place
 * @property {number} scroll From the top of `main`, since alarms come and go above it.
 * @property {string | null} focus
 */

const main = /** @type {HTMLElement} */ (document.querySelector("main"));

history.scrollRestoration = "manual";

/** Whether the page on show is the one that the address names. */
let arrived = false;

/**
 * The list whose button was pressed last, and the rows that it had if that was "Show more".
 * @type {{list: Element, rows: number | null} | null}
 */
let paged = null;

addEventListener("click", ({ target }) => {
  const button = target instanceof Element ? target.closest(".pager a[href]") : null;
  const list = button?.closest(".card");
  const isMore = button?.classList.contains("more");
  paged = list ? { list, rows: isMore ? list.querySelectorAll(".item").length : null } : null;
});

/** Another page of a list is read from its top, and a longer list from its first new row. */
function showPaged() {
  if (!paged) return;
  const { list, rows } = paged;
  if (rows !== null) {
    const items = [...list.querySelectorAll(".item")];
    (items[rows] ?? items.at(-1))?.querySelector("a")?.focus();
  } else if (list.getBoundingClientRect().top < 0) list.scrollIntoView();
}

function remember() {
  if (!arrived) return;
  /** @type {Place} */
  const place = {
    scroll: scrollY - main.offsetTop,
    focus: document.activeElement?.getAttribute("href") ?? null,
  };
  history.replaceState(place, "");
}

for (const event of ["click", "scrollend", "beforeunload"]) addEventListener(event, remember);

// This comes before "hashchange", so a scroll that ends in between is not taken for the new place.
addEventListener("popstate", () => (arrived = false));

/**
 * Call this once the page is shown.
 * @param {boolean} isAnotherPage False for another part of the same page.
 */
export function arrive(isAnotherPage) {
  arrived = true;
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
  scrollTo(0, place ? place.scroll + main.offsetTop : 0);
}
