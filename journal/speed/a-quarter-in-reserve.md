# A quarter in reserve

> Each of a calm rotation's two waves leaves out a different quarter of a large fleet, so a node syncs 1.5 times for a rotation in place of twice. In a model of 3,000 witnesses that also makes the rotation up to 17% quicker, and among 100 with disks of their own about 10% slower.

## The problem, and the limit

At the peak, every one of 3,000 nodes woke and synced twice for each rotation, and 30 of them share a disk. [Both rounds are needed](../consensus/two-rounds-are-needed.md), and each needs over half of the fleet.
So the limit is one sync a node, if the two halves are different ones. That would also leave the record on every disk. But it would wait for the slowest node of each half, where today's wave waits for the median of all. The question is how much slack to buy.

## The design

It changes only the route, so it needs no level. [`reserve.rs`](../../crates/witness/src/relay/waves/reserve.rs) has it.

| Rule | Why |
|---|---|
| The origin holds back whole branches | No relay has to know, and no message changes |
| The first wave's reserve gets that same wave, as the announcement sets out | Both arrive in one packet and share one sync. Our first plan put the records into the announcement, which would have sent them twice to half of the fleet |
| The announcement's reserve is never called, unless it is needed | Those nodes have the record. They hear of its passage by gossip or with the shard's next wave, as all nodes do for a tick |
| No replica of the shard is in the first reserve | The leader waits for most of them. By calculation, one rotation in twenty would otherwise have waited for the second wave to reach them |
| The reserve is called once the others have taken twice as long as a quarter of the fleet did, or have settled without a majority | A fixed delay would be too short for noisy machines, or too long for quiet ones |
| An announcement holds nothing back if its first wave needed the reserve | A fleet with many dead nodes pays the delay once |
| A relay reports at each eighth of its block from the half on | Two thirds of those asked must answer, and a report at the half no longer suffices |
| Not in storms, across regions, below 65 nodes, or for records that reshape the fleet | Storms share their syncs already, and across regions only the nearest majority is quick |

## Options

These are witnesses in memory, with 40 lone sealed rotations in each cell and one seed. Cells are the median and the longest wait of both waves together, in simulated ms. A hop takes 1 ms, and CPU is free.
*Own disks* draw each sync from the times that real witnesses measured. *Shared disks* take the syncs of 30 nodes in turn, at 1 ms each. In a *stall* a machine's nodes stand still for 1 to 19 ms. `examples/waits.rs` has these models; the figures are from a cut-down copy of it that played only lone rotations.

**3,000 nodes,** with a prototype whose announcement carried the records:

| Reserve | Reports past the half | Syncs | Packets | Own disks | With 10% stalls | Shared disks | With 10% | With 30% |
|---|---|---:|---:|---|---|---|---|---|
| None, as before | 1 | 2.00 | 4.7 | 35; 39 | 60; 88 | 64; 65 | 71; 87 | 96; 113 |
| None | 4 | 2.00 | 5.0 | 33; 34 | 44; 62 | 62; 64 | 63; 79 | 80; 99 |
| Three eighths | 1 | 1.25 to 2.00 | 3.5 to 4.7 | 97; 102 | 135; 159 | 64; 80 | 92; 114 | 122; 147 |
| Three eighths | 4 | 1.25 | 3.7 | 46; 52 | 61; 90 | 50; 57 | 60; 79 | 88; 110 |
| The same, called after half the delay | 4 | 1.25 to 1.57 | 3.7 to 4.3 | 47; 56 | 61; 77 | 50; 51 | 61; 83 | 88; 109 |
| Five sixteenths | 4 | 1.38 | 4.0 | 36; 40 | 55; 80 | 51; 53 | 61; 74 | 84; 102 |
| A quarter | 2 | 1.50 | 4.1 | 39; 42 | 57; 79 | 54; 56 | 64; 87 | 86; 98 |
| **A quarter** | **4** | 1.50 | 4.1 | 34; 35 | 51; 67 | 53; 54 | 61; 76 | 81; 97 |

So under stalls the gain in time is the finer reports', and the reserve gives a little of it back. On shared disks the reserve gains time too, since the second wave queues behind fewer of the first one's syncs. A reserve without finer reports is a loss.

**The code as built.** The last column has a fifth of the nodes silently dead, once they have been found out.

| Nodes | Reserve | Syncs | Own disks | With 10% stalls | Shared disks | With 10% | And a dead fifth |
|---:|---|---:|---|---|---|---|---|
| 100 | None | 2.00 | 28; 43 | 34; 53 | 59; 61 | 60; 83 | 55; 83 |
| 100 | **A quarter** | 1.50 | 31; 38 | 38; 54 | 48; 50 | 51; 71 | 52; 71 |
| 300 | None | 2.00 | 29; 33 | 38; 54 | 58; 60 | 62; 75 | 60; 75 |
| 300 | **A quarter** | 1.58 | 29; 32 | 41; 73 | 50; 53 | 55; 84 | 55; 71 |
| 300 | A third | 1.34 | 33; 40 | 45; 62 | 46; 47 | 53; 76 | 62; 89 |
| 1,000 | None | 2.00 | 35; 39 | 51; 80 | 63; 64 | 69; 84 | 69; 100 |
| 1,000 | **A quarter** | 1.50 | 34; 35 | 46; 70 | 52; 55 | 60; 82 | 67; 91 |
| 1,000 | A third | 1.34 | 37; 40 | 52; 71 | 50; 52 | 59; 83 | 76; 99 |

**We chose a quarter.** The paper had three eighths, and the model that attacked it objected that the loss of one zone in five would then leave exactly half, so that every gate would pay the delay. A third would save another 11% of these syncs, for 10% more time on own disks and with a dead zone.

At the peak 2.7 rotations pass in a second. So by calculation they cost a witness 4.0 syncs, where they cost 5.3.

## What is left

- **One sync a node is out of reach without a slower rotation,** as the rows for three eighths show.
- The news of a passage is at first on three quarters of the disks, and no longer on all. The promises count on a majority, and gossip brings it to the rest, who store it within seconds.
- The nodes of one machine still wake together. To spread them would lengthen the wave by as much.

## Checks

`reserve.rs` among the witnesses' tests pins the count. Each of its tests fails with one rule taken out: the reserve, its different quarters, the replicas, the late call, and the full announcement of a move.
The witnesses' seeds now also draw fleets of 65 to 95 nodes, and 48 further seeds passed. No rule here guards a promise, so none has a planted bug.
