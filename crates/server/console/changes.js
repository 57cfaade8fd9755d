// What one epoch changes. Every key that comes or goes is given whole: a name proves nothing.

import { badge, code, div, muted } from "./dom.js";
import { duration } from "./format.js";
import { seatOf, seats, weightOf, wholeKey, whoseKey } from "./members.js";
import { condition, ruleNamed } from "./rules.js";
import { unknownBadge, unknownRules } from "./unknown.js";

/** @type {(tone: Tone, what: string, ...keys: Content[]) => HTMLElement} */
const change = (tone, what, ...keys) => div("change", badge(tone, what), keys);

/** @type {(what: string, from: string | number, to: string | number) => Content} */
const compare = (what, from, to) => from !== to && change("info", `${what} ${from} → ${to}`);

/**
 * @param {Member} member
 * @param {Member | undefined} old Its seat before: that of the same key, or of the key it replaces.
 */
function memberChanges(member, old) {
  const { name, key, weight, may_open, isGuardian } = member;
  if (!old) {
    if (isGuardian) return change("good", `+ ${name}, guardian`, wholeKey(key));
    const terms = (weight === 1 ? "" : `, weight ${weight}`) + (may_open ? "" : ", may not open");
    return change("good", `+ ${name}${terms}`, wholeKey(key));
  }
  return [
    old.key !== key &&
      change(
        "warn",
        `${name}: new key`,
        div("swap", muted("from"), wholeKey(old.key), muted("to"), wholeKey(key)),
      ),
    old.name !== name && change("info", `renamed ${old.name} → ${name}`, wholeKey(key)),
    compare(`${name}: weight`, weightOf(old), weightOf(member)),
    old.may_open !== may_open && change("info", `${name}: may${may_open ? "" : " not"} open`),
  ];
}

/** @type {(from: number, to: number) => Content} */
const lifeChange = (from, to) =>
  Number.isSafeInteger(from) || Number.isSafeInteger(to)
    ? compare("longest life", duration(from), duration(to))
    : change("plain", "longest life: too long to compare");

/** @type {(before?: Safeguards, after?: Safeguards) => Content} */
function safeguardChanges(before, after) {
  /** @type {(ms?: number) => string} */
  const span = (ms) => (ms ? duration(ms) : "none");
  /** @type {[string, (safeguards?: Safeguards) => string | number][]} */
  const settings = [
    ["time lock", (it) => span(it?.rotation_delay_ms)],
    ["to veto", (it) => it?.veto_threshold ?? "none"],
    ["guardians to recover", (it) => it?.recovery?.threshold ?? "none"],
    ["recovery delay", (it) => span(it?.recovery?.delay_ms)],
  ];
  return settings.map(
    ([what, of]) =>
      of(before) !== of(after) && change("warn", `${what} ${of(before)} → ${of(after)}`),
  );
}

/** @type {(before: Config, after: Config) => Content} */
function ruleChanges(before, after) {
  const names = new Set([before, after].flatMap(({ rules = [] }) => rules.map((it) => it.name)));
  return [...names].map((name) => {
    const [from, to] = [before, after]
      .map((it) => ruleNamed(it, name))
      .map((it) => it && condition(it));
    const detail = div(
      "swap",
      muted("from"),
      muted(from ?? "none"),
      muted("to"),
      muted(to ?? "none"),
    );
    return from !== to && change("warn", `rule ${name}`, detail);
  });
}

/** @type {(before: Config, after: Config) => Content} */
function paymentChanges({ policy: from, stoppers: were = [] }, { policy: to, stoppers: are = [] }) {
  const detail = [
    div("swap", muted("from"), code(from ?? "none"), muted("to"), code(to ?? "none")),
    muted("The service has only its hash. To read what changes, use your page to approve on, or "),
    code("quorate rotation show --policies FOLDER"),
  ];
  return [
    from !== to && (to ? change("warn", "new policy", detail) : change("bad", "ENDS the policy")),
    are.filter((it) => !were.includes(it)).map((it) => change("good", `+ stopper ${it}`)),
    were.filter((it) => !are.includes(it)).map((it) => change("bad", `− stopper ${it}`)),
  ];
}

/** @type {(before: Config, after: Config) => Content} */
function unknownChanges(before, after) {
  const [from, to] = [new Map(unknownRules(before)), new Map(unknownRules(after))];
  return [...new Set([...from.keys(), ...to.keys()])]
    .filter((path) => from.get(path) !== to.get(path))
    .map((path) =>
      div(
        "change",
        unknownBadge(`${path} ${from.get(path) ?? "none"} → ${to.get(path) ?? "none"}`),
      ),
    );
}

/**
 * An epoch lists every key that was ever revoked, so its own are those that its parent lacks.
 * @param {Config} before
 * @param {Config} after
 */
export function newlyRevoked(before, after) {
  const earlier = new Set(before.revoked);
  return (after.revoked ?? []).filter((key) => !earlier.has(key));
}

/** @type {(before: Config, after: Config) => Content} */
function revocations(before, after) {
  const marks = newlyRevoked(before, after).map((key) =>
    change("bad", `REVOKES ${whoseKey(before, key)}`, wholeKey(key)),
  );
  return (
    marks.length > 0 && [
      marks,
      div("remark muted", "Approvals that rest on a revoked key are held for good."),
    ]
  );
}

/**
 * Later epochs keep a report and a pardon, so each is shown where it first stands.
 * @type {(before: Config, after: Config) => Content}
 */
function reportsAndPardons(before, { reported, pardon }) {
  const pardoned = pardon && pardon.epoch !== before.pardon?.epoch ? pardon.keys : [];
  return [
    reported &&
      !before.reported &&
      change("bad", `${whoseKey(before, reported.key)} is REPORTED`, wholeKey(reported.key)),
    pardoned.map((key) => change("bad", `PARDONS ${whoseKey(before, key)}`, wholeKey(key))),
    pardoned.length > 0 && div("remark muted", "What a pardoned key signed may be paid."),
  ];
}

/**
 * Members are matched by key, and failing that by name, which is a replaced key.
 * @param {Config} before
 * @param {Config} after
 * @param {Content} others Changes that are not in the rules.
 */
export function changes(before, after, others = null) {
  const leaving = new Map(
    seats(before)
      .filter(({ key }) => !seatOf(after, key))
      .map((it) => [it.name, it]),
  );
  const members = seats(after).map((member) => {
    const old = seatOf(before, member.key) ?? leaving.get(member.name);
    if (old && old.key !== member.key) leaving.delete(old.name);
    return memberChanges(member, old);
  });
  const found = div(
    "changes",
    members,
    [...leaving.values()].map(({ name, key }) => change("bad", `− ${name}`, wholeKey(key))),
    revocations(before, after),
    reportsAndPardons(before, after),
    compare("to sign", before.threshold || "by rule", after.threshold || "by rule"),
    ruleChanges(before, after),
    paymentChanges(before, after),
    compare("to rotate", before.rotation_threshold, after.rotation_threshold),
    compare("to freeze", before.stop_threshold ?? "default", after.stop_threshold ?? "default"),
    lifeChange(before.max_life_ms, after.max_life_ms),
    before.frozen !== after.frozen && change("warn", after.frozen ? "frozen" : "unfrozen"),
    safeguardChanges(before.safeguards, after.safeguards),
    unknownChanges(before, after),
    others,
  );
  if (!found.hasChildNodes()) found.append(change("plain", "same members and rules"));
  return found;
}
