// The reports of stolen keys that stand in a committee. A thaw must revoke or pardon each key.

import { committeeAddress } from "./addresses.js";
import { badge, card, div, muted } from "./dom.js";
import { number } from "./format.js";
import { roll, seatOf, wholeKey, whoseKey } from "./members.js";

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
