# P60: `--allow-gaps` passed approvals that went missing during the run

**Found by** a model tester of 0.6.0, which did not write the code.

**How it showed.** With a retention of 15 s, a backlog of 400 and a slow program, the run paid 193 and exited with 0. All had been there when it began.

**Cause.** Only the main feed's pages could end the leave, and not what a committee fetched later.

**Fix.** The retention takes the oldest first. So the leave ends if a committee meets it after one of its approvals was proved in this run. It also ends at an approval that is gone in a generation which began after the feed was read.
Fetching every waiting approval at the start would not have covered what is left in the feed.

**Test.** `executor::restores::a_leave_to_pass_gaps_does_not_cover_a_backlog_that_passes_the_retention_during_the_run` failed before. The rule for a new generation is tested on the machine alone, by `a_leave_to_pass_gaps_covers_a_queued_approval_only_if_it_was_lost_before_the_feed_was_read`.

**Cost.** The retention's order is not exactly the feed's. So a run may stop at an approval that was missing from the start, and must be run again.
