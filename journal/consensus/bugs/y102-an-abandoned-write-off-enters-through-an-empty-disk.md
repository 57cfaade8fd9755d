# Y102: an abandoned write-off enters the fleet through an empty disk

> A node on an empty disk learned the order from an abandoned disk, and passed it on as news. The holder now keeps the order until the fleet has agreed to it.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0.

**How it showed.** The three replicas of a fleet of seven were written off, and that was undone by putting every disk back. The fleet rotated and approved a payment. After a power cut, one node started on its abandoned disk and another on an empty one, five seconds before the rest. The three live replicas exited for good as written off, and the shard was lost. After the rebuild that the status advised, the approval read `interrupted`.

That showed in 2 runs of 2. With no power cut, and those two nodes cut off together for 5 s, it showed in 2 of 3. It did not if the second node kept its disk.

**Cause.** `inheritance.rs` guards only the orders that were on the disk at the start, and withholds them only once it has met a dissenter. A blank peer is no dissenter, so gossip gives it the order. That peer has then learned it while running, and passes it to sure nodes, which take any order.

**Fix.** It is the same mistake as [Y101](y101-a-copy-wins-a-quiet-shard.md), and has the same cure, from level 9 on. The [comparison](../comparing-a-start.md) names the inherited orders, and a node that has witnessed a later sweep without them does not agree. An empty node agrees to anything, but it cannot stand in for the others.
To keep a mark on the order as it is passed on was rejected. The empty node would obey the order meanwhile, and the mark would have to be stored.

**Tests.** `an_abandoned_write_off_does_not_enter_the_fleet_through_an_empty_disk` in [`orders.rs`](../../../crates/sim/tests/scripts/rollbacks/orders.rs) runs 16 seeds, with and without a power cut, and with an empty disk or an old one. It fails with the planted bug `timelines-order-needs-no-comparison`, but only on the old disk. An empty one takes no order before it has the holder's ledgers, which wait for the same comparison. The tester's script exits with 0, with a power cut and without.
