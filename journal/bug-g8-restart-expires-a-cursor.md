# G8: one restart expires a recent cursor

**Open. Found by** a tester, a model that did not write the code, on real processes. This is the row's first half.

**How it showed.** A watcher was two events behind. Half a minute later the shard's leader was restarted, and led again. The cursor got `cursor_expired`, under the same generation.

**Cause.** Events are in memory only. A replica that starts from a checkpoint has none from before it.

**Why it is not fixed.** The checkpoint would have to hold the last events and the epochs that they name, up to 8 MiB, and be equal on all replicas, which now keep different numbers of them. That was not tried.
The answer is true, promise W allows it, and the shipped clients recover from the history.

**Test.** `a_cursor_that_is_two_events_old_outlasts_the_restart_of_one_node`, in the simulator, is expected to fail.
