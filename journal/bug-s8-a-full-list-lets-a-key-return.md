# S8: Under a full list, a revoked key could be seated again (partly open)

**Found by** a tester, a model that did not write the code.

**How it showed.** A committee had listed 1,000 revoked keys, as a hostile majority may arrange. It revoked one more, and that key's approval was held. A proposal then added the key under a new name.
It ran with no warning, the approval turned `clear`, and `decision wait` exited with 0.

**Cause.** A full list [stands for](revocation.md) every key that has no seat *now*. So nothing records that this key was revoked, and the rule against its return had nothing to compare.

**Fix.** Under a full list, `rotation propose`, `approve` and `consent`, `key replace`, and Python's `propose` and `approve`, read the chain and refuse a seat to any key that an earlier epoch held.

**What is open.** The service takes such a proposal, so a quorum that signs by other means can still pass it, such as the Rust library. A signer never votes on a rotation. Three cures were weighed, and each is worse:

| Cure | Fault |
|---|---|
| Refuse every new key under a full list | A hostile majority could stop a recovery for good |
| Hold every approval of an earlier epoch under a full list | Each routine rotation would void all payments in flight, and verifiers that are in use would disagree |
| Have the shard remember every key that has left | State without a bound, which a member can fill, and which a salvage from the witnesses must rebuild |

**Tests.** `full_list::no_command_proposes_or_approves_the_return_of_a_key_that_a_full_list_stands_for`, `revoking::a_key_is_not_replaced_by_one_that_a_full_list_stands_for` and Python's `test_full_list.py` failed before, and the tester's script now passes.
`the_service_refuses_the_return_of_a_key_that_a_full_list_stands_for` is expected to fail.

**Cost.** Such a committee's whole chain is read for each of those signatures, and a key that left it routinely cannot come back.
