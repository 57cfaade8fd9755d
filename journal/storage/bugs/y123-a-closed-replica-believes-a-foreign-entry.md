# Y123: a closed replica believes a foreign entry, and approvals are lost

> A replica that had lost its checkpoints took a lagging peer's "cannot tell" for an answer. It now asks that peer for its entries as they are.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0.

**How it showed.** A fleet of 0.8.0 had three replicas. The tester wrote a foreign entry, with right checksums, in the place of a vote in node 0's segment, and migrated the fleet. Node 1 was stopped and missed a term. Node 0 then lost its checkpoints, node 2 lost its disk, and all three were started.

Node 0 replayed the foreign entry, led, found that data was lost, and salvaged. Of about 80 confirmed approvals, 42 to 47 read `interrupted`, under a healthy status. At level 7 it was 6 of 77. That showed in 4 runs of 4, although node 1 ran and had the true entry. With no lag, or no foreign entry, all were kept.

**Cause.** `has_enough` in `comparisons.rs` lets a closed replica go on once nobody is silent. A lender whose last term is older than the asker's says that it shares no entry, though it shares the whole prefix.

**Cures that failed on paper.**

| Cure | Why it fails |
|---|---|
| Ask again at a lower position | A reply does not name the position that it answers. So a late "cannot tell" to a resent question passes for the answer to the next one |
| Ask only at the entry's own position | It misses a foreign run with a false term |
| A lagging lender stays silent | It deadlocks a sound shard |

**Fix.** A reply does name its want. So a closed replica puts a second question to each lender that cannot tell, with a want that is one entry longer. Every release since 0.9.0 already answers such a want without looking at any position, as it does for a repair. So no message is new, and the fix works at level 7.
The asker counts a difference if the terms are the same, or if the entry lies within the lender's checkpoint. Any other may be a tail that is yet to be cut. A difference has the usual effect: the replica stays closed, and its log names the other node.

**Cost.** One more round trip for each 256 old entries, only for a closed replica beside a lagging one. If that lender's disk is from another life of the log, and differs in entries from before 0.9.0, the shard now waits until the operator moves that disk aside.

**Tests.** `a_closed_replica_believes_no_foreign_entry_beside_empty_disks` in [`comparisons.rs`](../../../crates/sim/tests/repair/comparisons.rs) has a foreign entry of the true term, and one of a false term. With the planted bug `lagging-lender-is-not-compared`, the node with the true entry stops as diverged. The test beside it has no foreign entry, and the shard must go on.
The tester's script assumed that the shard would serve, and so broke off at `waiting_for_replicas`, having seen no wrong answer in 60 s. A copy that then follows the log's advice and refills the node exits with 0, and the approval reads `approved`.

## Y206: a false term, and a lender with no checkpoint

**Found by** the author of that fix, by reading. The lender's true entry then passed for a tail, and the foreign one was believed.

**Fix.** The two cases leave the same entries, and waiting is safe in both. So every difference counts, unless half of the peers share the asker's log. To count it even then would let one uncut tail stop a sound shard after a power cut.

**Test.** `nor_one_of_another_term_if_the_lagging_replica_has_no_checkpoint_past_it` fails under the planted bug `lagging-lenders-other-term-is-passed-over`. Its first version passed without the fix: it deleted the lender's checkpoint files, and the store still named them. It was not run on real processes.

**Cost.** A sound replica that has lost its checkpoints waits if its only lender has an uncut tail from before 0.9.0. Its log names that node, whose disk the operator can move aside.
