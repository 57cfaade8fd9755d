// Named rules. In an epoch that has any, each decision names one, and only its clauses' members vote.

import { div, meter, muted } from "./dom.js";

/** @type {(clause: Clause) => string} */
const clauseText = ({ need, members, except_opener }) =>
  `${need} of ${members.join(", ")}${except_opener ? " except the opener" : ""}`;

/** @type {(rule: Rule) => string} */
export const condition = ({ clauses }) => clauses.map(clauseText).join("; and ");

/** @type {(config: Config, name: string | undefined) => Rule | undefined} */
export const ruleNamed = ({ rules }, name) => rules?.find((rule) => rule.name === name);

/** @type {(config: Config, member: Member) => boolean} */
export const hasAnyVote = ({ rules }, { name, weight }) =>
  rules?.some(({ clauses }) => clauses.some(({ members }) => members.includes(name))) ?? weight > 0;

/**
 * Whether a member of the captured epoch has a vote on this decision.
 * @type {(config: Config, view: DecisionView, member: Member) => boolean}
 */
export const hasVoteOn = (config, { rule, opener }, { name, weight }) =>
  ruleNamed(config, rule)?.clauses.some(
    ({ members, except_opener }) => members.includes(name) && !(except_opener && name === opener),
  ) ?? weight > 0;

/**
 * How far each clause of a decision's rule is met.
 * @type {(config: Config, view: DecisionView) => Content}
 */
export const clauseMeters = (config, { rule, votes }) =>
  ruleNamed(config, rule)?.clauses.map((clause, at) => {
    const own = votes.filter((it) => it.choice === "approve" && clause.members.includes(it.voter));
    return div(
      "badges",
      meter(`Clause ${at + 1}`, own.length, clause.need),
      muted(clauseText(clause)),
    );
  });
