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
