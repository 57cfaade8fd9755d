# Y410: a feed that allows gaps paid approvals that it knew were lost

> Python's and TypeScript's feeds told of the loss, and on the same page handed over an approval that they had read before it. Such an approval is now owed, and is read again first.

**Found by** a tester, a model that did not write the code, on unchanged processes.

**How it showed.** A payer with `allow_gaps` had a backlog of 40 approvals, and took a second for each. The shard lost its disks. The feed still gave all 35 lost ones as payable, each on a page with the gap `loss`. The members had opened one of them again, and that was given twice. The executor gave none.

**Cause.** When the read before a page showed a loss, the client core's payer only noted the gap. The Rust client took such a page's approvals back by itself, and the other two did not.

**Fix.** The core hands over no approval on such a page, and owes each. An owed approval is fetched by itself, and waits until the feed has told of the loss. It is then paid if the shard still has it, and is a gap if a node signs that it is gone.

**Cost,** by calculation. After a loss, each approval that was in hand takes about three more requests, one after another.

**Test.** `nor_does_one_that_allows_gaps` in [`payer.rs`](../../../crates/sim/tests/clearance/payer.rs). It fails without the fix. In the first case, on real processes, Python's feed now gives no lost approval, and the reopened payment once. TypeScript has the same core, and was not run.
