# G3: A request that came in pieces was refused

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** Protobuf merges a field that is sent twice, and the node refused it. Also, a default nginx ended `Exchange` at 1 MiB, and no page said so.

**Cause.** The node's own decoder did not merge. nginx limits a call's whole body.

**Fix.** The decoder merges. [The limits](../../../docs/limits.md) give nginx's setting, which no test checks.

**Test.** The record does not say whether it was seen to fail without the fix. The tester's script passes, unchanged.

- [`a_request_that_comes_in_pieces_is_merged`](../../../crates/api/tests/lists.rs)
