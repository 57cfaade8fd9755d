# Y104: several disks with an abandoned write-off hang the fleet

> Open. No node stops, the status shows no fork, and the advice is wrong.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0.

**How it showed.** Three nodes of seven were written off, and that was undone by putting every disk back. Later three of the other four started on their abandoned disks. Nothing served, no node exited or logged an error, and `fleet recover` advised freeing a disk, mending links or stopping one node for good. In a running fleet the status even showed live nodes as written off. Only `--give-up-timeline` on those three ended it, which nothing advised. That showed in 8 runs of 8, and not without the write-off.

**Cause.** By reading, `handle_inventory` in `inheritance.rs` stops a node only once its dissenters are most of the peers that its abandoned order has not written off. Its fellows never dissent, so with half or more of those it waits for ever.

**Cures.** None has been tried. At the least, a node that withholds an order from a dissenter should show that as a fork.

**Test.** `several_disks_with_an_abandoned_write_off_are_noticed` in [`timelines.rs`](../../../crates/sim/tests/scripts/open_bugs/timelines.rs). It is expected to fail.
