# C13: A loss that fast clocks have dated refuses later exports

**Found by** a tester, a model that did not write the code.

**How it shows.** A backup is taken while all clocks are 400 days fast, and restored under right ones. An export of the last second then exits with 3, naming a loss that ends in 400 days.

**Cause.** `Recovery::add_gap` orders the two ends of a gap, so one from the log's false time to the present becomes one from the present to the false time. Setting the time back leaves it. The hold is dated at the false time too, so it does not say when proving was closed.

**Fix.** The log notes when a recovery finds the clocks behind it. A history then ends that loss when the time was set back, or when proving was closed if that is later (`state/holds/misdated.rs`). The leader finds the closing in its log, as for [F4](../../storage/bugs/f4-an-upgrade-calls-a-restored-life-lost.md). The stored dates are named as well once they have come, since in the twin the log was right and the clocks are slow. Nothing stored changes.

**Tests.** `no_loss_reaches_into_the_future_after_a_backup_under_fast_clocks`, which now logs the hold and is told of the closing as a leader is, and on real processes `a_backup_under_a_fast_clock_bars_exports_of_what_was_lost_and_of_nothing_later`. Both failed before.

**Cost.** One blocking read of the log on each node that comes to lead such a shard.

**Still refused until the false date.** A loss whose recovery ran under the fast clocks too, one that only the restoring machine's clock dated, and a rollback that also dropped rightly dated items. Each has a twin in which the dates are true and the clocks are now slow, so a shorter gap could hide a loss. `no_loss_reaches_into_the_future_after_a_restore_under_fast_clocks` is expected to fail.

**Closed in 0.8.0,** by [the uptime](../uptime.md), which replaces all the above. A loss or a hold ends at an uptime, which no false date moves. The tests that were expected to fail now pass.
