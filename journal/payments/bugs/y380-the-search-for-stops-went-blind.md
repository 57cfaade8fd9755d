# Y380: after a spell of fast clocks, the relay missed stops and called itself healthy

> The search kept its place by the shard's clocks, and never moved it back. It now begins again when they have gone back.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0. It is a way round [Y135](y135-a-stop-during-the-gates-restart.md) and [Y301](y301-the-relay-missed-a-stop-in-a-short-stall.md).

**How it showed.** One decision had a time to submit that lay 30 minutes ahead. The shard's clocks ran an hour ahead for 35 s, and were corrected. A transfer was then opened and stopped. 40 s later the gate lacked the stop, and `/healthz` passed. After a restore the reference was paid (2 runs of 2).

**Cause.** The search skips ids whose time to submit has passed by the shard's clocks. The spell moved its place to the early decision, and later ids sorted before that. It relied on the new generation that a shard begins when it sets its time back. But a shard whose log took no date from the fast clocks has nothing to set back.

**Fix.** Each round asks the shard's table of dates for the earliest date since the last round. If an id before its place could have opened then, it reads the history from the start.

| Option | Verdict |
|---|---|
| Compare the place with the shard's clock alone | It misses the correction if the relay is cut off until the clock has passed that place |
| Move the place only by the dates of decisions | An idle vault's last minutes would be read again in every round |
| Show the feed's ending by its id | A gap in the feed still needs the search |

**Cost,** calculated. No more requests while the clocks are right. A vault whose place had moved too far has its history read once more. While the clocks stay ahead and the shard logs nothing, that happens in every round.

**Test.** `the_search_begins_again_once_fast_clocks_have_been_corrected` tests the rule alone. The first case now holds on real processes, with and without a restart of the gate.
