# F3: An order by the new command ended a running executor of an earlier 0.4.0

**Found by** a model tester of this release, which did not write the code.

**How it showed.** `executor skip` exited 0. The executor, built from commit 1b36d3dd, exited 1 with "unknown field `excused`", and paid nobody until it was restarted on the new program.

**Cause.** Records had gained fields, and the state's format had stayed at 4.

**Fix.** The format is 5. A state of format 4 is read as it is, and raised only by whoever holds its lock. So beside an older executor an order is refused, as beside one of 0.3.0.

**Test.** `store::a_state_of_format_4_is_read_at_any_time_and_written_only_once_its_executor_has_stopped`. The tester's script now passes.

**Cost.** The executor must be restarted on the new program before it takes an order, and cannot go back.
