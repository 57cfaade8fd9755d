# Y161: honest payers use up the pace of the ledgers' reads

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0. It came with `db6d118e`, which charges each read of the ledgers for its records.

**To reproduce it.** Start five nodes with ten shards of three replicas, and one credential with no quota. Give each node 4 GiB.

1. Choose two nodes whose loss stops some shards, but not the fleet committee's. On those shards, found 200 committees of 18 members, and one of 3.
2. Stop both nodes, and wait for 8 s.
3. For 15 s, have 100 connections each ask one node for `/v1/attestation` of the 200 committees, one request at a time.
4. Meanwhile, read the committee of 3 on that node with the same credential.

**How it showed.** The small read took 2 s, and was `busy` in 7 tries of 14. A quarter of the attestations were partial or `busy`, and about 630 were whole. That showed in 2 runs of 2. Before that commit, all 6,415 were whole, and the small read took at most 0.27 s.

**Cause.** The pace in `pages.rs` allows about 9,000 such committees a second, which is a ninth of what the node served before without harm. All of a credential's committees wait in one line, in the order of their arrival.

A hundred attestations of 200 committees also took all 20,000 places of their credential, so that the small read was `busy` at once.

**Fix.** A ledger stands still while its shard is down, so every round of the fleet finds the same head. While reads queue, the node remembers each committee's answer with the head and the level that it was read at. A later round that finds the same two gets that answer, and pays only for its callers. Each read still waits for a round of its own, so none is staler than before.

The further committees of an attestation have a line of their own, and lone reads have 10,000 more places. So a small read passes even a flood that the node has no room to remember.

The tester also proposed to take turns by the client's request. That was not built: in an overload every attestation would be partial, where a line by arrival finishes most of them whole.

**Tests.** `a_hundred_payers_get_whole_attestations_of_a_down_shard_and_hold_up_no_lone_read`, in [`costs.rs`](../../../crates/sim/tests/scripts/costs.rs), has the planted bug `each-round-reads-the-ledger-again`. The test after it rotates a remembered committee.

On real processes, with builds for tests on a machine with a load of 150, we ran the case for 8 s, once each way. The payers got 713 whole attestations before and 2,764 after, and the small read took at most 1.8 s before and 0.4 s after. We did not measure whether the node or the script set that rate.

**Cost.** By calculation, up to 8 MiB on each node, for ten seconds after reads have queued. It does not depend on the fleet's size or its regions.

**What is left.** A node remembers about 3,000 committees of 18 members. Further ones are read at the old pace, and one tenant can take that room from another.
