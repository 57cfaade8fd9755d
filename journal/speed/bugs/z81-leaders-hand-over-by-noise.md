# Z81: leaders hand over where all machines fare alike

> Open. A pressed leader picks whichever follower looks best at that instant.

**Found by** a tester, a model that did not write the code, on unchanged processes of 0.10.0.

**How it showed.** On 3,000 nodes whose hosts stole 6 to 21% of the cores, the calm peak had 200 elections in 50 s, and 30,837 opens were shed. Release 0.9.0 had 111 and 866, in one run each. On 70 nodes, every machine was stopped for 35% of the time, in spells of 10 to 60 ms. Six shards then had 35 to 43 elections in 15 s, in four runs of four, and none without the stops. There 0.9.0 had 37 or 38.

**Cause.** Nine handovers in ten were for lack of CPU. By reading, the load has a half-life of 200 ms, a node is pressed at 30% of waiting, and after 0.5 to 0.9 s it chooses its heir by noise. The verdict that a node is starved takes about 100 ms, and ignores the heir's load. The tester infers that [the witnesses' syncs](z80-every-expiry-makes-every-node-sync.md) push replicas over the threshold, and suspects that admission counts stolen time as backlog.

**Cures.** The tester tried three, and none shortened the tail. So the elections look like a symptom.

| Prototype | Elections | Votes' p99, ms | Unchanged beside it |
|---|---|---|---|
| Starvation must last, with equal theft | 9, 12, 8 | 328, 3,129, 1,851 | 43, 42, 35; 350, 2,089, 389 |
| The same, with uneven theft | 14, 14, 16 | 1,516, 216, 1,090 | 36, 33, 19; 1,810, 262, 733 |
| Clients remember starved nodes | 27, 19, 38 | 2,441, 260, 2,179 | The same |
| Admission by 0.9.0's waits | 29, 35, 22 | 522, 344, 909 | 42, 45, 11; 373, 240, 516 |

A cure should compare lasting loads, and must still hand over a truly slow leader within about three seconds.

**Test.** `no_leader_hands_over_where_all_machines_fare_alike` in [`noise.rs`](../../../crates/sim/tests/scripts/noise.rs). The shed opens have no test.
