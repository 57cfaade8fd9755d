# H7: Empty batches slowed other tenants

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** Under a flood of them a bystander's median was 0.5 to 0.9 s. One run on a busy machine did not show it.

**Cause.** They were neither a request nor waste, so nothing charged them.

**Fix.** Each poll is timed, and credentials take turns: [charging-bytes](../charging-bytes.md#turns). The bystander's median is now 12 ms.

**Tests.** The record does not say whether each was seen to fail without the fix. The tester's script passes, unchanged.

- [`empty_batches_that_come_together_get_one_sign_of_life`](../../../crates/server/tests/front/frames.rs)
- [`a_credential_with_many_busy_connections_gets_one_turn_for_anothers_one`](../../../crates/server/src/turn.rs)
