# G10: the witness's store is never trimmed (open)

**Open.**

**Found by** a tester, a model that did not write the code.

**How it showed.** Under a retention of 5 s, one member opened and withdrew 7,122 decisions. Long after, a node with a new disk and no replica of that shard held 196 KiB of them in `witness/`.

**Cause.** An outcome that must survive the loss of its shard's disks adds a mark to the shard's ledger. A ledger is a hash chain that every node keeps from its first record, and lends and checks from there.

**Why it is open.** I did not try a fix. Old marks can go only if a ledger can start from a summary that all nodes agree on, which changes how witnesses catch up, sweep and prove a prefix. Those are the paths that promise F rests on, and
this bug loses nothing and gives no wrong answer. Twins make each mark cost more disk than before.

**What a fix would need,** by reading. No mark can simply be deleted. Each digest is made from the one before and the record, so a new disk checks a link only through all earlier marks. And a witness proves that it holds a prefix by the digest stored at that position (`head_at`).
A fix would add a record that stands for a run of witnessed marks and carries its last digest. A prefix that ends inside such a run could then be neither proved nor refuted, so a shard that comes back from that time would have to count as lost.
The store would also have to drop entries from the middle of a log. Rarer marks would only slow the growth, and delay each withdrawal.

**Smaller fixes,** also by reading. None is both small and safe.

| Option | Why not |
|---|---|
| Leave out the mark under a retention | The mark is what shows that a withdrawal was lost. Until the retention has passed, a rollback could approve a withdrawn decision |
| Let a later mark overwrite the last | A witnessed prefix would change, and a witness reads that as a contradiction and stops |
| Store a run of marks as one entry, and compute their digests | The entry for position N is the store's entry N, in reads, repairs, truncation and backups. It needs a new data format, and a new disk would still fetch and hash every mark |

**A design that keeps every prefix provable,** by reading, and not built. Within a term there is one log, and the term's first mark names that term. So a later mark need not name its entry. It could be a *tick*, whose digest is the one before it plus 1, as an integer.
Any head inside a run of ticks then follows from the run's start in one step. An old disk could still be proved or refuted, and a new disk would fetch only a count. It needs all of these:

| Part | Change |
|---|---|
| Protocol and shard | A new record, written from a new version of the state on, since replicas must agree on every digest |
| `witness/ledger/` | A position is no longer the store's index. Reads, back pointers, truncation, checkpoints, vouchers and backups need a map between them, and the last run lives in the saved state |
| Offers and salvage | Runs in place of records |
| Store | Each tick is still accepted durably, which writes the state. The witness's segments must be rewritten without superseded states, and compaction serves only trimmed groups |

Without the last part the test below would pass, since it measures a new disk, while a running node's `witness/` went on growing. So the test should also measure a node that keeps its disk.
The design rests on no two leaders sharing a term after one ledger prefix, even across rollbacks. `rollback_model` should show that first.

**Test.** `a_witness_keeps_nothing_of_decisions_that_are_past_the_retention` is expected to fail.
