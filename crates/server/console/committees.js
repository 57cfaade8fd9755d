// The list of committees. The node searches and pages, so the size of the network does not matter.

import { addressWith, committeeAddress, searchAddress } from "./addresses.js";
import { Committees, REFRESH_MS, get, openProposals } from "./api.js";
import {
  attempt,
  badge,
  card,
  code,
  div,
  el,
  empty,
  keyed,
  link,
  muted,
  notKnown,
  notice,
  pager,
  reason,
  step,
  table,
  title,
} from "./dom.js";
import { number, numbered } from "./format.js";
import { HEADING, inboxCard, readInbox } from "./inbox.js";
import { publicKey } from "./keys.js";
import { proposalList } from "./lists.js";
import { quorum, seatOf, votingWeight } from "./members.js";

const PAGE = 25;
const NAMES_SHOWN = 5;
/** The characters of a name, in the order in which names sort. */
const ALPHABET = "-.0123456789@_abcdefghijklmnopqrstuvwxyz";
const LONGEST_NAME = 63;
const START_OF_NAME = /^([a-z0-9][a-z0-9._@-]{0,62})?$/i;
const NOT_SEARCHED =
  "Nothing was searched for: this is neither the start of a name nor one public key. Give an " +
  "Ed25519 or P-256 key as ed25519:HEX or p256:HEX, as an OpenSSH line, or in PEM or base64. " +
  "A passkey is passkey:HEX, and a wallet ethereum:ADDRESS.";

/** @typedef {{key: string | null, prefix: string}} Search */

/**
 * Null if the text cannot be searched for. It may be a private key, so it goes nowhere.
 * @param {string} typed
 * @returns {Search | null}
 */
function searchFor(typed) {
  const text = typed.trim();
  const key = publicKey(text);
  if (key) return { key, prefix: "" };
  return START_OF_NAME.test(text) ? { key: null, prefix: text.toLowerCase() } : null;
}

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

/**
 * @param {Epoch} epoch
 * @param {string | null} key
 */
function row({ committee, number: epoch, config }, key) {
  const names = config.members.slice(0, NAMES_SHOWN).map((member) => member.name);
  const more = config.members.length - names.length;
  const seat = key ? seatOf(config, key) : undefined;
  return [
    [
      link(committeeAddress(committee), committee),
      config.frozen && [" ", badge("warn", "frozen")],
      Boolean(config.safeguards?.rotation_delay_ms) && [" ", badge("plain", "time lock")],
    ],
    number(epoch),
    quorum(config),
    `${config.rotation_threshold} of ${votingWeight(config)}`,
    seat
      ? `${seat.name}, ${seat.isGuardian ? "guardian" : `weight ${seat.weight}${seat.may_open ? "" : ", may not open"}`}`
      : muted(names.join(", "), more > 0 && ` and ${more} more`),
  ];
}

/**
 * @param {Search} search
 * @param {string[]} trail The last name of each earlier page.
 * @param {AbortSignal} signal
 */
async function results({ key, prefix }, trail, signal) {
  /** @type {CommitteeList} */
  const page = await get(
    "committees",
    { key, after: trail.at(-1) ?? nameBefore(prefix), limit: PAGE },
    signal,
  );
  const found = page.epochs.filter((epoch) => epoch.committee.startsWith(prefix));
  const rows = found.map((epoch) => row(epoch, key));
  const next = found.length === page.epochs.length ? page.next : null;
  const isWhole = page.unreachable.length === 0;
  let nothing = "There are no committees that you may read.";
  if (prefix)
    nothing = `No committee's name starts with "${prefix}", among those that you may read.`;
  if (key) nothing = "No live epoch holds this key, in the committees that you may read.";
  if (trail.length > 0) nothing = "There are no more.";
  /** @type {(names: string[]) => string} */
  const pageAfter = (names) => addressWith("after", names.join(",") || null);
  return [
    !isWhole &&
      notKnown(
        `this node cannot read ${numbered("shard", page.unreachable)} now`,
        rows.length > 0 ? "Some committees" : undefined,
      ),
    rows.length > 0 &&
      table(["Committee", "Epoch", "To sign", "To rotate", key ? "Seat" : "Members"], rows),
    rows.length === 0 && isWhole && empty(nothing),
    (trail.length > 0 || next !== null) &&
      pager(
        `Page ${trail.length + 1}`,
        step("Previous", trail.length > 0 && pageAfter(trail.slice(0, -1))),
        step("Next", next && pageAfter([...trail, next])),
      ),
  ];
}

/**
 * @param {Visit} visit
 * @returns {Page}
 */
export function committeesPage({ query, signal, reread }) {
  const typed = query.get("q") ?? "";
  let search = searchFor(typed);
  let trail = query.get("after")?.split(",") ?? [];
  const field = el("input", {
    type: "search",
    defaultValue: typed,
    placeholder: "The start of a name, or a member's public key",
    ariaLabel: "Search committees",
    spellcheck: false,
  });
  addEventListener(
    "input",
    ({ target }) => {
      [search, trail] = [searchFor(/** @type {HTMLInputElement} */ (target).value), []];
      history.replaceState(null, "", searchAddress(search?.key ?? search?.prefix ?? ""));
      reread();
    },
    { signal },
  );

  const committees = new Committees(signal);
  let decisionsRead = 0;
  /**
   * @param {string} key
   * @param {ReturnType<typeof openProposals>} proposals Their one read finds which shards answer.
   */
  async function decisionsCard(key, proposals) {
    try {
      const inbox = await readInbox(key, (await proposals).unreachable, signal);
      decisionsRead = inbox.decisions.length;
      return await inboxCard(committees, key, query, inbox);
    } catch (error) {
      return card(HEADING, null, notKnown(reason(error)));
    }
  }
  /** @param {Search} search */
  async function cards({ key, prefix }) {
    decisionsRead = 0;
    const listing = attempt(() => results({ key, prefix }, trail, signal));
    if (!key) return div("card", await listing);
    const reading = openProposals({ key }, signal);
    const [listed, proposals, decisions] = await Promise.all([
      listing,
      proposalList(
        committees,
        query,
        {
          heading: "Proposals that concern it",
          among: { key },
          none: "None in the committees that you may read.",
        },
        reading,
      ),
      decisionsCard(key, reading),
    ]);
    return [card("Seats", code(key), listed), proposals, keyed("decisions", decisions)];
  }
  return {
    name: "Committees",
    // A millisecond for each decision, so that a tab left open reads at most 1,000 a second.
    refreshMs: () => Math.max(REFRESH_MS, decisionsRead),
    read: async () => [
      title("Committees", field.cloneNode()),
      search ? await cards(search) : notice("warn", NOT_SEARCHED),
    ],
  };
}
