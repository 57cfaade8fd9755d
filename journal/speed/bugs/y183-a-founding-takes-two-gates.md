# Y183: since 0.10.0, a founding takes twice the waves

> Fixed. Each new shard had a second record witnessed just after its first ones, when the nodes had stopped resting.

**Found by** a model that looked for why 3,000 nodes on one machine took 68 s to found with 0.10.0, and 27 s with 0.9.0. A restart took no longer.

**How it showed.** These are 1,500 real nodes with 50 shards on 16 cores, which is as crowded as 3,000 on 32. Their data was in memory, and other work shared the cores, so trust the counts. Each row is one run, and its figures are one node's.

| Build | Boot | Seconds | CPU, ms | Witness's syncs | Gates and announcements sent |
|---|---|---:|---:|---:|---:|
| 0.9.0 | Founding | 24 | 137 | 53 | |
| | Restart | 32 | 172 | 87 | |
| `9a19d734`, which boots as 0.10.0 does | Founding | 48 | 185 | 89 | 333 |
| | Restart | 38 | 190 | 102 | 211 |
| With the [shorter pauses](z84-a-large-fleet-is-slow-to-be-ready.md), and other work on speed | Founding | 35 | 156 | 70 | 329 |
| | Restart | 49 | 179 | 81 | 161 |

**Cause.** Level 8 has a record which says that a shard's holds are in its ledger. A leader logged it once it served, so after the founding's gate and announcement. It then took a gate and an announcement of its own, for every shard.
By then the nodes are ready, and a node that is ready no longer rests or lets its work pile up. A restart has no such record.

**Fix.** A new shard logs it in the entry that founds the shard, so it passes the same gate. That needs no level.

Among 300 nodes, each then sent 259 gates and announcements, where it had sent 435. That is one run of each, and the builds differ in other changes too.

**Cost.** None.

**Test.** `all_records_of_a_founding_pass_one_gate` in [`boot.rs`](../../../crates/sim/tests/boot.rs).

**Not checked.** I did not run 3,000 nodes on one disk, so I do not know how much of the 41 s this was. Nor does it explain the longer waits of `pileup.toml` on that machine.
