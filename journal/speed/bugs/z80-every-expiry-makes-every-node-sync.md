# Z80: nearly every expiry makes every node sync

> Fixed at level 9. A lease that was taken after an expiry seldom covered the shard's next one. At the peak, nodes with no replica took 67 of 98 cores.

**Found by** a tester, a model that did not write the code, on unchanged processes of 0.10.0.

**How it showed.** On 3,000 nodes with no rotation at all, every node synced its witness 13 times a second, against 19 with rotations. On 70 nodes, 25 expiries a second over 50 shards caused 15 to 18 syncs a second on each node, in six runs of seven. The other run was starved of CPU, which merges syncs. With no expiries there were none.

| Cause of a wave, at the peak's rates | A second | The least, by calculation |
|---|---:|---|
| Marks of expiries and other endings | 18.3 | 1.1, if all shards lease at the same moments |
| Rotations | 3.7 | One sync each, on a majority |
| Their announcements | 3.7 | One sync each |

**Cause.** The fix of E44 capped the lease at one second, where 3,000 nodes had had thirty. A shard at the peak has an expiry every two seconds. [An earlier calculation](../../fleet/shards-by-load.md) had put such marks at 60 cores, and they took 58. The tester first took the witnesses' cost for the price of rotations, which was wrong.

**Cures.** The tester built two prototypes. Neither had met the tests or the simulator.

| Build | Syncs a second | What it must preserve |
|---|---|---|
| Unchanged | 15.6, 15.5, 16.9, 15.0 | |
| Lease ahead, at common moments | 6.9, 6.8, 8.1 | F, and E44's one second. It needs a new command, and so a level |
| Ticks go by the collector, every 192 ms | 7.7, 8.2, 6.1 | Expiries and withdrawals show up to 192 ms later |
| Both, in one run | 6.0 | |

**Fix.** [Leases ahead](../../fleet/leases-ahead.md), which are both prototypes and more: one gathered wave in 750 ms carries the leases of all shards. That file has the figures and the cost.

**Test.** [`rollbacks/leases.rs`](../../../crates/sim/tests/scripts/rollbacks/leases.rs) counts a witness's syncs, and times the expiries. Its seeded rollbacks catch the planted bugs `lease-counts-before-it-is-witnessed` and `restart-forgets-the-lease`.
