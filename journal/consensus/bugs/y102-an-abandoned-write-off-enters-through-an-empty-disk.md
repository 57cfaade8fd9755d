# Y102: an abandoned write-off enters the fleet through an empty disk

> Open. A node on an empty disk learns the order from an abandoned disk, and passes it on as news.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0.

**How it showed.** The three replicas of a fleet of seven were written off, and that was undone by putting every disk back. The fleet rotated and approved a payment. After a power cut, one node started on its abandoned disk and another on an empty one, five seconds before the rest. The three live replicas exited for good as written off, and the shard was lost. After the rebuild that the status advised, the approval read `interrupted`.

That showed in 2 runs of 2. With no power cut, and those two nodes cut off together for 5 s, it showed in 2 of 3. It did not if the second node kept its disk.

**Cause.** By reading, `inheritance.rs` guards only the orders that were on the disk at the start, and withholds them only once it has met a dissenter. A blank peer is no dissenter, so gossip gives it the order. That peer has then learned it while running, and passes it to sure nodes, which take any order.

**Cures.** None has been tried. An inherited order could be withheld until a majority has vouched for it, or keep its mark as it is passed on.

**Test.** `an_abandoned_write_off_does_not_enter_the_fleet_through_an_empty_disk` in [`timelines.rs`](../../../crates/sim/tests/scripts/open_bugs/timelines.rs). It is expected to fail.
