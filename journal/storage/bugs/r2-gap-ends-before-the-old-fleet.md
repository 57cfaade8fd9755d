# R2: A restore's gap ends at its first start, though the old fleet may run on

**Found by** a tester of this release's fixes, a model that did not write them.

**How it showed.** The old fleet approved five decisions and a rotation while the restored one waited for `close-proving`. An export of that period from the restored
fleet said "complete" with no certificate, and `committee show --at` named the older epoch.

**Cause.** `date_restore` extends the gap once, at the first adoption. Closing the proving leaves it.

**Fix.** The leader of a restored shard logs `Hold`, which opens a gap with no end, and `CloseProving` ends it. Only a fleet with a restore's id logs it, so older logs and
restores keep their meaning. A shard that is rebuilt during the hold logs it again, which no test covers.

**Not taken.** Stretching the restore's own gap needs no new state. But a backup compares the end of the last loss, and would have refused its own directory once proving was closed.
And a log does not say whether its restore had a hold. So holds are kept apart from the other gaps.

**Test.** `restored_fleets::no_export_is_complete_for_the_time_in_which_the_old_fleet_ran_beside_the_restored_one`.

**Cost.** A command and a field in format 5. No export is complete for the time of a hold, even if the old fleet was off, and `--at` has no answer for it. A watch may report the
gap twice, with and without its end.

**A hole in the fix.** With one node down and one clock 5 s slow, the next tester rotated just after the closing. The hold ended by the clocks' likely time and the epoch was dated by the log's, so it lay
within the gap and passed for a proved one: `--at` named the wrong epoch.

My first cure dated no epoch before the end of a hold. The tester after that closed proving beside a clock that was a day fast, and every later epoch was dated tomorrow. So dates are left alone, and the
inference is gone: within a loss, `--at` has no answer, whatever was proved. `verify --at` of the saved chain has one. `a_later_epoch_within_a_loss_does_not_show_that_none_is_missing` and
`a_fast_clock_at_the_end_of_a_hold_misdates_no_epoch` failed before. `after_a_restore_no_key_that_could_sign_is_left_out` now asks the saved chain for that time.
That took the answers for a rebuilt shard's whole past too, as the next tester showed. Its gap begins at 0, so the inference stays for such gaps: `a_shard_that_has_lost_all_its_history_still_knows_its_earlier_epochs_unless_it_was_restored`.

During the hold, a refused `audit export` advised a `--since` in the year 9999. It now names `fleet close-proving`, which the first test checks.
