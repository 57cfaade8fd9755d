// One epoch in full, and the chain of them as a timeline.

import { addressWith, committeeAddress } from "./addresses.js";
import { epochOf, get } from "./api.js";
import { changes } from "./changes.js";
import {
  badge,
  card,
  div,
  el,
  keyed,
  link,
  muted,
  notice,
  pager,
  step,
  table,
  tile,
} from "./dom.js";
import { count, duration, number, time } from "./format.js";
import { titleWithin } from "./items.js";
import {
  memberTable,
  membersSince,
  nameCell,
  parties,
  partyWith,
  quorum,
  revokedCard,
  roll,
  seats,
  votingWeight,
  who,
  wholeKey,
} from "./members.js";
import { condition } from "./rules.js";
import { unknownFields, unknownRules } from "./unknown.js";

/** @typedef {import("./api.js").Committee} Committee */

const PAGE = 8;

/**
 * How many keys, the heaviest first, can be lost with the committee still able to rotate.
 * @param {Config} config
 */
function spareKeys(config) {
  let weight = votingWeight(config);
  const heaviest = config.members.map((member) => member.weight).sort((a, b) => b - a);
  return heaviest.findIndex((lost) => (weight -= lost) < config.rotation_threshold);
}

/**
 * @param {Committee} committee
 * @param {Config} config
 */
export async function ruleTiles(committee, config) {
  /** @type {Network} */
  const { limits } = await committee.once("network", () => get("network", {}, committee.signal));
  const life = duration(Math.min(config.max_life_ms, limits.max_life_ms));
  const total = votingWeight(config);
  const unknown = unknownRules(config);
  return [
    tile(
      "To sign",
      quorum(config),
      config.frozen
        ? "Frozen: opens no decisions"
        : `Decisions live up to ${life}${limits.max_life_ms < config.max_life_ms ? ", the network's limit" : ""}`,
    ),
    config.rules?.map((rule) => tile("Rule", rule.name, condition(rule))),
    tile(
      "To rotate",
      `${config.rotation_threshold} of ${total}`,
      `Survives ${count(spareKeys(config), "lost key")}`,
    ),
    config.stop_threshold !== undefined &&
      tile("To freeze", `${config.stop_threshold} of ${total}`, "Reports of a stolen key"),
    config.policy !== undefined &&
      tile("Policy", config.policy.slice(0, 12), "The hash of what the gate may pay"),
    config.stoppers !== undefined &&
      tile("Stoppers", config.stoppers.join(", "), "Each can stop any open decision"),
    safeguardTiles(config.safeguards, total),
    unknown.length > 0 && div("tile", muted("Other rules"), unknownFields(unknown)),
  ];
}

/**
 * @param {Safeguards | undefined} safeguards
 * @param {number} total The members' voting weight.
 */
function safeguardTiles(safeguards, total) {
  if (!safeguards) return null;
  const { rotation_delay_ms, veto_threshold, recovery } = safeguards;
  const veto = `${veto_threshold} of ${total} can veto`;
  return [
    rotation_delay_ms > 0 && tile("Time lock", duration(rotation_delay_ms), veto),
    recovery &&
      tile(
        "To recover",
        `${recovery.threshold} of ${recovery.guardians.length}`,
        `Guardians, after ${duration(recovery.delay_ms)}; ${veto}`,
      ),
  ];
}

/**
 * Who made an epoch, and what it changed.
 * @param {Link} made
 * @param {Link | undefined} parent
 * @returns {{story: Content, signers: Signer[]}}
 */
function makingOf(made, parent) {
  const { config } = epochOf(made);
  if ("genesis" in made || !parent) {
    const keys = new Set("genesis" in made ? made.genesis.founders.map(({ key }) => key) : []);
    const signers = seats(config).filter(({ key }) => keys.has(key));
    // The fleet committee's first epoch comes from the network's charter.
    const at = "genesis" in made && made.genesis.activated_ms;
    const story =
      signers.length === 0 ? "Set when the network was founded" : at && `Founded ${time(at)}`;
    return { story: story ? muted(story) : false, signers };
  }
  const before = epochOf(parent).config;
  if ("stop" in made) {
    const { reports, activated_ms } = made.stop;
    const when = activated_ms ? `; activated ${time(activated_ms)}` : "";
    return {
      story: [changes(before, config), muted(`Frozen by reports of a stolen key${when}`)],
      signers: seats(before).filter(({ key }) => reports.some((it) => it.key === key)),
    };
  }
  const { proposal, approvals, wait, activated_ms } = made.rotation;
  const everyone = parties(before, config);
  const author = partyWith(everyone, proposal.body.proposer);
  const keys = new Set(approvals.map(({ key }) => key));
  // Version 0.1.0 recorded only the latest time at which the proposal could be accepted.
  const when = activated_ms
    ? `; activated ${time(activated_ms)}`
    : `, no later than ${time(proposal.body.terms.submit_by_ms)}`;
  const vetoers = everyone.filter(({ key }) => wait?.vetoes.some((veto) => veto.key === key));
  const waited =
    wait &&
    muted(
      `It waited from ${time(wait.approved_ms)}`,
      vetoers.map((it, at) => [at ? ", " : "; vetoed in vain by ", who(it)]),
    );
  const kind = author.old?.isGuardian ? "A recovery, proposed by " : "Proposed by ";
  return {
    story: [changes(before, config), muted(kind, who(author), when), waited],
    signers: everyone.filter(({ key }) => keys.has(key)),
  };
}

/**
 * @param {Committee} committee
 * @param {number} number
 */
export async function madeEpoch(committee, number) {
  const [made, parent] = (await committee.links(Math.max(1, number - 1), number)).toReversed();
  const link = /** @type {Link} */ (made);
  return { epoch: epochOf(link), ...makingOf(link, parent) };
}

/**
 * @param {Link} made
 * @param {Link | undefined} parent
 * @param {number} live
 */
function entry(made, parent, live) {
  const { committee, number: epoch, config } = epochOf(made);
  const address = committeeAddress(committee, "epochs", epoch);
  const { story, signers } = makingOf(made, parent);
  const head = div(
    "row",
    link(address, el("strong", {}, `Epoch ${number(epoch)}`)),
    epoch === live && badge("good", "live"),
    muted(`${quorum(config)}, ${count(config.members.length, "member")}`),
  );
  const signed = roll(epoch === 1 ? "Founded by" : "Signed by", "plain", signers, address);
  return keyed(
    `${epoch}`,
    el("li", { className: `entry ${epoch === live ? "live" : ""}` }, head, story, signed),
  );
}

/**
 * Newest first. It never goes past `live`, so it agrees with the rest of its page.
 * @param {Committee} committee
 * @param {number} live
 * @param {number} wanted The newest epoch to show.
 */
export async function timeline(committee, live, wanted) {
  const newest = Math.min(wanted, live);
  const oldest = Math.max(1, newest - PAGE + 1);
  const links = await committee.links(Math.max(1, oldest - 1), newest);
  const entries = links.map((it, at) => entry(it, links[at - 1], live)).slice(oldest > 1 ? 1 : 0);
  return [
    el("ol", { className: "timeline" }, entries.reverse()),
    (oldest > 1 || newest < live) &&
      pager(
        `${number(oldest)} to ${number(newest)} of ${number(live)}`,
        step(
          "Newer",
          newest < live && addressWith("epoch", newest + PAGE < live ? newest + PAGE : null),
        ),
        step("Older", oldest > 1 && addressWith("epoch", oldest - 1)),
      ),
  ];
}

/**
 * A field that leads to any epoch of a long chain.
 * @param {LiveEpoch} live
 */
export function epochField(live) {
  const field = el("input", {
    type: "number",
    min: "1",
    max: String(live.epoch),
    placeholder: "Go to epoch",
    ariaLabel: "Go to epoch",
    onchange() {
      if (field.value && field.reportValidity())
        location.hash = committeeAddress(live.committee, "epochs", field.valueAsNumber);
    },
  });
  return live.epoch > PAGE && field;
}

/**
 * @param {Committee} committee
 * @param {number} wanted
 * @returns {Page}
 */
export function epochPage(committee, wanted) {
  const { name } = committee;
  async function read() {
    const live = await committee.live();
    const what = `epoch ${number(wanted)}`;
    if (wanted > live.epoch)
      return [titleWithin(name, what), notice("warn", `The chain ends at epoch ${live.epoch}.`)];
    const { epoch, story, signers } = await madeEpoch(committee, wanted);
    const rows = signers.map((signer) => [nameCell(signer), wholeKey(signer.key)]);
    const isLive = wanted === live.epoch;
    return [
      titleWithin(name, what, isLive ? badge("good", "live") : badge("plain", "past")),
      div("tiles", await ruleTiles(committee, epoch.config)),
      story !== false && card("How it was made", null, div("item stack", story)),
      card("Members", null, memberTable(membersSince(epoch, live))),
      revokedCard("Revoked keys", epoch.config),
      rows.length > 0 && card("Signed by", null, table(["Name", "Key"], rows)),
      pager(
        `Epoch ${number(wanted)} of ${number(live.epoch)}`,
        step("Newer", !isLive && committeeAddress(name, "epochs", wanted + 1)),
        step("Older", wanted > 1 && committeeAddress(name, "epochs", wanted - 1)),
      ),
    ];
  }
  return { name: `${name}: epoch ${wanted}`, committee, read };
}
