# M86: A damaged entry that the power cut itself left uncommitted stops its shard

This bug is open.

**Found by** a model tester who read the fix of [M62](m62-an-uncommitted-entry-and-a-power-cut.md), on real processes, in three runs of three.

**How it shows.** A leader has logged an entry that no follower has. The power fails before any failover, and that entry is damaged. The shard then waits until an operator runs `--give-up-log`, as the node's log advises. Nothing is lost.

**Cause.** The closed replica drops the entry only if a peer has committed another in its place. The peers' logs end before it, and they can commit nothing without that replica's vote.

**A cure that was not built.** If every other voter's claims end before that entry, the election would drop it even if it were sound. So the replica could drop it on their word.
That needs a new answer, since `Absent` also means trimmed or not yet mended. And a closed replica must first learn its voters from the log before the damage, since its witness is unsure too. A mistake there would cut acknowledged entries, where today's fault only costs time.

A second model looked for a smaller cure in `superseded.rs`, and built none. The peers do answer with the term of their last recorded commit, but here that is the leader's own term. A peer that holds the entry damaged, or has yet to answer, may have acknowledged it.
So no single answer can allow the cut, and the replica would have to gather one from each voter.

**Test.** `so_is_a_damaged_entry_that_the_power_cut_itself_left_uncommitted` in [`repair.rs`](../../../crates/sim/tests/repair.rs) is expected to fail. It also takes the way out.
