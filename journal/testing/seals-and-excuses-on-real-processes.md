# Seals, found commits and excused nodes on real processes

> Nine runs of the bench and part of the independent check found no broken promise at `03d335b6`. It was a short trial with the existing checkers, and it aimed no fault at the moment of a seal.

## The question

Level 8 changes when a rotation is activated, who finds a commit, when a write is sealed, and whom a power cut waits for. Simulations and models covered these. We had written none of them, and asked whether P1, P5, F, S, T and D hold on real processes.

A shard seals a rotation only while it is busy, so the usual small workloads would not show it. We used 250 decisions and 300 reads a second for 100 s. *Steady* has 24 committees and 15 rounds of two rivals a second, some with freezes and time locks. In *storms*, 150 committees get three rivals each, every 8 s.
The build was the tests' own, and the machine was busy.

## The runs

| Load | Nodes, replicas, shards | Faults | Their number | Rotations | Violations |
|---|---|---|---:|---:|---:|
| Steady | 5, 5, 2 | `all` | 42 | 1,021 | 0 |
| Steady | 9, 3, 3 | `all,shard-rollback` | 34 | 1,228 | 0 |
| Steady | 9, 3, 3 | `kill,partition,shard-rollback` | 28 | 1,043 | 0 |
| Storms | 9, 3, 3 | `all,shard-rollback` | 41 | 1,996 | 0 |
| Storms | 5, 5, 2 | `all,clock` | 43 | 2,046 | 0 |
| Steady, twice | 5 in three regions, with round trips of 14 to 30 ms | One or two nodes are killed or paused, or a region is cut off | 22; 20 | 1,202; 1,213 | 0 |
| Steady, twice | 9, 5, 20, with `heal_after = "3s"` | A node dies, and later all are killed. It returns while two others are down | 6; 3 | 1,304; 1,360 | 0 |

Each run had 527,000 to 658,000 records, and left no request unanswered. In the last row the fleet was ready one or two seconds after each restart, without the dead node. In its second run the status listed that node as excused after 11 s, and no longer did once it was back. In the first, our script misread that line.

`audit/run --seed 41` then played 16 kinds of fault on 5 and 15 nodes: kills, cuts, slow links, rollbacks and wipes of a shard, long-dead nodes, and reports and revocations amid crashes. It passed with 399,438 calls under 23 faults. No call bore on 28 of its 104 rules, among them one of D and four of S.

## What this does not show

- **No metric or log line says that a rotation was sealed.** A profile of the third run had one sample in `Activations::park`, which runs only for a request that waits for a seal. Two profiles of the independent check had none, so its rules for S and T may never have met a seal. That check needs a load that keeps a shard busy.
- We infer from the round trips that followers found commits in the regions' runs, and did not observe it.
- These loads are far below the peak, so they say little of early seals under a long beat.
- The runs with regions or excused nodes wiped and rolled back no disk, and killing every process loses no unsynced write.
