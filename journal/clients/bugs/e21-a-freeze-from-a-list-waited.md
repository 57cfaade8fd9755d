# E21: A freeze from a list waited out the time lock

**Found by** a tester, a model that did not write the code.

**How it showed.** A list had its members in another order than the live epoch. `plan` called that no change, but `plan --freeze` made a rotation that waited two days. `submit` exited with 0, and payments went on.

**Cause.** The step was built in the list's order, and only a freeze whose configuration is otherwise the very same is spared the wait.

**Fix.** `next_config` gives the live configuration whenever the wanted one differs only in its order and in `frozen`. `plan` and `rotation propose --file` both go through it.
A list can also have drifted in earnest. That freeze must wait, so `submit` says "NOT YET FROZEN" and exits with 10.

The service's comparison stays exact, since old chains are verified by it. Dropping the list's other changes in silence would also have frozen at once, but the signers would have signed less than they asked for.

**Second cases.** A later tester found that only a plan's freeze had learnt this. `rotation propose --freeze` with other changes, and any `--revoke`, still exited with 0 while the rotation waited and the thief's approvals cleared.
The check now stands where every signed item is sent. It passes a committee that is frozen already, and what `key revoke` drafts, which has a last look of its own.

**In the libraries.** A model tester saw by reading that `successor` does not go through `next_config`. It now also gives the live order to a new freeze that differs in nothing else. The test is `test_a_freeze_from_a_list_in_another_order_is_a_plain_freeze`.

**Cost.** A file can no longer change only the order of the members. A script that revokes a key under a time lock, without freezing first, now gets the exit code 10.

**Test.** `a_freeze_from_a_list_takes_effect_at_once_in_any_order_or_says_that_it_has_not` and `a_proposed_freeze_or_revocation_that_waits_says_that_payments_go_on`, in [`carried_files.rs`](../../../crates/quorate/tests/users/carried_files.rs).
