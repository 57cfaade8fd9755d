# M20: proving did not add up the delays of a chain

**Found by** a model tester of 0.8.0, by reading. The test below is its first case. It runs the shard's rules, and was not repeated on real processes.

**How it showed.** A restored fleet takes only an epoch that could have run between the backup and the restore. Say that ten days are lost, and the lock is a week.
A true rotation ran on the eighth day. Its successor could not have waited out its lock, and yet a quorum with a lost node's key could prove it.

**Cause.** Each link's delay was compared with the whole lost period.

**Fix.** A proposal can be made only once its parent is live, so each link gets only the time that its parent has left. The shard remembers that for each committee while proving is open.
A sum over one chain would not do, since the links can be proved one by one.

**Cost.** A new map in the state, at level 7. A fleet at level 6 judges as before, and so does `restore --chain` with a backup of that level.

**Test.** `restores::the_delays_of_proved_links_add_up_also_if_they_are_proved_one_by_one`.
