# Y123: a closed replica believes a foreign entry, and approvals are lost

> Open. A replica that has lost its checkpoints takes a lagging peer's "cannot tell" for an answer.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0.

**How it showed.** A fleet of 0.8.0 had three replicas. The tester wrote a foreign entry, with right checksums, in the place of a vote in node 0's segment, and migrated the fleet. Node 1 was stopped and missed a term. Node 0 then lost its checkpoints, node 2 lost its disk, and all three were started.

Node 0 replayed the foreign entry, led, found that data was lost, and salvaged. Of about 80 confirmed approvals, 42 to 47 read `interrupted`, under a healthy status. At level 7 it was 6 of 77. That showed in 4 runs of 4, although node 1 ran and had the true entry. With no lag, or no foreign entry, all were kept.

**Cause.** By reading, `has_enough` in `comparisons.rs` lets a closed replica go on once nobody is silent. A lender whose last term is older than the asker's says that it shares no entry, though it shares the whole prefix.

**Cures.** None was built. Three failed on paper.

| Cure | Why it fails |
|---|---|
| Ask again at a lower position | A reply does not name the position that it answers. So a late "cannot tell" to a resent question passes for the answer to the next one |
| Ask only at the entry's own position | It misses a foreign run with a false term |
| A lagging lender stays silent | It deadlocks a sound shard |

One is left to try. The lagging lender lends its prints, marked as unshared, and the asker counts only a difference within one term. That mark must work at level 7.

**Test.** `a_closed_replica_believes_no_foreign_entry_beside_empty_disks` in [`comparisons.rs`](../../../crates/sim/tests/repair/comparisons.rs). There the foreign entry wins, and the node with the true one stops as diverged. It is expected to fail.
