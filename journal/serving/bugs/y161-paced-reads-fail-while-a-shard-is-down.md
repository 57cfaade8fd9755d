# Y161: honest payers use up the pace of the ledgers' reads

> Open, and a regression from 0.10.0. While a shard is down, a hundred payers of one credential make its other reads `busy`.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0. It came with `db6d118e`, which charges each read of the ledgers for its records.

**To reproduce it.** Start five nodes with ten shards of three replicas, and one credential with no quota. Give each node 4 GiB.

1. Choose two nodes whose loss stops some shards, but not the fleet committee's. On those shards, found 200 committees of 18 members, and one of 3.
2. Stop both nodes, and wait for 8 s.
3. For 15 s, have 100 connections each ask one node for `/v1/attestation` of the 200 committees, one request at a time.
4. Meanwhile, read the committee of 3 on that node with the same credential.

**How it showed.** The small read took 2 s, and was `busy` in 7 tries of 14. A quarter of the attestations were partial or `busy`, and about 630 were whole. That showed in 2 runs of 2. Before that commit, all 6,415 were whole, and the small read took at most 0.27 s.

**Cause.** The pace in `pages.rs` allows about 9,000 such committees a second, which is a ninth of what the node served before without harm. All of a credential's committees wait in one line, in the order of their arrival.

**Cures.** None was tried. The tester proposed to keep the answer for a committee and a ledger's head across rounds, so that a repeat is free, or to take turns by the client's request.

**Why it is kept.** The bug that the commit mended, [Z56](z56-reads-of-a-founding-stopped-every-node.md), was worse.

**Test.** None.
