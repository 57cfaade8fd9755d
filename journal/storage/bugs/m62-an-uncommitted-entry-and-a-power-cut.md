# M62: After a power cut, a damaged entry that was never committed stops its shard

**Found by** a model tester, on real processes, as a second case of [E43](e43-a-replica-that-stays-closed.md).

**How it showed.** A dead leader's last entry, which no other node has, is damaged. The others commit past it, and the power then fails before that leader is back. With every node up again, the shard waits until an operator runs `--give-up-log`, as the node's log advises. Nothing is lost.

**Cause.** Only a replica that is sure of its log says that an entry is superseded. After a power cut none is sure until every replica has answered, and the damaged one is closed.

**Fix.** An unsure replica now says so too, if its disk has recorded the commit, and names the term of that record. The closed replica heeds it only if that term follows both its own term and its latest claim, in the same life of the log.
Within one life an index has one committed entry, however old the disk that says so.

| Option | Verdict |
|---|---|
| Believe any unsure replica | Its disk may be from another life of the log. The damaged replica would then drop acknowledged entries, and no loss would be recorded |
| Let the closed replica answer the poll with its last position, and be cut if it loses | It needs a second kind of voter in consensus, and the term of a damaged last entry is unknown |
| **Believe a recorded commit of the same life** | Chosen |

**A wrong guess.** We first left this open, since "an unsure replica may be old". Age is harmless, and only another life is not. The terms already tell lives apart.

**Cost.** One position is looked up for each question about an entry.

**Left.** The operator is still needed in [M86](m86-a-power-cut-left-a-damaged-entry-uncommitted.md), below level 7, and if the replica's last term is from another life than its claims. The latter takes a second power cut during its election.

**Tests.** `a_damaged_entry_that_was_never_committed_is_dropped_after_a_power_cut_too` in [`repair.rs`](../../../crates/sim/tests/repair.rs) was expected to fail. `disks_of_another_life_have_no_damaged_entry_dropped` fails if the lives are not compared.
