# T17: one `limit_reached` ended the executor

Found by a tester, a model that did not write the code.

**How it showed.** A tenant's own service used up its rate for three seconds, and its executor exited with 3.

**Cause.** Only an unknown answer was tried again.

**Fix.** A limit counts as no answer: the executor says so and tries again, and its health check fails while a payment or a shard waits. With `--once`, a refused read of the feed still exits with 3.

**Test.** `an_executor_outlives_a_rate_limit` failed on the old binary.
