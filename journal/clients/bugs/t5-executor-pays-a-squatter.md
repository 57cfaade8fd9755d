# T5: An executor paid for a committee whose genesis nobody gave it

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** It did so with `--committee NAME` on a fresh host, and after 0.2.0 had merely shown a stranger's committee.

**Cause.** A name was taken for a choice, and so was any pin of 0.2.0.

**Fix.** It acts only for a committee that was founded on its machine or given with `--genesis`: [executor-machine](../executor-machine.md#incidents-without-a-mark).

**Tests.** The record does not say whether each was seen to fail without the fix. The tester's scripts pass, unchanged.

- [`a_pin_of_release_0_2_is_no_choice_even_once_release_0_3_has_copied_it`](../../../crates/quorate/tests/users/executor/state.rs)
- [`a_stranger_is_not_paid_until_its_genesis_is_given_and_then_misses_nothing`](../../../crates/quorate/tests/users/executor.rs)

**Cost.** An upgraded executor may stop until it is given the genesis.
