# H1: Calls with no token filled a node's memory

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** Twenty connections with no token held unfinished calls. A node with `memory_mib = 256` took 1.4 GB.

**Cause.** Only calls that were allowed were counted.

**Fix.** A connection is charged for every call and frame, allowed or not: [charging-bytes](../charging-bytes.md#who-holds-a-connections-bytes). The same input now takes 58 MiB.

**Test.** The record does not say whether it was seen to fail without the fix. The tester's script passes, unchanged.

- [`calls_without_a_token_are_charged_and_their_connection_gives_way`](../../../crates/server/tests/front/frames.rs)

**Cost.** About 2 µs for each batch. A low `buffer_bytes` must be raised.
