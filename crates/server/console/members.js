// Members, told apart by key. A name is only a label, and the next epoch may give it to another key.

import { searchAddress } from "./addresses.js";
import { badge, card, code, div, el, link, muted, pager, table } from "./dom.js";
import { count, number } from "./format.js";
import { hasAnyVote } from "./rules.js";

const NAMES_SHOWN = 12;

/** @type {(config: Config) => number} */
export const votingWeight = (config) => config.members.reduce((sum, { weight }) => sum + weight, 0);

/**
 * What a decision needs.
 * @type {(config: Config) => string}
 */
export const quorum = (config) =>
  config.rules
    ? count(config.rules.length, "rule")
    : `${config.threshold} of ${votingWeight(config)}`;

/**
 * The members, and then the guardians.
 * @type {(config: Config) => Member[]}
 */
export function seats({ members, safeguards }) {
  const role = { weight: 0, may_open: false, isGuardian: true };
  const guardians = safeguards?.recovery?.guardians;
  return guardians ? [...members, ...guardians.map((it) => ({ ...it, ...role }))] : members;
}

/** @type {(seat: Member | undefined) => string | number} */
export const weightOf = (seat) => (seat?.isGuardian ? "guardian" : (seat?.weight ?? "–"));

/** @type {(config: Config, key: string) => Member | undefined} */
export const seatOf = (config, key) => seats(config).find((member) => member.key === key);

/** @type {(config: Config, key: string) => string} */
export function whoseKey(config, key) {
  if (key === "fingerprint:0000000000000000") return "any key whose report was lost";
  const holder = seatOf(config, key);
  return holder ? `${holder.name}'s key` : "a key with no seat";
}

/** @type {(config: Config, name: string) => boolean} */
const hasName = (config, name) => seats(config).some((member) => member.name === name);

/**
 * A whole key, which leads to everywhere that it has a seat.
 * @type {(key: string) => HTMLElement}
 */
export const wholeKey = (key) => el("a", { className: "key", href: searchAddress(key) }, code(key));

/**
 * A name with the start of its key.
 * @type {(signer: Signer) => HTMLElement}
 */
export const who = ({ name, key, note }) =>
  el(
    "span",
    { className: "who", title: key },
    `${name} `,
    code(key.slice(key.indexOf(":") + 1).slice(0, 8)),
    note !== undefined && ` (${note})`,
  );

/**
 * A passkey is the same key as its P-256 point, at any origin.
 * @param {string} key
 */
const identityOf = (key) => key.replace(/^passkey:(.{66}).*/, "p256:$1");

/**
 * The members of epoch `epoch`, each with what has become of its key since.
 * @param {Epoch} epoch
 * @param {LiveEpoch} live
 * @returns {(Member & Signer)[]}
 */
export function membersSince({ number, config }, live) {
  // An item may have been read just after a rotation that `live` does not show yet.
  if (number >= live.epoch) return seats(config);
  const revoked = new Set(live.revoked?.map(identityOf));
  return seats(config).map((member) => {
    const now = seatOf(live, member.key);
    if (now) {
      const lostVote = hasAnyVote(config, member) && !hasAnyVote(live, now);
      const lostOpening = member.may_open && !now.may_open;
      const lost = [lostVote && "vote", lostOpening && "open"].filter(Boolean).join(" or ");
      const notes = [
        now.name !== member.name && `now ${now.name}`,
        lost && `may no longer ${lost}`,
      ];
      const note = notes.filter(Boolean).join("; ") || undefined;
      return { ...member, note, lostVote, lostOpening };
    }
    if (revoked.has(identityOf(member.key)))
      return { ...member, note: "revoked since", retired: true, revoked: true };
    const note = hasName(live, member.name) ? "key replaced since" : "removed since";
    return { ...member, note, retired: true };
  });
}

/** @type {(signer: Signer, otherwise: Tone) => Tone} */
function toneOf({ revoked, retired, lostVote, lostOpening }, otherwise) {
  if (revoked) return "bad";
  return [retired, lostVote, lostOpening].includes(true) ? "warn" : otherwise;
}

/**
 * A later release may let a key act that has no seat which this console knows.
 * @type {(everyone: Party[], key: string) => Party}
 */
export const partyWith = (everyone, key) =>
  everyone.find((party) => party.key === key) ?? { name: "unknown", key };

/**
 * Every key on either side of a rotation, with its seat on each.
 * @param {Config} before
 * @param {Config} after
 * @returns {Party[]}
 */
export function parties(before, after) {
  const present = seats(before).map((old) => {
    const next = seatOf(after, old.key);
    const isReplaced = !next && hasName(after, old.name);
    return { name: old.name, key: old.key, old, next, note: isReplaced ? "old key" : undefined };
  });
  const added = seats(after)
    .filter(({ key }) => !seatOf(before, key))
    .map((next) => ({ name: next.name, key: next.key, next, note: "new key" }));
  return [...present, ...added];
}

/**
 * A labelled row of signers. A long one leads to the page at `all`, which has the rest.
 * @param {string} label
 * @param {Tone} tone
 * @param {Signer[]} signers
 * @param {string} all
 */
export function roll(label, tone, signers, all) {
  const more = signers.length - NAMES_SHOWN;
  return (
    signers.length > 0 &&
    div(
      "badges",
      muted(label),
      signers.slice(0, NAMES_SHOWN).map((it) => badge(toneOf(it, tone), who(it))),
      more > 0 && link(all, `and ${number(more)} more`),
    )
  );
}

/**
 * A name for a table that also gives the whole key.
 * @type {(signer: Signer) => Content}
 */
export const nameCell = (signer) => [
  signer.name,
  signer.note !== undefined && [" ", badge(toneOf(signer, "plain"), signer.note)],
];

/** @param {(Member & Signer)[]} members */
export const memberTable = (members) =>
  table(
    ["Name", "Weight", "Opens", "Key"],
    members.map((it) => [nameCell(it), weightOf(it), it.may_open ? "yes" : "no", wholeKey(it.key)]),
  );

/** An entry of `revoked` that begins so is no key. It names the generation of the founding. */
const STAMP = "ed25519:71756f726174652f666f756e6465643a";

/**
 * @param {string} heading
 * @param {Config} config
 * @param {{shown: number, all: string}} [cut] A long list leads to the page at `all`.
 */
export function revokedCard(heading, config, cut) {
  const revoked = (config.revoked ?? []).filter((key) => !key.startsWith(STAMP));
  const keys = revoked.slice(0, cut?.shown);
  const more = revoked.length - keys.length;
  return (
    keys.length > 0 &&
    card(
      heading,
      muted(number(revoked.length)),
      div(
        "item stack",
        muted("Approvals that rest on these are held for good."),
        keys.map(wholeKey),
      ),
      cut &&
        more > 0 &&
        pager(`${number(more)} more`, link(cut.all, `All ${number(revoked.length)}`)),
    )
  );
}
