# G1: Honest gRPC clients lost their connections

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** Thirty calls that passed their deadlines together closed the connection. So did 9,400 small messages to a slow reader.

**Cause.** Two of h2's own guards, against resets and against small frames.

**Fix.** The node uses h2 directly, sets its limits, and charges for what they guarded: [charging-bytes](../charging-bytes.md#who-holds-a-connections-bytes).

**Tests.** The record does not say whether each was seen to fail without the fix. The tester's scripts pass, unchanged.

- [`calls_that_are_cancelled_together_leave_their_connection_open`](../../../crates/server/tests/front/frames.rs)
- [`a_slow_reader_may_fill_its_window_with_small_messages_and_loses_none`](../../../crates/server/tests/front/frames.rs)
