# N3: a page that may lag gave a thief's proof

Found by a tester of the work towards 0.4.0, a model that did not write the code.

**How it showed.** After a revocation and a freeze, a page with `may_lag` still had the proof of the thief's approval. The Rust feed of 0.2.0 and 0.3.0 asks for such pages, and 0.2.0's executor paid.

**Cause.** The fence was derived from the clearance, and such a page has none.

**Fix.** The clearance is worked out for every page with proofs, and then left out of one that may lag. Today's Rust client fetches the certificate of any approval that lacks a proof and is not known to be clear.
It waits out a rate limit there, or a page with more held approvals than the rate would never be read. That wait has no test.

**Tests.** `a_page_that_may_lag_keeps_back_the_same_proofs` in the simulator, which was not run on the old code; the tester's script failed there and passes now.
`.ci/old_clients.py` now demands that a running executor of 0.3.0 stops at the fence. It used to get the proof, and was saved only by its own read of the live epoch.

**Cost.** A running executor of 0.3.0 now exits at such an approval, as a restarted one did (N1). An approval past the retention costs one more request.

**Left.** A node that is cut off may not know of a revocation, and still gives the proof of an approval from before it. An old feed also holds pages that it has read ahead. Only upgrading the payer closes those.
