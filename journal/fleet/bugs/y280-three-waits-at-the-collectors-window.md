# Y280 to Y282: three waits at the collector's window

> Each could last the window's longest wait of eight seconds, in a fleet of 1,152 nodes or more. No release had them.

**Found by** a model that attacked [the window](../links-go-down-once.md#a-window-at-the-collector) on paper after it was built. The first two have been shown among witnesses in memory, and none on real processes.

| Id | What waited | Cause | Fix |
|---|---|---|---|
| Y280 | A freeze, in a shard that is storming | Its gate had the shard's other links too, and so was queued. So was the gate before it, and the one that announced it | A wave with a frozen epoch or a hold needs no room. The leader gives up a gate that hides one, and announces it by a gate with no links |
| Y281 | A shard with two links, while others kept sending lone ones | Lone links need no room, but take it, so they could fill the window for good | One queued wave may always be on its way beside those that need no room |
| Y282 | Every wave, if the collector reached the leaders but not its tree | Each held the window for half a second, and the collector's word kept the origins from trying their own trees | A collector that has heard no majority for 1.5 s holds nothing back |

**Tests.** `a_freeze_does_not_queue_behind_a_storm` and `lone_links_do_not_keep_a_shard_with_two_queued` are in the witnesses' `lateness.rs`, and fail without their fixes.
Y282 has only a unit test, in `window.rs`. A fleet of 100 whose collector reached only the leaders took 2.1 s with or without that fix, probably by detours through those leaders.

**Cost.** A storm of freezes, or of revocations that have to wait, is not paced, so its machines' replicas wait as they did with no window. Neither is a storm whose waves take over 1.5 s.
The storm on crowded machines took 3.7 s with a backlog of 147 ms at its p99, within its test's bounds. Only routing changes, so no level is needed.

**Left.** A revocation that executes at once and does not freeze waits its turn as any rotation does, since a storm may consist of just those. So does an expiry behind its shard's queued links.
