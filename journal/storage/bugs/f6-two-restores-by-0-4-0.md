# F6: After two restores by 0.4.0, the first one's hold was called complete

**Found by** the fixer of [F5](f5-a-second-restore-forgets-a-hold.md), who left it.

**How it showed.** A history had no gap for the time in which the first lost fleet may have run beside its successor.

**Cause.** 0.4.0 noted no holds, and the upgrade makes up only for the last.

**Fix.** A shard still knows when each restored fleet first started. If the next started before any hold was noted, a history shows a gap between the two starts. It is derived at each read, so nothing stored changes,
and fleets that 0.5.0 has upgraded get it too.

**Test.** `restores::the_first_hold_of_a_fleet_that_was_restored_twice_is_a_gap` failed before. It was not run on real processes.

**What failed.** I first asked each restore for a hold of its own. One from a backup that was taken on hold has none, so its whole life became a gap. `a_hold_that_a_backup_carries_on_leaves_no_gap_after_its_end` showed it.

**Cost.** The gap covers the whole life of the fleet in between, since its order is gone. Its decisions are all still there, but no export of that time is called complete, and `--at` has no answer in it.
The old log may have the closing, as in [F4](f4-an-upgrade-calls-a-restored-life-lost.md). But replicas could agree on it only by a new command, and so a new format.
