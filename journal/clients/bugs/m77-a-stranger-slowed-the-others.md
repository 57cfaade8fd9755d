# M77: A stranger's large founding slowed the other committees

**Found by** a model tester, who tried the fix of [E40](e40-one-trouble-stopped-the-rest.md).

**How it showed.** A stranger founded a pinned name with 999 keys, and opened three decisions a second. A TypeScript signer let 76 of 93 honest decisions expire.

**Cause.** Each page and each batch that named his committee fetched and verified its founding again.

**Fix.** His genesis is remembered. It is verified anew only if the live epoch names another, as it may after a restore.

**Left.** Each stream still verifies his founding once, and the others wait meanwhile. So the tester's script still fails. On a busy machine its first payment took 6.1 s and 16 of 65 decisions expired, while later payments were as quick as in its control. This has no test. A stream could verify him beside its other work.

**Test.** "a stranger's first epoch is read once, however often he is heard of", in [`faults.test.js`](../../../clients/typescript/test/faults.test.js), failed before.
