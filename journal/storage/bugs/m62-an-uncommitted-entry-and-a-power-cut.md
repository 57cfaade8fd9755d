# M62: After a power cut, a damaged entry that was never committed stops its shard

This bug is open.

**Found by** a model tester, on real processes, as a second case of [E43](e43-a-replica-that-stays-closed.md).

**How it shows.** A dead leader's last entry, which no other node has, is damaged. The others commit past it, and the power then fails before that leader is back. With every node up again, the shard waits until an operator runs `--give-up-log`, as the node's log advises. Nothing is lost.

**Cause.** Only a replica that is sure of its log says that an entry is superseded. After a power cut none is sure until every replica has answered, and the damaged one is closed.

**Why it waits.** The plain cure is to believe unsure replicas. But their disks may have been put back from an earlier life of the log. The damaged replica may then hold acknowledged entries of a later life behind the bad one, and would drop those without any loss being recorded.
So we did not build that. It is no proof that no cure exists. The closed replica could answer the poll with its last position, and be cut only if it loses.

**Test.** `a_damaged_entry_that_was_never_committed_is_dropped_after_a_power_cut_too` in [`repair.rs`](../../../crates/sim/tests/repair.rs) is expected to fail. It also takes the way out.
