// Shows the page that the address names.

import { committeePage } from "./committee.js";
import { committeesPage } from "./committees.js";
import { fill } from "./dom.js";
import { fleetPage } from "./fleet.js";

const main = /** @type {HTMLElement} */ (document.querySelector("main"));
let leaving = new AbortController();

function show() {
  leaving.abort();
  leaving = new AbortController();
  const [path = "", query] = location.hash.split("?");
  const [, page, name] = path.split("/");
  const visit = { query: new URLSearchParams(query), signal: leaving.signal };
  for (const link of document.querySelectorAll("nav a")) {
    const current = link.getAttribute("data-page") === (page === "fleet" ? page : "committees");
    link.ariaCurrent = current ? "page" : null;
  }
  document.title = `${name ?? (page === "fleet" ? "Fleet" : "Committees")} · Quorate`;
  fill(main, async () => {
    if (page === "fleet") return fleetPage(visit);
    return name ? committeePage(decodeURIComponent(name), visit, show) : committeesPage(visit);
  });
}

addEventListener("hashchange", show);
show();
