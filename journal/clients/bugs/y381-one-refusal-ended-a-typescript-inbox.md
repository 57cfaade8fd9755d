# Y381: one passing refusal ended a TypeScript inbox

> The failure of a late committee's read was kept for ever. It now ends only the stream on which it came.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0. It came with the TypeScript part of [M77](m77-a-stranger-slowed-the-others.md).

**How it showed.** One committee's chain was slow once, and its next read got one 401, as while a token is replaced. No committee got items any more, and after the timeout the inbox threw that old refusal (2 runs of 2).

**Cause.** The queue of late committees outlives a stream, so that a slow read survives a reconnection. So did its failure, which each new stream threw again.

**Fix.** A queue that has failed is replaced before the next stream, which brings all that is waiting again. Clearing the failure alone would have let a mark of `caughtUp` in the old queue come before the lost notices.

**Cost.** The other late reads begin again.

**Test.** "an inbox outlasts one refusal in the read of a late committee", in `clients/typescript/test/faults.test.js`.
