# T28: After a restore, a watch missed a proposal that made a lost epoch again

**Found by** a tester, a model that did not write the code.

**How it showed.** A watch told of an eviction, and a restore lost it. While the watch was off, the same change was proposed anew, waited out its lock and ran. The watch gave the gap, and nothing of that proposal.

**Cause.** The new epoch has the old one's hash, so [T16](t16-watch-across-a-restore.md)'s check saw no rewind. A proposal that names an epoch before the one that was told then counted as long ended.

**Fix.** After a loss that is news to the watch, that holds only for proposals of the cursor's own generation. Python had the same rule, once a further restart had passed.

**Tests.** `a_watch_tells_a_proposal_that_makes_a_lost_epoch_again`, in `users/alarms.rs` and in Python's `test_restores.py`. Both failed before, and the tester's script now passes.

**Cost.** After a restore, a proposal from just before the backup may be told twice.
