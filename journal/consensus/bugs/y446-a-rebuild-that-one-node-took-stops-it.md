# Y446: a node that took a rebuild alone later stops as another timeline

> Open, and also in 0.10.0. It costs one node's disk, and the fleet goes on.

**Found by** a tester, a model that did not write the code, on unchanged processes.

**To reproduce it.** Start nine nodes, with three replicas for each shard.

1. Kill two replicas of one shard, and write them off.
2. Submit `fleet rebuild --lost` through a node that the order names. Cut that node off just as it stores the order, and then kill it.
3. Run `fleet rebuild --lost` again. It picks other nodes, and the shard serves.
4. End the cut, and start the first node on its own disk.

**How it showed.** The node exited with "this disk holds another timeline", and said that the fleet had gone on from older disks or a backup. Nothing had gone back, and the advice costs a sound disk. That showed in 3 runs of 3, and not when the first order was left out. The window is one packet's flight, so the tester began the cut by the packet's length.

**Cause.** A write-off takes a turn, so a node holds one only after a majority has agreed to it. A rebuild takes none: `carry_out` in [`orders.rs`](../../../crates/core/src/fleet/orders.rs) stores it at once. But [`inheritance.rs`](../../../crates/witness/src/inheritance.rs) treats both alike. If the fleet has swept without an order that a node started with, it takes that order for one of [an abandoned time](e9-an-abandoned-disk-passes-on-its-write-off.md).

**No fix was tried.** The bug was found shortly before the release, and each cure changes the guard that keeps an abandoned order out of the fleet. These were only read:

| Cure | What it needs |
|---|---|
| A rival rebuild of the same lineage excuses the order, as the tester proposed | A fleet that was put back and then rebuilt has such a rival too. So the node must drop its order, and any log that it began under it, and never pass them on |
| A rebuild takes a turn, as a write-off does | A new level, since older nodes store it at once |

**Test.** `a_node_that_took_a_rebuild_alone_is_not_of_another_timeline`, in [`rebuilds.rs`](../../../crates/sim/tests/scripts/open_bugs/rebuilds.rs), is expected to fail. It first shows that the node runs if it took no order.
