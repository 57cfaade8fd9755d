# Y376: a large batch on starved nodes keeps out brief opens

> A batch's full window passes for an overload, and the node then refused that credential's brief opens for 15 s after the batch. A calm node now spares a connection's few brief opens. They are still refused during the batch.

**Found by** a tester, a model that did not write the code, on unchanged processes. It came with the fix of [Y241](y241-an-old-client-drowns-new-nodes.md).

**To reproduce it.**

1. Pause the nodes again and again, so that they lose 85% of their time.
2. On one connection, keep opening a few decisions with a life of 5 s.
3. On another connection of that credential, send 100,000 opens with longer lives at once.

**How it showed.** The batch took 8 to 12 s in place of 3, and the brief opens were refused until 15 s after it. That showed in 3 runs of 3, and in none of 4 on earlier builds. Without the pauses nothing was refused.

**Cause.** The full window sets a ceiling, and the batch's refusals then mark the node as overloaded. For 15 s such a node refuses each open with under six seconds to live, once it has seen a longer one.

**Fix.** The rule lasts for 15 s because clients bring opens that have grown stale at other nodes. Those come by the thousand. So a node whose waits are short, and which has refused nothing for half a second, now takes a brief open from a modest connection, if it has two seconds to live. That is the allowance which already lets a small client past a ceiling: about 100 opens for a connection, and 150 a second in all.

**What is left.** While the batch lasts, brief opens are still refused, since the node cannot tell whether their votes would come in time. So is an open with under two seconds to live, for the whole 15 s. The last two tests of `windows.rs` show both, and are expected to fail.

**Cost,** by calculation. Just after an overload, a node may take about 100 stale opens from each connection, and 300 in all. Each still has two seconds on a calm node.

**Test.** `a_starved_node_takes_brief_opens_once_a_large_batch_has_ended` in [`windows.rs`](../../../crates/flow/tests/windows.rs), which was expected to fail. It drives the node's admission with a model of the client. The models of overloads beside it pass unchanged.
