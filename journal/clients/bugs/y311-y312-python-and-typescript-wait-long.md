# Y311 and Y312: the Python and TypeScript clients wait long in an overload, and at a silent node

> Open. They send a shed open again until their timeout (Y311), and take 3 s to leave a node that has fallen silent (Y312). Neither gives a wrong answer.

**Found by** a model that compared them with the Rust client, after the fix of [K79](k79-opens-wait-in-the-client.md).

**Causes.** They have no backlog, so nothing compares the opens that are offered with those that are taken. And each attempt is one HTTP request, whose only sign of life is its answer. That may take a sound node 2 s.

**Cures.** None was built.

- Y311: a fixed limit on the time of retries would fail the opens of every outage and large batch, which K79 rejected. The rule of `shortfall.rs` would have to move into the shared core, and count across calls.
- Y312: a shorter patience would copy writes that are only slow, and so bring back [Y198](y198-a-copy-left-a-refusal-unsettled.md). The client would have to probe the node beside the waiting request, and leave only if that fails too.

**Tests.** `test_an_open_that_is_shed_again_and_again_is_given_up_early` and `test_a_read_soon_leaves_a_silent_node` in [`test_open_waits.py`](../../../clients/python/tests/test_open_waits.py) are expected to fail. TypeScript has none.
