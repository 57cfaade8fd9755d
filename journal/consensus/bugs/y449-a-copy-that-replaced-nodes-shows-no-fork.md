# Y449: a disk of a copy that replaced nodes stops the fleet, and shows no fork (open)

> Nothing is lost, but neither the status nor `fleet recover` points to the way out. It is what the fix of Y390 and Y391 left.

**Found by** a model tester who was given [that fix](y390-a-copy-that-changed-its-roster.md), on unchanged processes at `afbbfca5`.

**To reproduce it.** Copy the disks of five nodes, let the original approve a payment on each shard, and cut its power. Run the copy, add two nodes, remove two of the first five, and stop it. Start all of the original, with the copy's disk on one node.

**How it showed.** The fleet waited for good, and never said `FORKED`. The status was the copy's, with 1 of 5 nodes up, or failed since a node had "an old roster". `fleet recover` advised starting every node. That showed in 8 runs of 8, also where four nodes gained two and lost one, where seven gained and lost three, and where one of three was revived or rekeyed. The build before the fix did worse.

**Cause.** `is_disputed` in [`comparison.rs`](../../../crates/witness/src/comparison.rs) needs most of the old roster to object. The node with the copy's disk refuses the nodes that the copy has removed or rekeyed at the handshake, so those cannot.

**No fix was tried.** It was found just before the release, and a cure must hear nodes that a roster has removed.

**What to do.** Run `--give-up-timeline` on the node with that disk. In the one run that tried it, that kept every payment.

**Test.** `a_copy_that_has_replaced_nodes_shows_as_a_fork_too` in [`denials.rs`](../../../crates/sim/tests/scripts/timelines/copies/denials.rs) is expected to fail.
