# Y370: a damaged proof passes for a gap (open)

> A balancer that damages an approval's proof, in place of stripping it, still makes a Python payer that allows gaps pass that approval for good.

**Found by** a tester, a model that did not write the code, on unchanged processes, while it tested [the fix of K13](k13-a-balancer-passes-an-approval-off-as-gone.md). The fixer had listed the case, but the changelog and the threat model said that it could not happen.

**To reproduce it.**

1. Start one node, found a committee, and approve a decision.
2. Put a proxy before the node. On a page of `/v1/outcomes`, have it replace that approval's proof with `{}`, or delete any one field of the proof.
3. Follow the committee's feed through the proxy with Python's payer, with `allow_gaps`, and save its places.
4. Let the proxy pass everything unchanged, and start the payer again from its saved places.

**How it showed.** The feed told of a gap with the cause `loss`, and named the outcome as `unrecognized`. The approval never came again, although no node had signed that it was gone. The tester's proxy changed one random field of some answers. That lost an approval in 33 of 421 rounds, and only by this kind of change. TypeScript has the same core, and was not run.

**Cause.** A page's signature does not cover the proofs. A proof that cannot be read is taken for one of a newer release, and that path does not ask `Reader::why_gone`.

**Fix.** None was tried. The tester proposed that the client core's `checked.rs` first fetch the certificate by itself, as it does for an approval with no proof. A balancer can damage that answer too, so the payer must then wait, and not move on. The changelog and the threat model now state the case.

**Test.** `a_payer_that_allows_gaps_pays_an_approval_whose_proof_was_damaged_on_one_page` in [`payer.rs`](../../../crates/sim/tests/clearance/payer.rs) is expected to fail. It gives the client core a page whose proof could not be decoded, and runs neither Python nor TypeScript.
