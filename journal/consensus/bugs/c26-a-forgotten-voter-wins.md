# C26: a voter that a rollback forgot wins a later election

**Found by** the simulator, in seed 310098162 at `db03f51b`. Release 0.8.0 mended the case of that seed. [E1](e1-a-replaced-leader-wakes.md) closed the rest, and replaced the fix below.

**How it showed.** A shard began a second new generation, though most of it had run throughout. That was the mild sign of a loss.

1. A node was joining the shard, and had just logged the entry that made it a voter. The witnesses did not yet show that move.
2. Four of the shard's five disks were rolled back. It recovered without the newcomer, in a lower term than the newcomer's, and served again.
3. Its leader stopped. The newcomer stood, and won an ordinary election. The others set their logs aside, with all that they had committed since step 2.

Step 3 loses no disk, so this broke D. In our script, all five nodes are ready and approve a decision before it. That decision later read `interrupted` in four schedules of eight.

**Cause.** A voter grants its vote to any log with a later term. [C14](c14-an-old-disk-outranks-its-shard.md) taught us that terms do not rank two lives of a log, but its check runs only in a unanimous election.
An old disk must restart, and so cannot stand in an ordinary one. This newcomer had never restarted, and was still sure.

**Fix.** A vote already names the last entry that its voter knows to be committed. An ordinary candidate now counts no vote whose entry it surely lacks. Within the bounds, a candidate that is granted a vote always has that entry.
Beside such a newcomer, a failover took up to 2.3 s.

**A first fix was worse than its bug.** It asked whether the log `contains` that entry, and a log forgets all but 64 terms. So it ignored an honest voter that had missed more, and one crash then stalled a healthy majority.
It passed every other script and 900 seeds. A second model, which reviewed the change, showed that stall with `a_voter_that_missed_more_terms_than_a_log_remembers_still_counts`. [E1](e1-a-replaced-leader-wakes.md) has deleted the rule, and a planted bug puts that version of it back.

**Test.** `terms::a_voter_from_a_move_that_was_rolled_back_does_not_outrank_its_shard` fails without the fix.
A first version only cut the leader off, and lost nothing in 20 schedules. The script now keeps the five from each other for 3 s, so that the newcomer can stand first.
The reviewer ran 60 more schedules, with restarts and with a leader that dies. Ten lost the decision without the fix, and none with it.

## What is open

This is as of 0.8.0.

- **A newcomer that already leads needs no vote.** If it is paused across the rollback, it wakes with the later term, and the others set their logs aside. The reviewer found this, and lost the decision in 12 schedules of 12, with the fix or without.
  `terms::nor_does_a_leader_from_such_a_move_that_was_paused` is expected to fail. The test beside it shows that restarting that node avoids the loss.
- By reading, a newcomer whose lost life is over 64 terms ahead also escapes the check.
- Two scripts showed nothing, since their shard never recovered while the newcomers were cut off. One had two newcomers, and one a lagging voter after a finished move.

A whole cure would probably have a follower compare beginnings before it sets committed entries aside. We have not tried that.
