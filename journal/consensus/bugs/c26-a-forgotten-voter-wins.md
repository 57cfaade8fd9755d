# C26: a voter that a rollback forgot wins a later election

**Found by** the simulator, in seed 310098162 at `db03f51b`.

**How it showed.** A shard began a second new generation, though most of it had run throughout. That was the mild sign of a loss.

1. A node was joining the shard, and had just logged the entry that made it a voter. The witnesses did not yet show that move.
2. Four of the shard's five disks were rolled back. It recovered without the newcomer, in a lower term than the newcomer's, and served again.
3. Its leader stopped. The newcomer stood, and won an ordinary election. The others set their logs aside, with all that they had committed since step 2.

Step 3 loses no disk, so this breaks D. In our script, all five nodes are ready and approve a decision before it. That decision later reads `interrupted` in four schedules of eight.

**Cause.** A voter grants its vote to any log with a later term. [C14](c14-an-old-disk-outranks-its-shard.md) taught us that terms do not rank two lives of a log, but its check runs only in a unanimous election.
An old disk must restart, and so cannot stand in an ordinary one. This newcomer had never restarted, and was still sure.

**Test.** `terms::a_voter_from_a_move_that_was_rolled_back_does_not_outrank_its_shard` is expected to fail.
A first version only cut the leader off, and lost nothing in 20 schedules. The script now keeps the five from each other for 3 s, so that the newcomer can stand first.
