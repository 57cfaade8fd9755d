# P23: A thaw missed a revocation once the shard's time had been set back

**Found by** a model tester of 0.5.0's fixes, which did not write them.

**How it showed.** All clocks were an hour fast as a member began to approve a thaw. While he was at the prompt they were corrected, and a revocation began and expired. The thaw executed, and the thief was paid.

**Cause.** The second check read the history from the time of the first, which was now ahead. The first check had the same fault if fast clocks had dated the last thaw and the freeze.

**Fix.** A shard that sets its time back lists that span as a gap. If a check began to read within such a span, it reads again from the span's start, and takes the proposals there by their epoch.
To compare generations would mend only the second check. To read everything twice would bring back [P20](p20-a-thaw-outlasts-its-terms.md).

**Test.** In `revoking::thaws`, `a_revocation_is_seen_although_the_time_is_set_back_at_the_prompt` and `a_revocation_is_seen_although_fast_clocks_dated_the_freeze_and_the_last_thaw` failed before. The tester's script now passes.

**Cost.** The history is read twice in that case, and if the read begins within the gap of a restart.
