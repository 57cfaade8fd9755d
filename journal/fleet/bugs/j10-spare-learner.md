# J10: a shard that healed beside a spare learner lost its leader

**Found by** a tester, a model that did not write the code.

**How it showed.** One voter of three was being refilled, another died, and so did its first stand-in. The second stand-in became a voter. The shard then had its majority, and no leader.

**Cause.** A learner is kept while most voters lack the history, so the dead stand-in was still in the joint membership. The fleet's record of
a placement has no learners, and outranks the log's membership of the same version. The two then differed for good.

**Fix.** The leader removes every learner outside the target just before it goes joint, and only once most of the target has the history (`shard/leader/rebalancer.rs`).

**Test.** `a_shard_that_heals_beside_a_dead_learner_goes_on`, which failed before with the same message as the script. The script passes.

**Not run.** Whether a shard that 0.3.0 left in that state comes back after the upgrade.
