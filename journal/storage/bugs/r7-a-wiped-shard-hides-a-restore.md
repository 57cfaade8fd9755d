# R7: After a restore and a loss of disks, `--at` named the wrong epoch

**Found by** a model tester, which did not write the code.

**How it showed.** A restore lost an epoch, and `--at` rightly had no answer for its time. Then the shard's disks were wiped, and it named the epoch before, with exit code 0.

**Cause.** A wiped shard has one gap from 0, and forgets the others. `--at` took such a gap for one that hides no epoch, since the witnesses keep the chain.

**Fix.** It does so only if `cluster.toml` does not say that the fleet was restored.

**Test.** `a_shard_that_has_lost_all_its_history_still_knows_its_earlier_epochs_unless_it_was_restored`. The tester's script failed before, and passes.

**Cost.** On a restored fleet, `--at` has no answer for a wiped shard's past. `verify --at` of the saved chain has one. If 0.3.0 restored the fleet, the fix needs `orders_for` in `cluster.toml`.
