# U3: Under a low rate, an executor with a backlog hardly pays (open)

**Found by** a tester of this release's fixes, a model that did not write them. Before the fix for T17 it stopped outright.

**How it showed.** With 600 approvals and `requests_per_s = 50`, it paid 28 in 35 s after its first burst, and logged nothing. Only `/healthz` failed. At 150 a second it
paid all in 10 s. A signer with a backlog was seen to crawl in the same way, once.

**Cause.** By reading: a refused read makes the lane rest, which drops its proofs. It then fetches 64 certificates at once, which takes all that has refilled, so the read
of the live epoch is refused again.

**Fix.** None was tried, for lack of time. Both the certificates and the live epoch must wait out the limit, or a lane must keep its proofs across a refusal. Nothing is
lost or paid wrongly.

**Test.** `executor::state::an_executor_with_a_backlog_does_not_spend_its_rate_on_refusals` is expected to fail. It passes too if the machine is so slow that the rate is
never met.

**Cost.** None.
