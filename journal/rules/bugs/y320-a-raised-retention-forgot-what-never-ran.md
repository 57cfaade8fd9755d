# Y320: after a short retention was raised, a fresh request read `past_retention`

**Found by** the simulator, in seed 2100006633 at `72d05515`. By reading, the earlier releases have it too.

**How it showed.** A retention of 2 s was changed to none. An open came 61 ms too late and was refused, and a vote on it was refused as `past_retention` 0.6 s later. That code says that the open may have run.

It also shows on three real nodes with the Python client, when a retention of 10 s is raised to three minutes: an open that is 3 s late reads `past_retention`.

**Cause.** A retention of two minutes or less drops items whose submit-by time is still ahead, by up to a day. It [keeps the spent ids](b21-fresh-request-past-retention.md) for one retention more, to tell those items from requests that never ran. The first step of a longer retention stopped that at once, although the horizon of what had been dropped still lay ahead. Until it had passed, every request that never ran read `past_retention` as soon as it was too late.

**Fix.** From level 9 on, the ids linger as they did until that horizon has passed. Older logs replay as before.

To keep every id up to the horizon for the whole new retention would be exact for longer. But it would hold up to a day's ids in memory and in each checkpoint, possibly for ever. So a request that never ran can still read `past_retention` once it is older than the short retention was.

**Test.** `a_fresh_request_is_not_past_the_retention_once_a_short_one_is_raised`, in the shard's `rules/horizons.rs`. It also shows the old answer in a log of level 8. The seed passes at its commit with this fix.

**Cost,** calculated. Eight bytes for each open of at most the last two minutes, as under the short retention, for at most a day more.
