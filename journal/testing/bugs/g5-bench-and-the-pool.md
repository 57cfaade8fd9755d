# G5: The bench called a full pool a violation

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** A refusal for `decision_bytes` failed the run.

**Cause.** The observer did not take that limit for one that excuses a refusal.

**Fix.** It does, and a limit that the service does not have still excuses none.

**Tests.** The record does not say whether each was seen to fail without the fix. The tester's script passes, unchanged.

- [`a_full_pool_of_memory_is_no_broken_promise`](../../../crates/quorate/tests/bench.rs)
- [`a_limit_that_the_service_does_not_have_excuses_no_refusal`](../../../crates/observer/src/translate.rs)
