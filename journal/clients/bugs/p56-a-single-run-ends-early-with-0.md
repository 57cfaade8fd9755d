# P56: `executor --once` exited with 0 and left approvals unpaid

**Found by** a model tester of 0.6.0, which did not write the code.

**How it showed.** A shard restarted while the run worked off a backlog. It paid 256 of 600, and said nothing. The rest stayed in the state.

**Cause.** Such a run stops reading the feed once it has caught up, so the committee waited in vain for the reader to reach the new generation. That failure arises inside the machine, and the exit code counted only those from outside.

**Fix.** It exits with 6 if any committee is still failing.

**Test.** `executor::restores::a_single_run_that_a_restart_cuts_from_its_backlog_does_not_say_that_it_is_done` failed before.

**Cost.** None.
