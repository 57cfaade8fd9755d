# C15: a loss that went back into a spell of fast clocks left lost approvals in no gap

**Found by** a tester, a model that did not write the code, on real processes.

**How it showed.** A backup, or a copy of a shard's disks, was taken while its clocks were an hour fast. They were corrected, a decision was approved, and the copy was put back. An export of that time lacked the approval and said "complete".

**Cause.** A loss began at the old log's time. But the lost part had set the time back, and dated its items earlier.

**Fix.** There are three signs of that, and each begins the gap earlier.

| Sign | The gap begins |
|---|---|
| The recovery finds the clocks behind the log | At the start of time |
| The witnesses hold a generation that the log never had | The same, since nothing says why it began |
| The log is 10 s or more ahead of the clock that dated its backup | With the backup. The restore logs a second, empty lost period for that |

The first two change only answers (`state/holds/misdated.rs`), so they also mend a shard to which it has happened.

**Tests.** The simulator's `a_loss_that_goes_back_into_a_spell_of_fast_clocks_covers_what_followed_their_correction` has a restore and a rollback, each before and after the false date. `a_backup_under_a_fast_clock_bars_exports_of_what_was_lost_and_of_nothing_later` runs real processes. At first the second sign was not used on a shard that had been rebuilt, and `a_rebuilt_shard_that_is_rolled_back_into_a_spell_of_fast_clocks_owns_up_to_what_followed` failed.

**Cost.** After either of the first two signs, `--at` has no answer for any earlier time, and exports of one need `--allow-gaps`. The second also follows a rollback past a mere power cut, and any rollback of a rebuilt shard that had begun a generation before its rebuild. A backup that takes over 10 s to reach a shard has its loss begin that much earlier.

**Left.** If the machine that took the backup was as fast, and the restore comes after the false date, there is no sign. In the twin all clocks were right, and the backup was taken at that date. `a_loss_covers_what_followed_a_backup_that_every_clock_misdated` is expected to fail.

**Closed in 0.8.0,** by [the uptime](../uptime.md), which replaces all the above. A loss has no start, so no sign is needed. The tests that were expected to fail now pass.
