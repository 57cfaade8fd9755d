# G10: the witness's store is never trimmed

**Open.**

**Found by** a tester, a model that did not write the code.

**How it showed.** Under a retention of 5 s, one member opened and withdrew 7,122 decisions. Long after, a node with a new disk and no replica of that shard held 196 KiB of them in `witness/`.

**Cause.** An outcome that must survive the loss of its shard's disks adds a mark to the shard's ledger. A ledger is a hash chain that every node keeps from its first record, and lends and checks from there.

**Why it is open.** I did not try a fix. Old marks can go only if a ledger can start from a summary that all nodes agree on, which changes how witnesses catch up, sweep and prove a prefix. Those are the paths that promise F rests on, and
this bug loses nothing and gives no wrong answer. Twins make each mark cost more disk than before.

**Test.** `a_witness_keeps_nothing_of_decisions_that_are_past_the_retention` is expected to fail.
