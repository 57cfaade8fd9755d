# V1: A key's page left out the most urgent decisions

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** Behind 1,100 open decisions it listed 129 of 1,142, without the most urgent or any of four other committees. Its count was wrong too.

**Cause.** It read only each shard's oldest 100 items.

**Fix.** It reads every page, up to 50 of a shard, and says so if it stops: [console](../console.md#a-keys-page-reads-its-whole-inbox).

**Tests.** The record does not say whether each was seen to fail without the fix. There is no script on real processes.

- [`behind a flood, a key's page has the most urgent first, every committee, and a true count`](../../../crates/server/console/test/safety.js)
- [`an inbox too long to read says so, with a command that works`](../../../crates/server/console/test/safety.js)
