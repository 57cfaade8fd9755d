// What decisions and proposals have in common on a page.

import { committeeAddress } from "./addresses.js";
import { badge, link, notice, short, title } from "./dom.js";
import { unknownBadge } from "./unknown.js";

/** @type {Record<Outcome, Tone>} */
const TONES = {
  open: "info",
  approved: "good",
  executed: "good",
  rejected: "bad",
  vetoed: "bad",
  barred: "bad",
  stale: "warn",
  interrupted: "warn",
  withdrawn: "plain",
  expired: "plain",
};

/** @type {(outcome: Outcome, whileOpen: string) => HTMLElement} */
export const outcomeBadge = (outcome, whileOpen) =>
  Object.hasOwn(TONES, outcome)
    ? badge(TONES[outcome], outcome === "open" ? whileOpen : outcome)
    : unknownBadge(`outcome ${JSON.stringify(outcome)}`);

/**
 * @param {string} committee
 * @param {"Decision" | "Proposal"} kind
 * @param {string} id
 * @param {boolean} isAway The page is not the committee's own, so the link names it.
 */
export const itemLink = (committee, kind, id, isAway) =>
  link(
    committeeAddress(committee, `${kind.toLowerCase()}s`, id),
    isAway ? `${committee}: ${kind.toLowerCase()} ` : `${kind} `,
    short(id),
  );

/** @type {(outcome: Outcome, advice?: string) => Content} */
export const interruption = (outcome, advice = "") =>
  outcome === "interrupted" &&
  notice(
    "warn",
    "Most of its shard restarted while this was open. How it ended is not known, and votes may " +
      "be missing here. It takes no more votes." +
      advice,
  );

/** @type {(vote: Cast) => boolean} */
const isVerdict = ({ choice }) => choice !== "veto" && choice !== "withdraw";

/**
 * Those of `signers` whose key made that choice, or with null, gave no verdict.
 * @template {Signer} T
 * @param {T[]} signers
 * @param {Cast[]} votes
 * @param {Choice | null} choice
 */
export function whoChose(signers, votes, choice) {
  const matches = (/** @type {Cast} */ vote) => (choice ? vote.choice === choice : isVerdict(vote));
  const keys = new Set(votes.filter(matches).map(({ key }) => key));
  return signers.filter(({ key }) => keys.has(key) === (choice !== null));
}

/**
 * A signer's vote, for a table.
 * @param {Signer} signer
 * @param {Cast[]} votes
 * @param {Content} otherwise
 */
export function voteCell({ key }, votes, otherwise) {
  const vote = votes.find((it) => it.key === key && isVerdict(it));
  if (!vote) return otherwise;
  if (vote.choice === "approve") return badge("good", "✓ approved");
  if (vote.choice === "reject") return badge("bad", "✕ rejected");
  return unknownBadge(JSON.stringify(vote.choice));
}

/** @type {(committee: string, what: string) => Content} */
export const within = (committee, what) => [
  link(committeeAddress(committee), committee),
  ` / ${what} `,
];

/**
 * The heading of a page within a committee.
 * @type {(committee: string, what: string, ...flags: Content[]) => HTMLElement}
 */
export const titleWithin = (committee, what, ...flags) => title([within(committee, what), flags]);
