# M76: After a policy's slow start, one backlog kept every place

**Found by** a model tester. It came with the fix of [M49](m49-a-slow-policy-was-throttled.md), and was never released.

**How it showed.** A long-lived policy took 20 s to start, beside one committee's backlog. Long after that, all 30 decisions of another committee expired.

**Cause.** The signer times only lines with no queue before them. The first had the start in them, and under a backlog no other was timed.

**Fix.** The line that is given next after a timed answer checks it. The latency counts for at most twice the average of those checks. To drain the queue now and then would also correct it, but only after the harm, and it would idle a policy that judges many lines at once.

**Cost.** A policy that answers most lines at once and others slowly can be given fewer at a time.

**Test.** In `one_slow_start_of_a_policy_gives_no_backlog_more_places_for_good`, 199 lines went before the other committee's. It demands under 100.
