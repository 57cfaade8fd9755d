# T7: Two copies of one payment ran at once

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** After SIGTERM and a restart, both paid. A long-lived program that gave a reason of 175 bytes was killed, and another payment was sent four times.

**Cause.** A program outlived its executor, and a long answer was taken for a broken program.

**Fix.** A guard process ends every group, and holds the lock until they are dead: [executor-machine](../executor-machine.md#process-groups). A long reason is one failure.

**Tests.** The record does not say whether each was seen to fail without the fix. The tester's scripts pass, unchanged.

- [`no_program_outlives_an_executor_that_is_stopped_or_killed`](../../../crates/quorate/tests/users/executor/programs.rs)
- [`a_long_reason_is_one_failure_and_does_not_end_the_program`](../../../crates/quorate/tests/users/executor/programs.rs)
