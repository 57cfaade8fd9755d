# H12: Proofs that repeated a signature stalled other tenants

**Found by** a tester of 0.3.0, a model that did not write the code.

**How it showed.** A tenant posted three chains a second, each link with one signature 3,500 times. A bystander waited 0.3 to 2.7 s.

**Cause.** The effort of admitting a proof was judged by its members, so a padded one was checked on the thread that serves clients. The throttle had no price for proofs
at all.

**Fix.** Effort, weight and price follow `Chain::size`, which counts signatures. So such a proof goes to a helper thread, and is then held back like a founding.

**Test.** `quotas::a_proof_is_held_back_by_its_signatures_and_not_by_its_members` in the server's `front` tests failed before the fix. It shows the price. The thread is
shown only by the first case, since no test asserts a speed.

**Cost.** On a node with several credentials, proving goes at the rate of foundings.
