# L6: One disk from an abandoned time can stop the good nodes

**Found by** a variant of a tester's script, on processes. The tester was a model. Release 0.6.0 has it too.

**How it showed.** Five nodes restart four times, and one disk is copied. All disks then go back to before those restarts, and the fleet rotates and is healthy. One node starts on the copy. It stays up, and the other four exit with "other nodes lack reported records". No clock is wrong. The abandoned node also listed its own epochs: in one run, 141 lists seated a member who had been removed.

Seed 65026622 of release 0.7.0 was the same. Both timelines had reached round 2, and the abandoned one had the higher tiebreak. The simulated operator gave up the ledgers of the nodes that exited, and a reported epoch was lost.

**Cause.** Of two ledgers that conflict, the one with the lower ballot stops its node. Rounds count sweeps, so the abandoned time wins if it had more.

**What failed.** Rounds that carried the leader's term cured this case. But a term holds the time of day, so one sweep under a fast clock then did the same harm. That was [undone](c14-an-old-disk-outranks-its-shard.md#a-second-fix-which-was-undone).

**Fix.** [Only a sure witness can say which timeline is live](../timelines.md). With none, the shard waits for an operator.

**Tests.** `timelines::` in the simulator's scripts, and on processes. `an_abandoned_disk_stops_only_its_own_node` has that seed's schedule.
