# M22: a decision that outlives the retention breaks a series of exports (open)

**Found by** a model tester of 0.8.0, by reading. The test below is its first case.

**How it shows.** One decision stays open for longer than the retention. `audit export --after` then fails with code 3, and says that part of its period is past the retention, though the earlier exports hold all that was dropped.
With `--allow-gaps` it writes all that is new, and states a gap. Nothing is lost, and no export claims too much.

**Cause.** An export is complete only until its oldest open decision, and the next one begins there.

**Why it is open.** The next export would have to ask for the decisions that were open by their ids, and for the rest from a later time. An export does not record that time, and 0.8.0 refuses one with a field that it does not know. It was not tried.

**Test.** `audits::a_decision_that_is_open_for_longer_than_the_retention_breaks_no_series_of_exports` is expected to fail.
