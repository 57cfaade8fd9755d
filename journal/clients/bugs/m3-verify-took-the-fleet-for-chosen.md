# M3: `verify --approved` passed a payment that only the fleet's operator had signed

**Found by** a tester, a model that did not write the code. It is a second case of [E17](e17-a-strangers-committee-was-paid.md).

**How it showed.** The operator opened and approved a decision in `fleet`, and handed its chain and certificate to a payer whose gate was `verify --approved`. That exited with 0.

**Cause.** The cluster file names the fleet's genesis, and one flag stood both for "known" and for "chosen".

**Fix.** That genesis still counts as pinned, and no longer as chosen. Whoever really pays for the fleet committee passes `--genesis`, which is all that the fix costs.

**Test.** `the_gate_of_verify_does_not_take_the_fleet_committee_for_chosen` in [`holds.rs`](../../../crates/quorate/tests/users/holds.rs).
