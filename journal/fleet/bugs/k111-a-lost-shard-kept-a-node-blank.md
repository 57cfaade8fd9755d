# K111: a lost shard kept a node blank

> A blank node could not catch up with a shard that had no leader, so it counted for no order, not even for that shard's rebuild.

**Found by** a model that read the code. It was first reproduced in the simulator.

**How it showed.** Seven nodes lost a shard with two of them, which were written off. Two witnesses were then wiped, half a minute apart. Both stayed blank, only three nodes of seven counted, and the rebuild got `waiting_for_witnesses` until an operator accepted the empty disks. Five blank newcomers in their place could do the same.

**Cause.** A node stops being blank once it is sure of every shard, and only a shard's leader makes it sure.

**Fix.** Once all the shards that a blank node is unsure of are lost, it polls for their ceilings, and stops being blank when it has synced those ([`lost_ledgers.rs`](../../../crates/core/src/fleet/lost_ledgers.rs)). It then holds what a node holds after a restart. It is still unsure and not ready, so the promises count its disk as lost as before. The ceiling needs a majority that is not blank without it, so disks that are lost together still wait for an operator.

To leave a lost shard out would have been simpler. But its holders could then be wiped in turn, and each pass for intact without having heard the last.

The newcomers' case is mended by [Z74](z74-a-power-cut-after-a-growth.md)'s rules, since the founders then give the order.

**Tests.** The two named `a_lost_shard_is_rebuilt_although_...` in [`growths.rs`](../../../crates/sim/tests/scripts/growths.rs).

**Cost,** by calculation. Each blank node sends one roll call to the whole fleet, and repeats it at most once a second while no ceiling can be had.

**Left.** A shard that is down, and whose replicas nobody has written off, still keeps a node blank. So does a blank voter of the lost shard itself, since its disk may have that shard's only log.
