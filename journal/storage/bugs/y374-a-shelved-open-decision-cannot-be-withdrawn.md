# Y374: a shelved open decision cannot be withdrawn while the stores are down (open)

> The command line reads a decision before it votes. If the pack is lost, that read also calls an open decision `interrupted`.

**Found by** a tester, a model that did not write the code, on unchanged processes. It came with the fix of [Z40](z40-an-open-decision-filled-the-disks.md), whose manual said that such a decision still takes votes.

**To reproduce it.** Leave an open decision's entry to the shelf, by the first three steps of [Y372](y372-a-shelved-open-decision-stops-a-signer.md). Move both stores away, or delete their packs. Then run `quorate decision approve`, `reject` or `withdraw`.

**How it showed.** With the stores down, all three failed with `busy`, in 2 runs of 2. With the pack lost they failed for good. The API then answered a read of the certificate with 410 and `interrupted`, and said that the decision would never be judged. That is a wrong answer: votes that were sent straight to the API went on to approve it.

**Cause.** The commands first read the certificate. `View::entry` in the core's `shard/shelf/reads.rs` gives the same answer for a lost entry whether or not its decision has ended.

**Fix.** None was tried. The manual now states the case.

**Test.** `a_decision_that_can_still_pass_does_not_read_interrupted_once_its_pack_is_lost` in [`stalls.rs`](../../../crates/sim/tests/scripts/shelf/stalls.rs) is expected to fail. It shows the wrong answer. The command line's failure has no test.
