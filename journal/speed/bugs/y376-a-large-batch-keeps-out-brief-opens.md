# Y376: a large batch on starved nodes keeps out brief opens (open)

> A batch's full window passes for an overload. The node then refuses that credential's brief opens until 15 s after the batch has ended.

**Found by** a tester, a model that did not write the code, on unchanged processes. It came with the fix of [Y241](y241-an-old-client-drowns-new-nodes.md).

**To reproduce it.**

1. Pause the nodes again and again, so that they lose 85% of their time.
2. On one connection, keep opening a few decisions with a life of 5 s.
3. On another connection of that credential, send 100,000 opens with longer lives at once.

**How it showed.** The batch took 8 to 12 s in place of 3, and the brief opens were refused until 15 s after it. That showed in 3 runs of 3, and in none of 4 on earlier builds. Without the pauses nothing was refused.

**Cause.** The full window sets a ceiling, and the batch's refusals then mark the node as overloaded. For 15 s such a node refuses each open with under six seconds to live, once it has seen a longer one.

**Fix.** None. After [the mend of Y386](y386-a-dead-shard-passes-for-an-overload.md), one more run still had 88 of 105 brief opens refused. Y241's rule stays, since a refusal is better than the expiry of accepted decisions.

**Test.** `a_starved_node_takes_brief_opens_once_a_large_batch_has_ended` in [`windows.rs`](../../../crates/flow/tests/windows.rs) is expected to fail. It drives the node's admission with a model of the client.
