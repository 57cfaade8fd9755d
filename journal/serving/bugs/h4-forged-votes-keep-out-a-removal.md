# H4: Forged votes kept out a member's removal

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** A member sent invalid votes that named the others' keys, and its own removal never got through.

**Cause.** Votes were held under the key that they named, before the signature was checked.

**Fix.** The signature is checked first, and turns go by connection and then by signer: [charging-bytes](../charging-bytes.md#whose-turn-a-rotation-takes).

**Tests.** The record does not say whether each was seen to fail without the fix. The tester's script passes, unchanged.

- [`forged_votes_use_up_neither_the_rate_nor_the_turn_of_the_key_that_they_name`](../../../crates/server/tests/front/removal.rs)
- [`replays_of_a_members_old_vote_do_not_take_her_turn`](../../../crates/server/tests/front/removal.rs)

**Cost.** A member with 4,096 live connections delays each of a removal's votes by about 2.5 s.
