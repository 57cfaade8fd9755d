# J28: a replica that cannot start does not ask a stand-in for its entries (open)

**Found by** the simulator, in seed 170092751 at `06be4e2e`.

**How it showed.** In a shard of three, one voter was down, and a stand-in was following the log as a learner. The leader was then destroyed, and the third voter lost segments of its log.
When both voters started again, the third waited for 28 entries, and said that no replica lends them. The judge found such an entry on the stand-in. The shard stayed down.

**Cause.** A repair asks the members that its replica knows, its leader, and the nodes of the witnessed placement. A replica that cannot start knows no members and no leader, and a placement names no learners.
So it asked only the voter that had been away.

**What ends it.** The node advises `--give-up-log`. In the test, that and a write-off of the leader bring the shard back with all its 100 approvals. Had the leader returned, it would have lent the entries.

**Why it is open.** The other voter does not know of the stand-in either. So the repair would have to ask nodes outside the placement, and count their silence in its verdict or not. We found this in the last check of 0.8.0, too late for that choice.

**Test.** `past_seeds::a_voter_that_cannot_start_repairs_its_log_from_a_stand_in` is expected to fail. A first version passed. Its voter had stored a checkpoint since the stand-in joined, and had lost only one later segment.
