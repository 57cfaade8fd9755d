# Y101: one disk of a copy wins each shard on which the original did not rotate

> Open. Forks are judged for each shard's ledger alone, so an epoch on one shard protects no other.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0.

**How it showed.** A running fleet of five nodes and two shards was paused, copied and resumed. The original rotated a committee on shard 0, and approved a payment of a committee on shard 1. The copy was started, and rotated that second committee. Node 0 of the original then started on the copy's disk.

In a running fleet that node exited, and said that it held another timeline and had changed nothing. After a power cut, only shard 0 said `FORKED`. Either way the paying committee was now at the copy's epoch, and the approval read `interrupted`. That stayed so after `--give-up-timeline`, under a healthy status. It showed in 3 runs of 3 after a power cut, and in 4 of 5 in a running fleet. It did not if the original had rotated on the payment's shard.

**Cause.** By reading, `adopt_best` in the witness's `poll.rs` judges one ledger. A node offers its other ledgers, and votes with them, before one of its ledgers is proved foreign and even afterwards. So a quiet shard has no protection at any age. This goes beyond [a copy that wins](../a-copy-that-wins.md), which needs an original that only decided.

**Cures.** None has been tried. A node would have to show that none of its ledgers is foreign before any of them counts.

**Test.** `a_copy_wins_no_shard_once_the_original_has_rotated_on_any` in [`timelines.rs`](../../../crates/sim/tests/scripts/open_bugs/timelines.rs). It is expected to fail.
