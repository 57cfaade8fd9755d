# B3: A shard that had just moved was rebuilt while it ran

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** Its new voters were cut off as a move ended, and two old ones died and were written off. It was called lost and rebuilt, while its voters served the old epoch.

**Cause.** Losing the outgoing voters counted as a loss.

**Fix.** Only the new voters of a move count, and the survivors' best log must be stuck: [one-proof](../one-proof.md#orders).

**Tests.** The schedule failed on 0.3.0, and 49 of 1,500 random seeds find the fault. There is no script on real processes.

- [`a_shard_that_has_left_its_old_voters_is_not_rebuilt_when_they_die`](../../../crates/sim/tests/scripts/ceiling.rs)
- [`a_shard_is_not_rebuilt_by_witnesses_that_hold_the_end_of_its_move`](../../../crates/sim/tests/scripts/ceiling.rs)
