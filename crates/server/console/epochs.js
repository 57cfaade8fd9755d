// What one epoch changed, and the chain of them as a timeline.

import { epochOf } from "./api.js";
import { badge, button, card, div, el, fill, muted } from "./dom.js";
import { count, duration, number } from "./format.js";

const PAGE = 8;
const NAMES_SHOWN = 12;

/** @type {(config: Config) => number} */
export const votingWeight = (config) => config.members.reduce((sum, { weight }) => sum + weight, 0);

/**
 * The name that the first of `configs` to hold `key` gives it.
 * @param {string} key
 * @param {Config[]} configs
 */
export function nameOf(key, ...configs) {
  return configs.flatMap((config) => config.members).find((it) => it.key === key)?.name ?? key;
}

/**
 * Members are matched by key, and failing that by name, which is a replaced key.
 * @param {Config} before
 * @param {Config} after
 */
export function changes(before, after) {
  const byKey = new Map(before.members.map((member) => [member.key, member]));
  const keys = new Set(after.members.map((member) => member.key));
  const left = new Map(
    before.members.filter(({ key }) => !keys.has(key)).map((it) => [it.name, it]),
  );
  /** @type {HTMLElement[]} */
  const found = [];
  /** @type {(what: string, from: string | number, to: string | number) => void} */
  const compare = (what, from, to) => {
    if (from !== to) found.push(badge("info", `${what} ${from} → ${to}`));
  };
  for (const { name, key, weight, may_open } of after.members) {
    const old = byKey.get(key) ?? left.get(name);
    if (!old) {
      found.push(
        badge(
          "good",
          `+ ${name}`,
          weight !== 1 && `, weight ${weight}`,
          !may_open && ", may not open",
        ),
      );
      continue;
    }
    if (old.key !== key && left.delete(name)) found.push(badge("warn", `${name}: new key`));
    compare("renamed", old.name, name);
    compare(`${name}: weight`, old.weight, weight);
    if (old.may_open !== may_open)
      found.push(badge("info", `${name}: may${may_open ? "" : " not"} open`));
  }
  found.push(...[...left.keys()].map((name) => badge("bad", `− ${name}`)));
  compare("to sign", before.threshold, after.threshold);
  compare("to rotate", before.rotation_threshold, after.rotation_threshold);
  if (before.max_life_ms !== after.max_life_ms) {
    found.push(
      badge(
        "info",
        `longest life ${duration(before.max_life_ms)} → ${duration(after.max_life_ms)}`,
      ),
    );
  }
  if (before.frozen !== after.frozen)
    found.push(badge("warn", after.frozen ? "frozen" : "unfrozen"));
  return div("badges", found.length > 0 ? found : badge("plain", "same members and rules"));
}

/** @param {string[]} names */
function list(names) {
  const more = names.length - NAMES_SHOWN;
  return names.slice(0, NAMES_SHOWN).join(", ") + (more > 0 ? ` and ${more} more` : "");
}

/**
 * @param {Link} link
 * @param {Link | undefined} parent
 * @param {number} live
 */
function entry(link, parent, live) {
  const { number: epoch, config } = epochOf(link);
  /** @type {Content} */
  let story = muted(`Founded by ${list(config.members.map(({ name }) => name))}`);
  if ("rotation" in link && parent) {
    const before = epochOf(parent).config;
    const proposer = nameOf(link.rotation.proposal.body.proposer, before);
    const signers = link.rotation.approvals.map(({ key }) => nameOf(key, before, config));
    story = [changes(before, config), muted(`Proposed by ${proposer}; signed by ${list(signers)}`)];
  }
  const rule = `${config.threshold} of ${votingWeight(config)}, ${count(config.members.length, "member")}`;
  const head = [
    el("strong", {}, `Epoch ${number(epoch)}`),
    epoch === live && badge("good", "live"),
  ];
  return el(
    "li",
    { className: epoch === live ? "live" : "" },
    div("row", head, muted(rule)),
    story,
  );
}

/**
 * Newest first. It never goes past `live`, so it agrees with the rest of its page.
 * @param {import("./api.js").Committee} committee
 * @param {number} live
 */
export function timeline(committee, live) {
  const body = div("");
  /** @param {number} wanted The newest epoch to show. */
  function turnTo(wanted) {
    const newest = Math.max(1, Math.min(wanted, live));
    const oldest = Math.max(1, newest - PAGE + 1);
    fill(body, async () => {
      const links = await committee.links(Math.max(1, oldest - 1), newest);
      const entries = links
        .map((link, at) => entry(link, links[at - 1], live))
        .slice(oldest > 1 ? 1 : 0);
      const newer = button("Newer", () => {
        turnTo(newest + PAGE);
      });
      const older = button("Older", () => {
        turnTo(oldest - 1);
      });
      [newer.disabled, older.disabled] = [newest === live, oldest === 1];
      const range = muted(`${number(oldest)} to ${number(newest)} of ${number(live)}`);
      return [
        el("ol", { className: "timeline" }, entries.reverse()),
        live > PAGE && div("pager", range, newer, older),
      ];
    });
  }
  const jump = el("input", {
    type: "number",
    min: "1",
    max: String(live),
    placeholder: "Go to epoch",
    ariaLabel: "Go to epoch",
    onchange() {
      turnTo(Math.trunc(jump.valueAsNumber) || live);
    },
  });
  turnTo(live);
  return card("Epoch chain", live > PAGE && jump, body);
}
