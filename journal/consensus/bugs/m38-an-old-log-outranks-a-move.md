# M38: an old log outranked its shard's move

**Found by** the model that fixed [E10](e10-an-old-disk-wins-at-the-upgrade.md), in a test of consensus. It was not shown on real processes.

**How it showed.** A shard lost its disks, began again, and replaced a voter. Then that voter and one other came back on old disks. Among logs of 0.7.0, those two outvoted the live one.

**A second case.** An election asks only the voters that the candidate's log names. If the live ones have all left, none can object, at any level.
The sweep should then retire the winner, but it compares versions, and learners raise a version without any record. So an old life that had tried many learners passed for the newer one.

**Fix.** The winner looks at the placement that its sweep has found. Only that placement's voters bear it out. And it yields if it knows neither of that placement's sets of voters. No format changes.
A placement that has lost its majority to write-offs counts for nothing, since a rebuild leaves it behind on purpose.

**A wrong guess.** The second rule seemed to cover the first case too. It does not while the move is still joint, since the old voters are then on record.

**What it cost.** If every witness goes back to before a move and the logs do not, those logs are now set aside, where they used to be salvaged.

**Tests.** `lives::an_old_disk_of_a_voter_that_has_left_does_not_bear_a_winner_out` was expected to fail. It now also tells the winner the placement, as a node does.
`moves::an_old_log_does_not_outrank_a_move_by_the_learners_that_it_has_counted` has the second case, in the simulator.
