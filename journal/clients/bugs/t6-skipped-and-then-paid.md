# T6: A skipped approval was paid

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** `skip` said so, and then a script's child or a long-lived program paid. Through a symbolic link to its state, a second executor ran too.

**Cause.** Only the first process was killed, a line in the pipe could not be called back, and the lock went by the state's name.

**Fix.** A payment is marked on disk before it starts, so a skip knows whether it came in time, and whole groups are ended: [executor-machine](../executor-machine.md#process-groups). [C7](c7-timeout-child-outlives-its-script.md) was found in that fix.

**Tests.** The record does not say whether each was seen to fail without the fix. The tester's scripts pass, unchanged.

- [`a_skip_returns_once_nothing_of_the_payment_runs_and_says_that_it_had_started`](../../../crates/quorate/tests/users/executor/programs.rs)
- [`a_second_executor_is_refused_under_any_name_and_a_stop_lets_a_payment_finish`](../../../crates/quorate/tests/users/executor/programs.rs)
