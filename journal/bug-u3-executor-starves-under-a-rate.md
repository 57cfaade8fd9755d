# U3: Under a low rate, an executor with a backlog hardly paid (partly open)

**Found by** a tester of this release's fixes, a model that did not write them. Before the fix for T17 it stopped outright.

**How it showed.** With 600 approvals and `requests_per_s = 50`, it paid 28 in 35 s after its first burst, and logged nothing. Only `/healthz` failed. At 150 a second it
paid all in 10 s. A signer with a backlog crawled in the same way.

**Cause.** A refused read made the lane rest, which drops its proofs. It then fetched 64 certificates at once, which took all that had refilled, so the read
of the live epoch was refused again. A signer likewise began a decision anew at any refusal among its five requests.

**Fix.** Their requests wait out the rate in turn, as in [P2](bug-p2-a-rate-stops-a-freeze.md). A live epoch that comes late still starts no payment.
A signer's approval must not wait behind its last look at the committee. So one that is refused keeps its signature, looks again and is resent, one at a time. The signer's two ways of voting now share that code.

**Test.** In `executor::rates`: `an_executor_with_a_backlog_does_not_spend_its_rate_on_refusals`, which paid 20 of 120 without the fix, and `a_signer_with_a_backlog_gives_up_no_decision_for_its_rate`, which also failed.

**Cost.** None.

**Open, at the lowest rates.** At one request a second the next tester's signer approved nothing, 5 times of 5, and an executor paid nothing. Each try's last look at the committee takes the request that the vote
needs, and a vote that waited for the next would rest on an old look. No fix was tried. `a_signer_approves_at_one_request_a_second` is expected to fail.
