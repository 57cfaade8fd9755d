// The list of committees. The node searches and pages, so the size of the network does not matter.

import { get } from "./api.js";
import { badge, button, div, el, empty, fill, muted, notice, table } from "./dom.js";
import { votingWeight } from "./epochs.js";
import { number } from "./format.js";

const PAGE = 25;
const NAMES_SHOWN = 5;
/** The characters of a name, in the order in which names sort. */
const ALPHABET = "-.0123456789@_abcdefghijklmnopqrstuvwxyz";
const LONGEST_NAME = 63;

/**
 * The last possible name before `prefix`, since a list starts after a name.
 * @param {string} prefix
 */
function nameBefore(prefix) {
  const stem = prefix.slice(0, -1);
  const alphabet = stem ? ALPHABET : ALPHABET.replace(/[-.@_]/g, "");
  const previous = alphabet[alphabet.indexOf(prefix.slice(-1)) - 1];
  return previous ? (stem + previous).padEnd(LONGEST_NAME, "z") : stem || null;
}

/** @param {Epoch} epoch */
function row({ committee, number: epoch, config }) {
  const names = config.members.slice(0, NAMES_SHOWN).map((member) => member.name);
  const more = config.members.length - names.length;
  return [
    [
      el("a", { href: `#/committees/${committee}` }, committee),
      config.frozen && badge("warn", "frozen"),
    ],
    number(epoch),
    `${config.threshold} of ${votingWeight(config)}`,
    `${config.rotation_threshold} of ${votingWeight(config)}`,
    muted(names.join(", "), more > 0 && ` and ${more} more`),
  ];
}

/** @param {Visit} visit */
export function committeesPage({ query, signal }) {
  const results = div("card");
  const search = el("input", {
    type: "search",
    value: query.get("q") ?? "",
    placeholder: "The start of a name, or a member's public key",
    ariaLabel: "Search committees",
    spellcheck: false,
    oninput() {
      history.replaceState(null, "", `#/?${new URLSearchParams({ q: search.value }).toString()}`);
      turnTo([]);
    },
  });

  /** @param {string[]} trail The last name of each earlier page. */
  function turnTo(trail) {
    const text = search.value.trim().toLowerCase();
    const [key, prefix] = text.includes(":") ? [text, ""] : [null, text];
    fill(results, async () => {
      const nothing = empty(text ? "No committee matches." : "There are no committees.");
      if (!/^([a-z0-9][a-z0-9._@-]{0,62})?$/.test(prefix)) return nothing;
      /** @type {Committees} */
      const page = await get(
        "committees",
        { key, after: trail.at(-1) ?? nameBefore(prefix), limit: PAGE },
        signal,
      );
      const found = page.epochs.filter((epoch) => epoch.committee.startsWith(prefix));
      const next = found.length === page.epochs.length ? page.next : null;
      const back = button("Previous", () => {
        turnTo(trail.slice(0, -1));
      });
      const on = button("Next", () => {
        turnTo([...trail, next ?? ""]);
      });
      [back.disabled, on.disabled] = [trail.length === 0, next === null];
      const headings = ["Committee", "Epoch", "To sign", "To rotate", "Members"];
      return [
        page.unreachable.length > 0 &&
          notice("warn", `Committees of shards ${page.unreachable.join(", ")} may be missing.`),
        found.length > 0 ? table(headings, found.map(row)) : nothing,
        div("pager", muted(`Page ${trail.length + 1}`), back, on),
      ];
    });
  }

  turnTo([]);
  return [div("title", el("h1", {}, "Committees"), search), results];
}
