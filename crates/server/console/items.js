// Decisions and proposals. Each is shown against the epoch that judges it, which may not be the live one.

import { badge, div, el, fill, meter, muted, short } from "./dom.js";
import { changes, nameOf } from "./epochs.js";
import { count, number, payload, relative } from "./format.js";

/** @typedef {import("./api.js").Committee} Committee */

/** @type {Record<Outcome, Tone>} */
const OUTCOME_TONES = {
  open: "info",
  approved: "good",
  executed: "good",
  rejected: "bad",
  stale: "warn",
  withdrawn: "plain",
  expired: "plain",
};

/** @type {Record<Cast["choice"], [Tone, string]>} */
const CHOICES = {
  approve: ["good", "✓"],
  reject: ["bad", "✕"],
  withdraw: ["plain", "withdrawn by"],
};

/** @type {(votes: Cast[]) => HTMLElement[]} */
const casts = (votes) =>
  votes.map(({ voter, choice }) => badge(CHOICES[choice][0], `${CHOICES[choice][1]} ${voter}`));

/**
 * @param {Committee} committee
 * @param {DecisionView} view
 * @param {LiveEpoch} live
 */
async function decisionDetails(committee, { id, tally, votes }, live) {
  /** @type {Promise<{open: {body: {payload: string}}}>} */
  const certificate = committee.get(`/decisions/${id}/certificate`);
  const [captured, { open }] = await Promise.all([committee.epoch(tally.epoch), certificate]);
  const { text, note } = payload(open.body.payload);
  const voted = new Set(votes.map(({ voter }) => voter));
  const staying = new Set(live.members.map(({ key }) => key));
  const awaited = captured.config.members
    .filter(({ name, weight }) => tally.outcome === "open" && weight > 0 && !voted.has(name))
    .map(({ name, key }) =>
      badge("plain", name, tally.epoch < live.epoch && !staying.has(key) && " (removed since)"),
    );
  const href = `/v1/committees/${committee.name}/decisions/${id}/certificate`;
  return [
    votes.length > 0 && div("badges", casts(votes)),
    awaited.length > 0 && div("badges", muted("May still vote"), awaited),
    el("pre", {}, text),
    div("row", muted(`Payload: ${note}`), el("a", { href }, "Certificate")),
  ];
}

/**
 * @param {Committee} committee
 * @param {DecisionView} view
 * @param {LiveEpoch} live
 */
export function decision(committee, view, live) {
  const { id, tally, opener, opened_ms, deadline_ms } = view;
  const isOpen = tally.outcome === "open";
  const outlived = isOpen && tally.epoch < live.epoch;
  const summary = el(
    "summary",
    {},
    short(id),
    !isOpen && badge(OUTCOME_TONES[tally.outcome], tally.outcome),
    badge(
      outlived ? "warn" : "plain",
      `${outlived ? "captured " : ""}epoch ${number(tally.epoch)}`,
    ),
    muted(`${opener}, ${relative(opened_ms)}`, isOpen && `; expires ${relative(deadline_ms)}`),
    meter("Approvals", tally.approvals, tally.threshold),
  );
  const body = div("stack");
  const details = el("details", { className: "item" }, summary, body);
  details.addEventListener(
    "toggle",
    () => fill(body, () => decisionDetails(committee, view, live)),
    { once: true },
  );
  return details;
}

/**
 * @param {Committee} committee
 * @param {ProposalView} view
 */
export async function proposal(committee, { id, proposal: { body }, outcome, tally, votes }) {
  const named = body.next.number - 1;
  const parent = (await committee.epoch(named)).config;
  const isOpen = outcome === "open";
  const head = div(
    "row",
    short(id),
    badge(OUTCOME_TONES[outcome], isOpen ? "pending" : outcome),
    muted(
      `${nameOf(body.proposer, parent)}, against epoch ${number(named)}`,
      isOpen && `; expires ${relative(body.terms.deadline_ms)}`,
    ),
  );
  const progress = div(
    "row",
    div(
      "meter",
      muted("Old epoch"),
      meter("Approvals in the old epoch", tally.old_weight, tally.old_needed),
    ),
    div(
      "meter",
      muted("New epoch"),
      meter("Approvals in the new epoch", tally.new_weight, tally.new_needed),
    ),
    tally.consents_missing > 0 &&
      badge("warn", `${count(tally.consents_missing, "consent")} missing`),
  );
  return div(
    "item stack",
    head,
    changes(parent, body.next.config),
    isOpen && [progress, votes.length > 0 && div("badges", casts(votes))],
  );
}
