# V32: two forgotten learners kept each other's copies

**Found by** the simulator, in [seed 2000102166](../../testing/open-seeds.md).

**How it showed.** A shard lost three disks of five, and with them a move that had added two learners. Both kept their copies of the shard for good.

**Cause.** A learner asks to leave once no replica has addressed it for 15 s. A poll counts, since a learner is needed most while its shard has no leader. But learners poll too, so each took the other's polls for that sign.

**Fix.** A poll does not count if its sender is a learner in the receiver's own log. A shard without a leader still has voters that poll. A copy still goes only once most of the recorded voters have said that they hold as much.

**Test.** `strays::two_learners_of_a_lost_move_are_dropped` was expected to fail. It was not run on real processes.

**Cost.** None that is known.
