# C20: A watch that last saw fast clocks missed a restore, and what followed it

**Found by** a tester, a model that did not write the code, on real processes.

**How it showed.** After a backup, the nodes ran an hour fast, and a watch saved its state. The backup was restored under right clocks, and a decision was approved. The watch resumed, said that nothing was missing, and never showed that decision.

**Cause.** A watch takes a gap for news only if it reaches the time of its last page. When a time is set back, that leaves such a gap. Here the fast spell was in the part that was lost, so every gap ended earlier.

**Fix.** Each generation begins with a gap. So if the generation has changed and no gap is late enough, the watch takes every gap but the retention's for news, and reads the history from the first. Python does the same.

**Tests.** `a_watch_that_last_saw_fast_clocks_tells_of_a_restore_and_what_followed` failed before, in Rust and in Python. The tester's script now passes.

**What that missed.** A restart under slow clocks leaves a gap with no end, which was then late enough for ever. The next tester showed it. Only a gap that the watch has not seen now counts, and `so_it_does_if_an_older_gap_has_no_end` failed before.
A third tester resumed the watch while the fleet was on hold. That gap has no end either, so only it was named. It now counts by its start, and `a_watch_that_resumes_during_the_hold_also_names_the_loss_before_it` failed before. Python has both changes, and a test of neither.

**Cost.** In that case the watch also reports older losses again, and may repeat events.

**Left.** If the watch stays off until the false date has passed, and most of the shard then restarts, that gap is late enough and hides the other. `so_it_does_if_the_restored_fleet_has_restarted_since_the_false_date` is expected to fail.
By what a state holds, that is just like a watch that began after the restore. It would have to keep every loss that it has seen. But gaps have no names, their dates change as proving is closed or as they merge, and no earlier state has them. Each mismatch would stop a watch with a false loss.

**Closed** in 0.8.0 by [the lineage](../lineage.md). A watch no longer judges gaps by their dates. The test that was expected to fail passes.
