# V3: Dead ends in the console

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** A reference that was not found led nowhere, and no field took an id. After paging by keyboard the focus was off the screen. With no quorum a key's page took 14 s to say so.

**Cause.** For the last, the page waited for each shard to fail, three at a time. The record gives no cause for the others.

**Fix.** One field takes both, the focus stays in view, and the page asks only the shards that answer: [console](../console.md).

**Tests.** The record does not say whether each was seen to fail without the fix. There is no script on real processes.

- [`the field takes an id or a reference, and a miss leads on`](../../../crates/server/console/test/browser.js)
- [`after paging by keyboard, the focus is on the screen`](../../../crates/server/console/test/browser.js)
- [`with no quorum, a key's page does not wait for each shard in turn`](../../../crates/server/console/test/browser.js)
