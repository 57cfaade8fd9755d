# G8: one restart expires a recent cursor

**Found by** a tester, a model that did not write the code, on real processes. This is the row's first half.

**How it showed.** A watcher was two events behind. Half a minute later the shard's leader was restarted, and led again. The cursor got `cursor_expired`, under the same generation.

**Cause.** Events were in memory only. A replica that started from a checkpoint had none from before it.

**Fix.** A checkpoint of format 5 holds the last 256 events, or as many as name 256 KiB of epochs. Replicas compare their checkpoints, so that is no more than any of them keeps.

**Test.** `a_cursor_that_is_two_events_old_outlasts_the_restart_of_one_node`, in the simulator, was expected to fail, and the tester's script now passes. `bounds::a_replica_saves_the_same_events_wherever_it_began_and_however_few_it_keeps` guards the comparison.
`bounds::a_watch_resumes_exactly_or_says_that_it_cannot` expected a restart to expire a cursor five events old. It now wants those events back, and the refusal after 256 more.

**Cost.** A checkpoint grows by about 13 KB, and by the epochs. The last events' ids and outcomes stay in it past the retention. The epochs count for each event, so a restart still expires a cursor from before a rotation of over about 330 members.

**What failed.** The larger checkpoints first came less often, since the log must grow by 16 times the last one. `a_leader_whose_base_is_past_repair_still_refills_a_follower` showed that, and the events no longer count for it.
