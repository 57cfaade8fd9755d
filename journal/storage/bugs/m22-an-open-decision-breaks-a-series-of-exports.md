# M22: a decision that outlives the retention breaks a series of exports

**Found by** a model tester of 0.8.0, by reading. The test below is its first case.

**How it showed.** One decision stays open for longer than the retention. `audit export --after` then fails with code 3, and says that part of its period is past the retention, though the earlier exports hold all that was dropped.
With `--allow-gaps` it writes all that is new, and states a gap. Nothing is lost, and no export claims too much.

**Cause.** An export is complete only until its oldest open decision, and the next one begins there.

**Fix.** We had thought that an export must record more, in a field that 0.8.0 would refuse. But its bookmark is enough. If the feed from there has no gap, nothing that has opened since is dropped,
and each proposal that the file shows as open is still known, then all that is gone had ended before, and the series holds it. The next export checks that at its start and again at its end.
It then states no gap, and claims to be complete only from where the retention ends.

**Test.** `audits::a_decision_that_is_open_for_longer_than_the_retention_breaks_no_series_of_exports` was expected to fail. It now goes on to drop an outcome that no export holds, and demands the refusal.

**Cost.** A few more reads, only in this case.

**With `--until`.** That file lacks what opened later, so at first the next export always failed. It now goes on if the retention's gap ends before that time. The gap is the whole shard's, and ends with the last time to submit by of what was dropped. So past that it cannot know, and fails.
`a_series_of_exports_with_ends_outlasts_the_retention_of_what_they_hold_and_of_no_more` has both sides.

**An end that cuts nothing off (K96).** A quiet committee's series failed on other committees' history. Now the exporter looks whether any decision lies after `--until`, and writes no end into the file's first line if none does. The next export then judges by the bookmark alone. The last line still has the period, and 0.10.0 reads the file, as it would not one with a new field. It costs one more read. `such_a_series_outlasts_the_retention_of_another_committees_decisions` was expected to fail, and now passes.

`so_it_does_if_its_end_has_cut_off_a_decision_that_is_kept` is what is left, and is expected to fail. A cure needs the end of the gap for each committee. So does [Y371](y371-a-neighbours-decision-breaks-a-quiet-series.md), in which the neighbour goes on deciding after the export.
