# M77: A stranger's large founding slowed the other committees

**Found by** a model tester, who tried the fix of [E40](e40-one-trouble-stopped-the-rest.md).

**How it showed.** A stranger founded a pinned name with 999 keys, and opened three decisions a second. A TypeScript signer let 76 of 93 honest decisions expire.

**Cause.** Each page and each batch that named his committee fetched and verified its founding again.

**Fix.** His genesis is remembered. It is verified anew only if the live epoch names another, as it may after a restore.

**Test.** "a stranger's first epoch is read once, however often he is heard of", in [`faults.test.js`](../../../clients/typescript/test/faults.test.js), failed before.

## The first time

Each stream still verified his founding once, while the others waited. On a busy machine the first payment took 6.1 s, and 16 of 65 decisions expired.

**Fix.** To pass him over, a stream needs only to know that the name has another genesis. A node's receipt shows that, so none of his signatures is checked. A pinned committee's founding is now verified once, where it was verified twice.
To go by the live epoch alone would let a proxy have a feed skip approvals. To verify him beside the other work would not help, since the core has one thread in JavaScript.

## A contradicted pin in an inbox

The fixer saw by reading that [M81](m81-what-reading-had-found-in-the-clients.md) had mended only the feeds. After a rollback, an item of one committee that contradicted its pin ended the inbox of Python and TypeScript for all.

**Fix.** With several pins, such an item is left out. TypeScript names its committee in the batch's `contradicted`, the page says so, and Python logs a warning. With one pin, or none, it is still an error.

**Cost.** An item that was left out comes again only on a new stream.

**Tests.** The two after the one above.

## A chain that is late (K94)

By reading, a batch of an inbox waited while the chain of one of its committees could not be read. A test then showed it.

**Fix.** In TypeScript, a batch that has taken a second is split by committee. Each of those then has a line of its own, which its later notices join until it is empty. Eight lines begin at once, and one that takes a second makes room for the next. `caughtUp` comes only after all that waited at that point.
To have the core put such notices off was rejected, since each new try would hold up a batch for a whole timeout.

**Cost.** A split repeats the reads that were under way, and what comes late waits for the stream's next beat, up to a second.

**What is left, by reading.** Python's inbox still waits, and then raises the failure. TypeScript's waits once 10,000 notices wait, or while a thawed decision cannot be read.

**Test.** "a chain that cannot be read keeps no other's items out of an inbox", in [`faults.test.js`](../../../clients/typescript/test/faults.test.js), failed before.
