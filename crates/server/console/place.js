// The reader's place on a page, kept in the browser's history for Back, Forward and Reload.

/** @typedef {{scroll: number, focus: string | null}} Place */

history.scrollRestoration = "manual";

/** Whether the page on show is the one that the address names. */
let arrived = false;

function remember() {
  if (!arrived) return;
  /** @type {Place} */
  const place = { scroll: scrollY, focus: document.activeElement?.getAttribute("href") ?? null };
  history.replaceState(place, "");
}

for (const event of ["click", "scrollend", "beforeunload"]) addEventListener(event, remember);

/** Call this when the address changes. */
export function depart() {
  arrived = false;
}

/**
 * Call this once the page is shown.
 * @param {HTMLElement} main
 * @param {boolean} isAnotherPage False for another part of the same page.
 */
export function arrive(main, isAnotherPage) {
  arrived = true;
  /** @type {unknown} */
  const state = history.state;
  const place = /** @type {Place | null} */ (state);
  if (!place && !isAnotherPage) return;
  const followed = [...main.querySelectorAll("a")].find(
    (link) => link.hasAttribute("href") && link.getAttribute("href") === place?.focus,
  );
  (followed ?? (isAnotherPage ? main.querySelector("h1") : null))?.focus({ preventScroll: true });
  scrollTo(0, place?.scroll ?? 0);
}
