# T12: Hung or held payments held up other committees

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** Others went unpaid beside 18 hung committees, and ten times slower beside 20,000 holds. An approval that passed the retention while frozen was retried for ever.

**Cause.** Hung payments kept their places, and each payment rewrote the whole state. A held approval that was gone was not taken for a gap.

**Fix.** A hung payment gives up its place, the state is a database, and that approval stops the executor with 6: [executor-machine](../executor-machine.md#places). A committee's first payment can still wait behind untried ones that hang.

No order can end that wait. Of 500 first payments that come together, any may be the sound one, and whichever is tried last waits for 500 / `--jobs` seconds. Only more starts a second would help, and the bound on those is what `--jobs` promises to a machine whose payments are merely slow.

**Tests.** The record does not say whether each was seen to fail without the fix. Three of the tester's scripts pass unchanged. The one for the retention passes once its executor is given `--genesis`.

- [`more_committees_than_there_are_jobs_hang_and_another_is_still_paid`](../../../crates/quorate/tests/users/executor/programs.rs)
- [`a_committee_pays_no_more_beside_20_000_holds_and_500_hung_committees`](../../../crates/executor/tests/seeds/main.rs)
- [`an_approval_that_passes_the_retention_while_frozen_stops_a_running_executor`](../../../crates/quorate/tests/users/executor/state.rs)
