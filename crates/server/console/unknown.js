// What a later release may send. It is shown as it came, since leaving it out would say "no change".

import { badge, div } from "./dom.js";
import { visible } from "./payload.js";

/** @typedef {[path: string, json: string]} Field */

const CONFIG =
  "members threshold rotation_threshold max_life_ms frozen safeguards revoked stop_threshold reported pardon rules policy stoppers";
/** An epoch's place in its chain. A live epoch has these beside its rules. */
const PLACE = "network committee genesis number epoch parent hash generation generation_id config";
const TERMS = "generation generation_id nonce submit_by_ms deadline_ms";

/**
 * @param {string} path
 * @param {object | null | undefined} value
 * @param {string} known Names, with spaces between.
 * @returns {Field[]}
 */
const beyond = (path, value, known) =>
  Object.entries(value ?? {})
    .filter(([name]) => !known.split(" ").includes(name))
    .map(([name, it]) => [path + name, JSON.stringify(it)]);

/** @param {Config} config */
export function unknownRules(config) {
  const { members, safeguards } = config;
  const recovery = safeguards?.recovery;
  return [
    ...beyond("", config, `${CONFIG} ${PLACE}`),
    ...members.flatMap((it) => beyond(`${it.name}: `, it, "name key weight may_open")),
    ...(config.rules ?? []).flatMap((rule) => [
      ...beyond(`rule ${rule.name}: `, rule, "name clauses"),
      ...rule.clauses.flatMap((it, at) =>
        beyond(`rule ${rule.name}, clause ${at + 1}: `, it, "need members except_opener"),
      ),
    ]),
    ...beyond("reported.", config.reported, "key by"),
    ...beyond("pardon.", config.pardon, "epoch keys nonce"),
    ...beyond("safeguards.", safeguards, "rotation_delay_ms veto_threshold recovery"),
    ...beyond("recovery.", recovery, "guardians threshold delay_ms"),
    ...(recovery?.guardians ?? []).flatMap((it) => beyond(`${it.name}: `, it, "name key")),
  ];
}

/** @type {(open: Open) => Field[]} */
export const unknownInOpen = (open) => [
  ...beyond("", open, "committee genesis opener terms payload reference rule"),
  ...beyond("terms.", open.terms, TERMS),
];

/**
 * Apart from the rules of its epoch.
 * @type {(view: ProposalView) => Field[]}
 */
export const unknownInProposal = ({ proposal: { body }, lock }) => [
  ...beyond("", body, "next proposer terms"),
  ...beyond("next.", body.next, PLACE),
  ...beyond("terms.", body.terms, TERMS),
  ...beyond("lock.", lock, "recovery delay_ms approved_ms veto_weight veto_needed"),
];

/** @type {(text: string) => HTMLElement} */
export const unknownBadge = (text) => badge("warn", visible(text), " (unknown to this console)");

/** @type {(found: Field[]) => Content} */
export const unknownFields = (found) =>
  found.length > 0 &&
  div(
    "badges",
    found.map(([path, json]) => unknownBadge(`${path} = ${json}`)),
  );

/** @type {(votes: Cast[]) => Content} */
export const unknownVotes = (votes) =>
  unknownFields(
    votes
      .filter(({ choice }) => !["approve", "reject", "withdraw", "veto"].includes(choice))
      .map(({ voter, choice }) => [`${voter}: vote`, JSON.stringify(choice)]),
  );
