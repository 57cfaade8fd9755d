# H6: One tenant's lists hid another's alarms

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** A tenant listed 15,000 parked proposals, within its rate. Another's alarm showed in 1 list of 9.

**Cause.** Every list that named no committee shared one turn.

**Fix.** Such lists take turns by credential, and lists of alarms have their own: [turns](../turns.md#who-pays).

**Test.** The authors saw it fail only with a planted bug. The tester's script passes, unchanged.

- [`a_list_of_alarms_overtakes_another_credentials_lists_and_its_own_other_lists`](../../../crates/sim/tests/scripts/floods.rs)
