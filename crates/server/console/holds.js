// Why an approval must not be acted on, and what ends that. The words are those of the client core's
// `Held`, and a test there keeps them the same.

import { epochOf } from "./api.js";
import { seatOf } from "./members.js";
import { hasAnyVote } from "./rules.js";

/** @typedef {[why: string, remedy: string]} Reason */

/** @type {Map<string, Reason>} For each `revocation` that a committee's read can show. */
const REVOCATIONS = new Map([
  [
    "lost",
    [
      "a restore or a loss of data may have undone a revocation",
      "Once proving is closed, revoke again each key that was stolen, and then run `quorate rotation propose NAME --pardon lost`.",
    ],
  ],
  [
    "unfinished",
    [
      "a key that may be stolen has been neither revoked nor pardoned",
      "A quorum has approved its revocation, or it was reported and has then lost its seat or a right. If a proposal to revoke it is still open, wait until that executes. Otherwise revoke or pardon each key that `quorate committee show NAME` lists as reported.",
    ],
  ],
]);
const ALSO_FROZEN = " The committee is also frozen in epoch NUMBER, so it must thaw too.";
/** @type {Reason} */
const FROZEN = [
  "the committee is frozen in epoch NUMBER",
  "Revoke each key that was stolen, and then thaw with `quorate rotation propose NAME --unfreeze`.",
];
/** @type {Reason} */
const UNKNOWN = [
  "only the committee's shard can tell whether a revocation waits, and it did not answer",
  "Ask again once that shard is back.",
];
/** @type {Reason} The approval was read after its committee. */
const JUST_BEGUN = ["the service holds it", "The cause shows once the committee is read again."];
const LEFT_IN_A_FREEZE = "a key that left in a freeze, and so may have been stolen";
const FOR_GOOD = "This hold never ends.";
const FOR_EXECUTORS =
  "If the decision was honest and has not been acted on, open it again with a new reference, or let it through with `quorate executor release`.";
const FOR_VAULTS =
  "The gate may have signed the transfer before the hold began, so pay it again only if `quorate payment` verifies that it is never paid.";

/** The chain is read in pieces of this many epochs, so that the decisions of a page share them. */
const STEPS_PER_READ = 64;

/**
 * What holds all of a committee's approvals.
 * @param {string} name
 * @param {LiveEpoch} live
 * @returns {Reason}
 */
function ofCommittee(name, { revocation, frozen, epoch }) {
  const known = REVOCATIONS.get(revocation ?? "");
  const [why, remedy] = known ?? (frozen ? FROZEN : revocation ? UNKNOWN : JUST_BEGUN);
  const thaw = known && frozen ? ALSO_FROZEN : "";
  /** @type {(words: string) => string} */
  const filled = (words) => words.replace("NUMBER", String(epoch)).replace("NAME", name);
  return [filled(why), filled(remedy + thaw)];
}

/**
 * Whether a key on which the approval rests has lost that power with or during a freeze. Payers hold
 * such an approval, but the service's clearance does not show it. Level 8 refuses such a rotation.
 * @param {import("./api.js").Committee} committee
 * @param {DecisionView} view
 * @param {LiveEpoch} live
 * @param {string} opener Its key.
 */
async function restsOnALeaver(committee, { tally, votes }, live, opener) {
  /** @type {(config: Config) => boolean[]} */
  const powers = (config) => [
    seatOf(config, opener)?.may_open === true,
    ...votes
      .filter(({ choice }) => choice === "approve")
      .map(({ key }) => seatOf(config, key))
      .map((seat) => seat !== undefined && hasAnyVote(config, seat)),
  ];
  /** @type {(before: Config, after: Config) => boolean} */
  function takesOne(before, after) {
    if (!before.frozen && !after.frozen) return false;
    const left = powers(after);
    return powers(before).some((had, at) => had && !left[at]);
  }
  if (tally.epoch >= live.epoch) return false;
  const start = tally.epoch - ((tally.epoch - 1) % STEPS_PER_READ);
  for (let first = start; first < live.epoch; first += STEPS_PER_READ) {
    const links = await committee.links(first, Math.min(first + STEPS_PER_READ, live.epoch));
    const configs = links.slice(Math.max(tally.epoch - first, 0)).map((it) => epochOf(it).config);
    const steps = configs.slice(1).entries();
    for (const [at, after] of steps)
      if (takesOne(/** @type {Config} */ (configs[at]), after)) return true;
  }
  return false;
}

/**
 * Null unless it is an approval that must not be acted on. Only the clearance "clear" will do.
 * @param {import("./api.js").Committee} committee
 * @param {DecisionView} view
 * @param {LiveEpoch} live
 * @param {string} opener Its key.
 * @param {Config} captured
 * @returns {Promise<Reason | "unrecognized" | null>}
 */
export async function holdOf(committee, view, live, opener, captured) {
  const { outcome, clearance } = view.tally;
  if (outcome !== "approved") return null;
  const remedy = `${FOR_GOOD} ${captured.policy === undefined ? FOR_EXECUTORS : FOR_VAULTS}`;
  if (clearance === "revoked") return ["it rests on a revoked key", remedy];
  if (clearance !== "clear" && clearance !== "frozen") return "unrecognized";
  if (await restsOnALeaver(committee, view, live, opener))
    return [`it rests on ${LEFT_IN_A_FREEZE}`, remedy];
  return clearance === "frozen" ? ofCommittee(committee.name, live) : null;
}
