# Z81: leaders hand over where all machines fare alike

> A pressed leader picked whichever follower looked best at that instant. It now compares what has lasted.

**Found by** a tester, a model that did not write the code, on unchanged processes of 0.10.0.

**How it showed.** On 3,000 nodes whose hosts stole 6 to 21% of the cores, the calm peak had 200 elections in 50 s, and 30,837 opens were shed. Release 0.9.0 had 111 and 866, in one run each. On 70 nodes, every machine was stopped for 35% of the time, in spells of 10 to 60 ms. Six shards then had 35 to 43 elections in 15 s, in four runs of four, and none without the stops. There 0.9.0 had 37 or 38.

**Cause.** There were four.

1. The load has a half-life of 200 ms. A node was pressed at 30% of waiting, and after 0.5 to 0.9 s it chose its heir by that instant's readings. The shard went home again by the same noise.
2. A node called itself starved after about 100 ms, beside the present readings of *all* its peers. In a large fleet most of those are witnesses that sleep, and so seem never to wait. In a later run on 3,000 nodes, 15 nodes on 13 machines called themselves starved within 0.7 s.
3. A starved node's shards went to the next in the succession, however that one fared.
4. It then turned requests away for as long as it counted as slow, which is 5 to 320 s, even if it had its CPU back.

**Cures that failed.** The tester tried three, and none shortened the tail.

| Prototype | Elections | Votes' p99, ms | Unchanged beside it |
|---|---|---|---|
| Starvation must last, with equal theft | 9, 12, 8 | 328, 3,129, 1,851 | 43, 42, 35; 350, 2,089, 389 |
| The same, with uneven theft | 14, 14, 16 | 1,516, 216, 1,090 | 36, 33, 19; 1,810, 262, 733 |
| Clients remember starved nodes | 27, 19, 38 | 2,441, 260, 2,179 | The same |
| Admission by 0.9.0's waits | 29, 35, 22 | 522, 344, 909 | 42, 45, 11; 373, 240, 516 |

**Fix.** A leader is judged by as much of its load as has lasted, and its fellows by their recent worst. [The decision](../lasting-loads.md) has the rules and the runs. [K80](k80-stolen-time-sheds-a-calm-load.md) is the other half, about the opens.

**Tests.** The five in [`noise.rs`](../../../crates/sim/tests/scripts/noise.rs). The first had been expected to fail. The tester's script now passes, with 4, 4 and 5 elections. Two older tests changed with the rule. A crowded node's test allows three seconds and not one, which a second model checked. A starved node's test now gives it a busy loop before it starves.

**Cost.** A crowded node gives up a shard after two or three seconds, where it took under one. A busy shard goes home 10 to 30 s after its preferred leader has room again. With little to do, or beside fellows that have lately waited for a quarter of their time, even for a moment, a node that truly starves needs two seconds to say so, and not a tenth. Each node keeps 32 bytes more for each peer. No frame changes.
