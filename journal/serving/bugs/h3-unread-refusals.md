# H3: Unread refusals passed the memory budget

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** Refusals that were left unread on 3,000 streams took 0.5 to 2.6 GB.

**Cause.** Only the backend's replies set off shedding, and each stream kept a buffer.

**Fix.** Refusals count as unread replies: [charging-bytes](../charging-bytes.md#who-holds-a-connections-bytes). The same input now takes 77 MiB.

**Test.** The record does not say whether it was seen to fail without the fix. The tester's script passes, unchanged.

- [`refusals_at_the_door_count_as_unread_replies`](../../../crates/server/tests/front/frames.rs)
