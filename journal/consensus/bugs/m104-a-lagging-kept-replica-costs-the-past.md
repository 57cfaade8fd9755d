# M104: a kept replica that lags costs the decisions from before the fork

**Found by** a model tester of [M13](m13-a-timeline-with-no-replica.md)'s second fix, on real processes.

**How it shows.** The kept timeline's only replica has missed the last rotation. The abandoned logs yield to it, and its unarchived decisions then read `interrupted`, also those from before the fork. The shard records a loss.

**Cause.** Its log is salvaged, which drops all that is not archived.

**Fix,** at level 7. A log whose marked ledger is on record first archives its outcomes, as an abandoned one does. If the fleet has ended its generation, it does so only [up to that end](m101-a-quiet-abandoned-time-stands.md).
It does not if a later generation began with no record of that end, or if its own timeline was given up and no record says where. This holds for every salvage, so a shard that was merely rolled back also keeps more.

**Why that is safe.** A salvage dropped them since a log's tail may never have been committed. But an election by all now [keeps only committed entries](../tails.md), and an outcome gets its number only once anyone may be told it. So the old leader could have taken this very checkpoint.

**Cost.** One checkpoint in each such salvage. After machines resumed with their memory, a quiet abandoned log looks like one that lags. If nobody gives it up, its last approvals now stand beside its archived ones.

**Left.** Decisions that were open, and proposals that were still in memory, read `interrupted`. So does all that is unarchived in a log that had not yet marked its own generation as witnessed.

**Test.** `a_kept_replica_that_has_missed_a_rotation_costs_nothing_from_before_the_fork` was expected to fail. I had expected older scripts to demand the loss, but none did. The 1,500 seeds from 910000000 pass.

**At level 8** such a log keeps what [the ledger's hashes prove](../proving-the-fork.md), archived or not. Two scripts in `timelines/proofs.rs` cover the generation with no recorded end, and the one that was never marked.
