# L6: One disk from an abandoned time can stop the good nodes (open)

**Found by** a variant of a tester's script, on processes. The tester was a model. Release 0.6.0 has it too.

**How it shows.** Five nodes restart four times, and one disk is copied. All disks then go back to before those restarts, and the fleet rotates and is healthy. One node starts on the copy. It stays up, and the other four exit with "other nodes lack reported records". No clock is wrong.

**Cause.** Of two ledgers that conflict, the one with the lower ballot stops its node. Rounds count sweeps, so the abandoned time wins if it had more.

**What failed.** Rounds that carried the leader's term cured this case. But a term holds the time of day, so one sweep under a fast clock then did the same harm. That was [undone](c14-an-old-disk-outranks-its-shard.md#a-second-fix-which-was-undone).

**Not tried.** A witness that has just started could stop on any such conflict, whatever the ballots.

**The way out.** Empty the disk that was put back, and not those of the nodes that exit. In that run, nothing was then lost.

**Test.** `terms::one_disk_from_an_abandoned_time_with_more_sweeps_stops_no_other_node`, in the simulator, is expected to fail.
