# T23: an export said "complete", and was not

**Found by** a tester, a model that did not write the code, on real processes.

**How it showed.** With `--since`, an export lacked a takeover that was vetoed within the period, and one that was still waiting. And of two exports back to back, with the auditor's clock
30 s fast or the shard's 30 s slow, neither had an approval that was made between them.

**Cause.** The history was listed from `--since` by submit-by time, which a proposal can outlive by weeks. And the end of the period was the auditor's clock, while decisions are dated by the shard's.

**Fix.** The listing starts at the earliest time at which a proposal that was open at `--since` can have opened. That is one longest life before, or under safeguards the start of the epoch that was live then,
since a wait has no upper bound. The check before a thaw had the same mistake, and uses the same function. The end of the period is the shard's time, read before anything else, or the auditor's if that is earlier.

An idle shard's time stands still, which would have made the export of a quiet month complete "for NO period". So a read of the feed `from_now` has the leader log its time, if that is over a second old.

**Tests.** `an_export_has_the_proposals_that_were_open_when_its_period_began` and `an_export_is_complete_only_up_to_the_time_of_its_shard`, on processes. The change to the thaw has no test of its own.

**Cost.** `--since` and a thaw list more history: a longest life more, or a whole epoch under safeguards. Consecutive exports can overlap.

**Left.** If the shard's clocks and the auditor's are all ahead, and are then set back, the first export claims too much. The next one lists that span as a restart.
