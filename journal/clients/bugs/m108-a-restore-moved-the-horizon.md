# M108: After a restore, an executor refused each new approval as older than its state

**Found by** a tester, a model that did not write the code. The last fix of [Y12](y12-a-skipped-approval-was-paid.md) had brought it in, and no release has it.

**How it showed.** A state began with no option after a backup, and other committees of its shard had outcomes between the two. It paid. After a restore, a decision that was opened just then failed with "it opened before this state's first run". The error's advice to delete the state would have dropped approvals that nobody had paid.

**Cause.** A state's horizon is the shard's time at its first read. Fast clocks may have dated older decisions after that, so each outcome up to the newest number of that read raised the horizon to its own date. That rule never ended, and a restore gives those numbers out again.

**Fix.** The horizon is final once the state has read up to that number. If the shard begins another generation before then, what opened in the present one raises nothing, and the horizon is also final at the end of the feed.

The tester also saw that the horizon waited for the next save. A daemon that was killed just after "caught up" took a new one, and refused what had opened meanwhile. It is now saved before its page is used.

| Option, by reading only | Why not |
|---|---|
| Ignore the outcomes of later generations | Generations have no order |
| Ignore only those of the present generation | A restored fleet may restart before the executor reads it |
| Stop at the first page that reports a loss | An older approval with a fast date, which the state had yet to read, would be paid again |

**Cost.** A first run syncs its state once or twice more for each shard, and once for each page that raises the horizon.

**Left, by reading.** A new approval is still refused if the first read was cut short, and the fleet was both restored and restarted before it went on. So is one that opens while the shard's time is behind the horizon, after fast clocks. Neither pays anything twice, and `--once --from-start` is the way out.
Both have a test in `record.rs` that is expected to fail. We left them, since each cure lets more be paid and neither is small.

| Case | Why the state cannot tell today | Cure |
|---|---|---|
| A restore and a restart | The approval has an unknown generation and a date past the horizon. So has an old one from a generation whose clocks were fast | The feed would have to say which generations came before the first read |
| Fast clocks | A new and an old decision can have the same date | The state would have to keep the id of each old decision that has a fast date, in place of one date |

By reasoning, the second cure would pay twice where the present rule refuses. Suppose that fast clocks dated two decisions 300 and 900, that a lost state paid both, and that a resume then lost the first one's approval. A new state reads only the second. When the first is approved again, its date, its generation and its place in the feed are those of the new decision in the test. Only the raised date bars it. So the state cannot know, and it refuses and says so.

**Tests.** `a_state_that_began_after_the_backup_pays_what_the_restored_fleet_approves` and `a_first_run_that_is_killed_as_it_catches_up_still_counts_as_the_first` in [`lost_states.rs`](../../../crates/quorate/tests/users/executor/lost_states.rs). A unit test in [`record.rs`](../../../crates/executor/src/record.rs) covers a restore amid the first read.
