# Y205: a copy whose ledgers only extend the original's wins

> A node on a copy's disk now stops if a majority that has caught up lacks a record which that disk calls witnessed.

**Found by** the model that mended [Y101](y101-a-copy-wins-a-quiet-shard.md), by reading.

**How it showed.** A running fleet was copied, and the copy rotated a committee. One node of the original then started on the copy's disk. The committee went to the copy's epoch, and the original's approvals since the copy read `interrupted`. It took a copy that conflicted with the original in no ledger: one that was resumed with its memory, or any copy of an original that had only decided (K2).

**Cause.** A [comparison](../comparing-a-start.md) looked only for conflicts. A node that merely lacked a record agreed, since it might have lagged. But no sure majority can lack a witnessed record, and every quorum read already rests on that.

**Fix.** Three rules in the witness's `comparison.rs`, all from level 9 on.

| Case | Rule |
|---|---|
| The original runs | A sure node *denies* a witnessed head that it lacks. The holder stops once most of that ledger's roster has denied one head |
| `--give-up-timeline` named some shards, and the copy's other ledgers won | Such a disk is a *suspect*. Against it, every node counts that is neither blank nor has given that shard up |
| A node with no roster got the copy's ledger of the fleet committee on a plain majority | It gets only the shortest witnessed prefix that an agreeing node has shown, of those with the newest roster |

**Failed cures.**

- For the third case the holder at first withheld its ledger, and left the task to the node with the shorter one. An empty node asks the holder of the longest, so it rarely found that node, and looked dead in the status. `a_dead_node_can_be_written_off_beside_nodes_that_wait_for_a_comparison` caught that.
- To treat every disk as a suspect was weighed, and not built. Two disks that go back unnoticed and two nodes that lag are within the bounds. The only holder of an epoch would stop there, and to keep its timeline the operator would give up the others' logs, and so their last minute. That wait is not safe in both executions.

**Cost.** No message and no sync more. A sure node that lags no longer counts for the comparison's shortcut, so a holder may wait for one more try of about a second, or for everyone. Neither depends on the fleet's size, and a try takes one roll call across the regions (calculated).

**Tests.** [`denials.rs`](../../../crates/sim/tests/scripts/timelines/copies/denials.rs) has one for each case, with a planted bug each. The first draws the fleet, the copy's disks, a resume or a restart, and a rotation on another shard or none.

## A copy that stops before its census

After a power cut only a [census](../a-census-of-the-disks.md) tells a copy's disk from that of the one node which has not lagged. A copy that was resumed with its memory can rotate and stop in the minute between two censuses, and then wins.

"Take a census every second" tried to close that minute. In the simulator, a copy of seven nodes that stopped 10 s after its rotation then no longer won. Without it, the copy won at 10, 12, 15 and 30 s, and not at 80 s. "Take back the census of every second" reverts it, for two reasons.

- **It costs sixty times as much.** By calculation, each witness of a busy fleet would sync a write every second, and 3,000 nodes would pass on at least 6 kB each for it. Turns of half a second are also too short across regions, where several witnesses would begin at once.
- **A window remains.** In one execution a rotation passes on a bare majority, the other nodes lag, and the power fails. All of that majority but one go back, which is a minority of the disks, so the rotation must stand. In the other a copy does the same and stops at once, and that one disk is put into the original, which has stored nothing since the copy. The disks are the same in both. Only a rotation that waited for more than a majority could tell them apart, and it would stop for nodes that are down. This pair is by reasoning.

A rest that grows with the fleet would give small fleets the shorter window at no more than today's greatest cost. It was not built. `nor_does_one_that_was_resumed_with_its_memory_and_stopped_before_its_census` is still expected to fail.
