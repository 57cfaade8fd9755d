// Finds an item by what people have at hand: the start of its id, or its reference.

import { committeeAddress } from "./addresses.js";
import { Failure, failedWith, itemsOf, openProposals } from "./api.js";
import { el, reason } from "./dom.js";
import { number } from "./format.js";
import { latestItems } from "./past.js";

/** @typedef {import("./api.js").Committee} Committee */

const WHOLE_DIGITS = 80;
/** As many as the console and the command line print. */
const SHOWN_DIGITS = 12;
const PAGE = 1000;
const MOST_PAGES = 200;
/** How a private key starts: in PEM, as that block's base64, or as the whole file in base64. */
const PRIVATE_KEY =
  /PRIVATE KEY-----|^(M..CAQ[AE][wE]|MI..AgEAM|b3BlbnNzaC1r|LS0tLS1CRUdJTi)[\w+/]{32}/;

/**
 * The API takes only whole ids, so this reads lists: what is open, what is new, then the rest.
 * A miss is remembered only of the rest, since the item may yet be opened.
 * @param {Committee} committee
 * @param {string} start
 * @returns {Promise<string>} The item's path.
 */
async function search(committee, start) {
  /** @param {Item[]} items */
  const among = (items) => {
    const [found, another] = items.filter((it) => it.id.startsWith(start));
    if (another) return new Failure("several ids start so; give more digits", "invalid");
    return found && `/${"proposal" in found ? "proposals" : "decisions"}/${found.id}`;
  };
  let doubt = "";
  /** @param {string} list */
  async function scan(list) {
    /** @type {string | null} */
    let after = null;
    for (let pages = 0; pages < MOST_PAGES; pages++) {
      /** @type {Items} */
      const page = await committee.get(list, { after, limit: PAGE });
      if (page.gaps.length > 0) doubt ||= " among those that are still kept";
      const found = among(itemsOf(page));
      if (found ?? page.next === null) return found;
      after = page.next;
    }
    doubt = ` among the ${number(MOST_PAGES * PAGE)} that were searched; give the whole id`;
    return undefined;
  }
  const rest = async () =>
    (await scan("/history")) ?? new Failure(`no id starts with ${start}${doubt}`, "no_such_item");
  const found =
    among((await openProposals({ committee: committee.name }, committee.signal)).proposals) ??
    (await scan("/pending")) ??
    among((await latestItems(committee, "/history", null, PAGE)).items) ??
    (await committee.once(`older ${start}`, rest));
  if (found instanceof Failure) throw found;
  return found;
}

/**
 * An id does not say whether it is a decision's or a proposal's, so this finds either.
 * @param {Committee} committee
 * @param {string} id Whole, or its start.
 * @param {string} likely The kind to ask for first.
 * @returns {Promise<Item>}
 */
export async function byId(committee, id, likely = "decisions") {
  if (id.length < SHOWN_DIGITS)
    throw new Failure(`give at least ${SHOWN_DIGITS} digits of the id`, "invalid");
  if (id.length < WHOLE_DIGITS)
    return committee.get(await committee.once(`item ${id}`, () => search(committee, id)));
  try {
    return await committee.get(`/${likely}/${id}`);
  } catch (miss) {
    if (!failedWith(miss, "no_such_item", "unsettled", "interrupted", "past_retention")) throw miss;
    try {
      return await committee.get(`/${likely === "decisions" ? "proposals" : "decisions"}/${id}`);
    } catch (error) {
      // It is known not to exist only if both say so.
      throw failedWith(error, "no_such_item") || failedWith(miss, "interrupted") ? miss : error;
    }
  }
}

/**
 * The latest decision that has this reference.
 * @param {Committee} committee
 * @param {string} reference
 * @returns {Promise<DecisionView>}
 */
export async function byReference(committee, reference) {
  // A browser takes these for steps in the path, however they are escaped.
  if (reference === "." || reference === "..")
    throw new Failure("a browser cannot ask for this reference; use the command line", "invalid");
  try {
    return await committee.get(`/references/${encodeURIComponent(reference)}`);
  } catch (error) {
    if (!failedWith(error, "no_such_item")) throw error;
    throw new Failure("no decision that is still kept has this reference", "no_such_item");
  }
}

/**
 * The item that has `text` as its id, the start of its id, or its reference.
 * @param {Committee} committee
 * @param {string} text
 * @returns {Promise<Item>}
 */
export async function byEither(committee, text) {
  const isHex = /^[0-9a-f]*$/i.test(text);
  if (!isHex || text.length < SHOWN_DIGITS || text.length > WHOLE_DIGITS)
    return byReference(committee, text);
  /** @type {(() => Promise<Item>)[]} */
  const ways = [() => byId(committee, text.toLowerCase()), () => byReference(committee, text)];
  // An opener chooses its reference, which must not stand in for an id as we print it. Other hex is
  // more likely a reference, and that takes one read where the start of an id may take hundreds.
  if (text.length !== SHOWN_DIGITS && text.length !== WHOLE_DIGITS) ways.reverse();
  const misses = [];
  for (const way of ways) {
    try {
      return await way();
    } catch (error) {
      if (!failedWith(error, "no_such_item", "past_retention")) throw error;
      misses.push(reason(error));
    }
  }
  throw new Failure(misses.join("; "), "no_such_item");
}

/** @type {(committee: string, sought?: string) => HTMLElement} */
export function findField(committee, sought = "") {
  const field = el("input", {
    type: "search",
    defaultValue: sought,
    placeholder: "Find by id or reference",
    ariaLabel: "Find a decision or a proposal by its id or reference",
    spellcheck: false,
    onkeydown({ key }) {
      const text = field.value.replace(/^ +| +$/g, "").toWellFormed();
      // The address would keep it in the browser's history, and the read would put it in a proxy's log.
      field.setCustomValidity(
        PRIVATE_KEY.test(text) ? "This is a private key, so it was not sent." : "",
      );
      if (key === "Enter" && text && field.reportValidity())
        location.hash = committeeAddress(committee, "find", text);
    },
  });
  return field;
}
