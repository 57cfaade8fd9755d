# Y101: one disk of a copy wins each shard on which the original did not rotate

> Forks were judged for each shard's ledger alone, so an epoch on one shard protected no other. A node now compares all its ledgers with the fleet's before it passes any on.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0.

**How it showed.** A running fleet of five nodes and two shards was paused, copied and resumed. The original rotated a committee on shard 0, and approved a payment of a committee on shard 1. The copy was started, and rotated that second committee. Node 0 of the original then started on the copy's disk.

In a running fleet that node exited, and said that it held another timeline and had changed nothing. After a power cut, only shard 0 said `FORKED`. Either way the paying committee was now at the copy's epoch, and the approval read `interrupted`. That stayed so after `--give-up-timeline`, under a healthy status. It showed in 3 runs of 3 after a power cut, and in 4 of 5 in a running fleet. It did not if the original had rotated on the payment's shard.

**Cause.** `adopt_best` in the witness's `poll.rs` judges one ledger. A node offers its other ledgers, and votes with them, before one of its ledgers is proved foreign and even afterwards. So a quiet shard has no protection at any age. This goes beyond [a copy that wins](../a-copy-that-wins.md), which needs an original that only decided.

**Fix.** From level 9 on, a witness [compares what it started with](../comparing-a-start.md) before that leaves the node.

**Tests.** `a_copy_wins_no_shard_once_the_original_has_rotated_on_any` in [`other_shards.rs`](../../../crates/sim/tests/scripts/timelines/copies/other_shards.rs) draws the fleet, a power cut or none, an approval or none, and an empty or lagging neighbour that meets the copy's disk first. With the planted bug `timelines-each-ledger-counts-alone`, 33 of its 40 seeds fail. The tester's script exits with 0, after a power cut and in a running fleet.

## What is left

These cases were left as Y205. [Its own file](y205-a-copy-only-extends-the-original.md) says what has become of them.

- **A copy that was resumed with its memory,** and has recorded nothing on the shards where the original has rotated, still wins. After a power cut no design can do better. Its disk has shard 0 short and shard 1 long, and so has C's in this execution of five nodes: an epoch on shard 0 passes on A, B and D. The disks of A and B are copied. An epoch on shard 1 passes on A, B and C. A and B go back, and the power fails. Only two disks are lost, so that second epoch must stand. This twin is by reasoning, and no test runs it. In a running fleet the shard's leader could tell the two apart, which was not built.
- A node that lacks the roster is given the fleet committee's ledger once a plain majority agrees. That can be the copy's, if the copy's disks, empty ones and nodes that missed the original's epoch are a majority, while all the others are down.
- A copy that was made at level 8 compares nothing until it hears a frame of level 9.
- `--give-up-timeline` with the number of one shard keeps the copy's other ledgers, which then win. The status advises that form only if the shards are split among the nodes in different ways.
