# Y162: attestations that wait for a down shard fill a node

> Open. Sixteen attestations of 32 decisions make a node of 1 GiB refuse that credential's opens on sound shards.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0. It came with `b2076511`, which counts each decision of an attestation against the node's memory.

**To reproduce it.** Start five nodes with ten shards of three replicas, and one credential with no quota. Give each node 1 GiB.

1. Choose two nodes whose loss stops some shards, but not the fleet committee's. Found a committee of one on such a shard, and another on a sound shard.
2. Open 32 decisions in the first, stop both nodes, and wait for 8 s.
3. Have 16 connections, and then 50, each ask one node for `/v1/attestation` of that committee and its 32 decisions, one request at a time.
4. Meanwhile, open decisions in the second committee and read it, on that node and with the same credential.

**How it showed.** With 16 in flight, every open was `not_admitted`. With 50, plain reads were refused too. That showed in 2 runs of 2. Nothing was refused before that commit, or if each attestation named one decision. A relay names up to 64.

**Cause.** An attestation of 32 decisions or more weighs 1,023 in `limits.rs`, and keeps that weight for the 2 s in which it waits for its shard.

**Cures.** None was tried. The tester proposed to charge about one unit for each decision at the intake and the true size as each part arrives, or to count these requests as waiting and not as in flight.

**Why it is kept.** The bug that the commit mended, [Z57](z57-attestations-of-a-down-shard.md), was worse.

**Test.** None.
