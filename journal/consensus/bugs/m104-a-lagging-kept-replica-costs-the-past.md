# M104: a kept replica that lags costs the decisions from before the fork

This bug is open.

**Found by** a model tester of [M13](m13-a-timeline-with-no-replica.md)'s second fix, on real processes.

**How it shows.** The kept timeline's only replica has missed the last rotation. The abandoned logs yield to it, and its unarchived decisions then read `interrupted`, also those from before the fork. The shard records a loss.

**Cause.** Its log is salvaged, which drops all that is not archived.

**A cure that is left to try.** A log that merely lags could first archive its stable outcomes.

**Test.** `a_kept_replica_that_has_missed_a_rotation_costs_nothing_from_before_the_fork` is expected to fail.
