# Y462: a removed node's comparison waited for a dead node for ever

**Found by** the simulator, in seed 2300004931 at `27d4b112`. No release has it, since comparisons begin at level 9.

**How it showed.** A shard was moving off a removed leader when the power failed, and two other nodes never came back. Only the removed node had stored the shard's last record. Every write-off of the dead nodes was answered with `waiting_for_witnesses`, so nothing served again. The removed node itself takes no orders. Nothing was lost, and no answer was wrong.

**Cause.** The write-off's poll asks each roster that still witnesses the shard, so it heard of that record and waited for it. Its holder gives it out only after a [comparison](../comparing-a-start.md), which waits for the dead unless it is told to do without them. That word went only to the newest roster.

**Fix.** It goes to every roster that is in use. A removed node then follows the same rules as any other.

**Test.** `a_write_off_reaches_a_removed_node_that_alone_has_the_last_record`, in [`denials.rs`](../../../crates/sim/tests/scripts/timelines/copies/denials.rs). The seed passes with the fix too. A tester then showed it on real processes, by stalling the other nodes' writes before the power failed. The build before hung in 3 runs of 3, and with the fix the fleet served after the first write-off in 9 of 9.

**Cost,** calculated. One more broadcast for each older roster that still witnesses a shard, with each status or order while a node is down. Nothing waits for it, so distance adds nothing. There is no such roster except during a change of nodes.
