# F4: An upgrade called all the life of a restored fleet lost

**Found by** a model tester, which did not write the code.

**How it showed.** Commit 1b36d3dd restored a fleet and closed proving. After the upgrade, no export was complete and `--at` had no answer, from the restore until the upgrade.

**Cause.** That commit noted no [hold](r2-gap-ends-before-the-old-fleet.md). The first new leader began one and ended it at once, by its own clock.

**Fix.** Such a hold ends at the time of the entry that closed proving. The leader, or a restore, finds it in the old log: by halving up to the backup's last term, and then forward through the hold,
in which a fleet logs next to nothing (`core/shard/closing.rs`). The time goes into the command that 0.5.0 already had, so no format changes.

| Option | Verdict |
|---|---|
| Note the time as the old entry is replayed | Checkpoints of that commit lack it, and replicas would differ |
| No gap if proving was closed | The time in which the old fleet may have run would stay "complete" |
| The deadline of the order that closed proving | Release 0.5.0 took it, and so called up to six hours lost. We wrongly thought that the whole log would have to be searched |
| **The time of that entry** | Chosen. The deadline stands in if that part of the log is damaged or past the retention |

**Tests.** `formats::restored::the_time_of_its_hold_becomes_a_gap_and_the_time_since_does_not` and `its_backup_its_home_and_its_executors_state_keep_their_meaning` now ask about the time between the closing
and the deadline. Both failed before. The tester's script now holds, unchanged.

**Cost.** One blocking read of the log at the upgrade, of at most 64 MiB. A fleet that 0.5.0 has already upgraded keeps its longer gap: that is in its log, and readers rely on gaps never shrinking.
It says that the fleet cannot know, so no answer in it is wrong.
