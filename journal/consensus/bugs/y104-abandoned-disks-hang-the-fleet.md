# Y104: several disks with an abandoned write-off hang the fleet

> No node stopped, and the advice was wrong. A node now also hears the peers that its doubtful order has written off.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0.

**How it showed.** Three nodes of seven were written off, and that was undone by putting every disk back. Later three of the other four started on their abandoned disks. Nothing served, no node exited or logged an error, and `fleet recover` advised freeing a disk, mending links or stopping one node for good. In a running fleet the status even showed live nodes as written off. Only `--give-up-timeline` on those three ended it, which nothing advised. That showed in 8 runs of 8, and not without the write-off.

**Cause.** `handle_inventory` in `inheritance.rs` stops a node only once its dissenters are most of the peers that its abandoned order has not written off. Its fellows never dissent, so with half or more of those it waits for ever.

**Fix.** It asks those written-off nodes too, and also stops once its dissenters are most of the whole roster. An order that most of the fleet holds cannot have so many. The node then says that its disk holds another timeline, and names `--give-up-timeline`.

**Left.** If the abandoned disks are themselves most of the fleet, the write-off stands.

**Cost.** A node in doubt sends its fingerprint to written-off nodes too, within the eight peers that it asks at a time.

**Test.** `several_disks_with_an_abandoned_write_off_are_noticed` in [`write_offs.rs`](../../../crates/sim/tests/scripts/timelines/write_offs.rs), for one to three disks. The planted bug is `timelines-the-written-off-have-no-say`.
