# B4: A record with a good copy was given up

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** A lender was mending its own copy, or a damaged checkpoint hid the replicas that had taken over. Epoch 13 was served after 15, and an approval read `interrupted`.

**Cause.** A node cut its log or ledger because the peers that it asked lacked a record.

**Fix.** Nodes give up no record by themselves. One whose ledger does not load serves nothing until a peer lends the record, or an operator gives it up: [silence](../silence.md).

**Tests.** The reviewer's forms of the first two failed on 0.3.0, and 1 of 1,500 random seeds finds the fault. There is no script on real processes.

- [`a_lender_that_is_mending_its_own_copy_does_not_make_a_record_gone`](../../../crates/sim/tests/scripts/stalled.rs)
- [`replicas_that_have_left_do_not_make_a_checkpoint_gone`](../../../crates/sim/tests/scripts/stalled.rs)
- [`a_record_with_no_good_copy_is_never_given_up_by_the_nodes`](../../../crates/sim/tests/scripts/stalled.rs)

**Cost.** A record with no good copy waits for an operator.
