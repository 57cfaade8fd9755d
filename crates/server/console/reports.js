// The reports of stolen keys that stand in a committee. A thaw must revoke or pardon each key.

import { committeeAddress } from "./addresses.js";
import { failedWith, get } from "./api.js";
import { badge, card, div, link, muted, notKnown, reason } from "./dom.js";
import { number } from "./format.js";
import { roll, seatOf, wholeKey, whoseKey } from "./members.js";

const NAMED = 3;

/**
 * The banner's line for the reports that stand in a committee, if there are any.
 * @param {string} committee
 * @param {AbortSignal} signal
 */
export async function reportsAlarm(committee, signal) {
  try {
    /** @type {Reports} */
    const { epoch, keys } = await get(
      `committees/${encodeURIComponent(committee)}/reports`,
      {},
      signal,
    );
    if (keys.length === 0) return null;
    const whose = keys.slice(0, NAMED).map(({ key }) => whoseKey(epoch.config, key));
    const more = keys.length > NAMED && `, and ${number(keys.length - NAMED)} more`;
    const what = link(committeeAddress(committee), `${committee}: reported as stolen`);
    return div(
      "alarm bad",
      badge("bad", "Theft"),
      div("", what, ": ", whose.join(", "), more, "."),
    );
  } catch (error) {
    // The page itself tells of these.
    if (failedWith(error, "forbidden", "no_such_committee")) return null;
    return notKnown(reason(error), "Reports of theft");
  }
}

/**
 * @param {import("./api.js").Committee} committee
 * @param {LiveEpoch} live
 */
export async function reportsCard(committee, live) {
  /** @type {Reports} */
  const { keys, stop_threshold } = await committee.get("/reports");
  const all = committeeAddress(live.committee, "epochs", live.epoch);
  /** @type {(reporters: string[]) => Signer[]} */
  const named = (reporters) =>
    reporters.map((key) => seatOf(live, key) ?? { name: "a former member", key });
  const rows = keys
    .toSorted((a, b) => b.weight - a.weight)
    .map(({ key, weight, by, implied_by }) =>
      div(
        "item stack",
        div("badges", badge("bad", `${whoseKey(live, key)}: ${weight} of ${stop_threshold}`)),
        wholeKey(key),
        roll("Reported by", "plain", named(by), all),
        roll("Would revoke it", "plain", named(implied_by), all),
      ),
    );
  return (
    keys.length > 0 &&
    card(
      "Reported as stolen",
      muted(number(keys.length)),
      div(
        "item stack",
        muted(
          "Enough reports freeze it",
          live.rules && ", as do those of members who could block every rule",
          ". A thaw must revoke or pardon each key.",
        ),
      ),
      rows,
    )
  );
}
