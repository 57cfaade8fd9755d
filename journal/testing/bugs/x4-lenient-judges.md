# X4: Judges that excused too much

**Found by** a reviewer of 0.3.0, a model that did not write the code, by reading.

**How it showed.** No test failed, which was the fault. Under any retention the simulator's reader of the feed could miss any outcome, so it would have passed [B6](../../storage/bugs/b6-feed-after-repair.md).

**Cause.** An excuse was a flag for the whole run, where the promise gives it only to what a loss or the retention can have taken.

| Judge | It excused | Now |
|---|---|---|
| `sim/src/executor.rs` | Every skipped outcome and missing proof under a retention, and every outcome after one gap | Only a decision that was signed before the loss, or a whole retention before that page |
| `check/src/feed.rs` | Any gap in a second reading, under a retention or after any shard's gap | The gap's own cause must have befallen that shard too |
| `check/src/committee/references.rs`, `sim/src/faults/bounds.rs` | See [X3](x3-weakened-tests.md) | Narrowed there. A reference is free only after a loss or a retention since its own decision was sent, as promise U says |
| `sim/src/stalls.rs` | A stall, if the nodes that it needs are damaged, low on disk, or at either end of a cut | A low disk only once it takes no more writes |

**Tests.** `a_gap_in_a_second_reading_needs_its_own_cause_too`, among the checker's doctored histories. It was not run on the old judge. Seeds 0 to 2,499 passed under the stricter judges at `2233055`.

**What went wrong.** Beside a change that keeps a held approval's proof off pages that may lag, three of those seeds failed on a missing proof. The feed was right, and the judge knew
of such proofs only on pages with clearances. It now excuses any approval that is not shown as clear, but only in a committee where a revocation was proposed.

**Still lenient.**

- The judge of stalls still excuses both ends of a cut, since a broken link at a replica that never restarted can hold up an election. It takes a node's own word that its disk is full.
- The checker takes a gap of the retention under any retention, since its history does not say how old the missing outcomes were. The bench looks for no missed approval once any shard has had a gap.

## The audit and lagging pages

A page that may lag keeps a held approval's proof back, and has no clearance to say so. `audit/run` reported that as a broken rule. I excused it in any committee that revoked a key, and the audit's own lie
`proof_is_withheld` then passed, so that is taken back. The excuse now asks the judge of clearances whether an epoch that holds this very approval can have been live by the time
of the reply. `test_a_lagging_page_may_keep_back_the_proof_of_a_held_approval` failed before that. The lie `lagging_page_keeps_a_proof_before_the_revocation` shows that it excuses no more.
