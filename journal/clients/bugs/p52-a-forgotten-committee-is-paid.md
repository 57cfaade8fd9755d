# P52: A running executor paid a committee after `committee forget`

**Found by** a model tester of 0.6.0, which did not write the code.

**How it showed.** It had paid the committee once. It paid every later approval too, until the committee rotated or the executor restarted.

**Cause.** A missing pin counted as agreeing with the epoch in memory, so nothing asked again whether the committee was chosen.

**Fix.** Each read of the live epoch asks that first.

**Test.** `executor::state::a_running_executor_pays_no_committee_that_is_forgotten` failed before.

**Cost.** One more read of the pin for each payment or batch.
