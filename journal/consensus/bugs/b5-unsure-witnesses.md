# B5: Wiped witnesses admitted a rebuild, and the status showed an unsynced epoch

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** An intact shard was rebuilt, which destroyed its decisions. The status named an epoch of the fleet committee that was then lost.

**Cause.** Both came from the survey, which counted any majority, sure or not, synced or not.

**Fix.** Both take the same proof as a sweep: [one-proof](../../fleet/one-proof.md#orders), which also names one doubt that remains about the status.

**Tests.** Both schedules failed on 0.3.0. The test of the rebuild was then rewritten, and a second reader judged it stricter. There is no script on real processes.

- [`a_rebuild_is_not_admitted_on_the_word_of_wiped_witnesses`](../../../crates/sim/tests/scripts/ceiling.rs)
- [`the_status_shows_no_epoch_that_has_not_passed_the_gate`](../../../crates/sim/tests/scripts/ceiling.rs)
- [`the_status_shows_no_epoch_that_only_some_hold`](../../../crates/sim/tests/scripts/ceiling.rs)
