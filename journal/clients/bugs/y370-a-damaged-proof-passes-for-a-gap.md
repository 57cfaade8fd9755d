# Y370: a damaged proof passes for a gap

> A balancer that damaged an approval's proof, in place of stripping it, made a Python payer that allows gaps pass that approval for good. The payer now fetches the certificate by itself, and never passes an approval that it cannot read.

**Found by** a tester, a model that did not write the code, on unchanged processes, while it tested [the fix of K13](k13-a-balancer-passes-an-approval-off-as-gone.md). The fixer had listed the case, but the changelog and the threat model said that it could not happen.

**To reproduce it.**

1. Start one node, found a committee, and approve a decision.
2. Put a proxy before the node. On a page of `/v1/outcomes`, have it replace that approval's proof with `{}`, or delete any one field of the proof.
3. Follow the committee's feed through the proxy with Python's payer, with `allow_gaps`, and save its places.
4. Let the proxy pass everything unchanged, and start the payer again from its saved places.

**How it showed.** The feed told of a gap with the cause `loss`, and named the outcome as `unrecognized`. The approval never came again, although no node had signed that it was gone. The tester's proxy changed one random field of some answers. That lost an approval in 33 of 421 rounds, and only by this kind of change. TypeScript has the same core, and was not run.

**Cause.** A page's signature does not cover the proofs. A proof that cannot be read is taken for one of a newer release, and that path does not ask `Reader::why_gone`.

**Fix.** An approval whose proof cannot be read now counts as one with no proof. So the client core fetches its certificate by itself. If that cannot be read either, the fetch of the page fails, and the reader's place stays. Only a node's signature that the approval is gone makes a gap.

**Cost.** One more request for each such approval. An approval that really needs a newer client now holds up that shard's feed until the client is upgraded, even with `allow_gaps`. It was a gap before. The reader cannot tell that from damage, so it waits.

**What is left.** A balancer can still have a rejection, a withdrawal or an expiry named as `unrecognized`, or told as a gap. No payment depends on those.

**Tests.** `a_payer_that_allows_gaps_pays_an_approval_whose_proof_was_damaged_on_one_page` in [`payer.rs`](../../../crates/sim/tests/clearance/payer.rs), which was expected to fail. `test_a_feed_never_passes_an_approval_that_it_cannot_read` in [`test_new_values.py`](../../../clients/python/tests/test_new_values.py) runs Python through a proxy against a real node. It replaces a case that demanded the gap. TypeScript has the same core, and was not run.
