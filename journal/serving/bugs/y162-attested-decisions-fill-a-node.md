# Y162: attestations that wait for a down shard fill a node

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0. It came with `b2076511`, which counts each decision of an attestation against the node's memory.

**To reproduce it.** Start five nodes with ten shards of three replicas, and one credential with no quota. Give each node 1 GiB.

1. Choose two nodes whose loss stops some shards, but not the fleet committee's. Found a committee of one on such a shard, and another on a sound shard.
2. Open 32 decisions in the first, stop both nodes, and wait for 8 s.
3. Have 16 connections, and then 50, each ask one node for `/v1/attestation` of that committee and its 32 decisions, one request at a time.
4. Meanwhile, open decisions in the second committee and read it, on that node and with the same credential.

**How it showed.** With 16 in flight, every open was `not_admitted`. With 50, plain reads were refused too. That showed in 2 runs of 2. Nothing was refused before that commit, or if each attestation named one decision. A relay names up to 64.

**Cause.** An attestation of 32 decisions or more weighs 1,023 in `limits.rs`, and keeps that weight for the 2 s in which it waits for its shard.

That is the most that 32 decisions can hold. But one that waits for a down shard holds no voter at all.

**Fix.** The server charges one unit for each decision, which covers its read and about 20 voters. The core counts further voters' keys as each part arrives, against a pool of a thirty-second of the node's memory. A credential may keep as much as it leaves free. An attestation that finds no room drops all its parts at once, so that the others can finish, and is told `busy`.

That also ends the undercharge that [Z57](z57-attestations-of-a-down-shard.md) left, where 64 decisions of 1,000 votes held twice their weight.

To count these requests as waiting was the tester's other proposal. By calculation, 64 of them would then have kept out the credential's pages instead, and 32 would still have used up a quota of 64 MiB.

**Tests.** `quotas::attestations_that_wait_for_a_shard_leave_room_for_their_credentials_opens` holds the price. `costs::attestations_keep_only_so_many_voters_and_leave_room_for_another_credentials` holds the pool, and has the planted bug `attested-voters-are-free`.

On real processes, with 50 attestations of 32 decisions in flight, 61 of 63 plain reads of a sound shard were `not_admitted` before, and none of 64 after. Z57's script on memory still passes, with a peak of 85 MiB.

**Cost.** On a node of 1 GiB, a credential can have about three of the largest attestations unfinished at once, by calculation. The pool is not counted against `memory_mib` of a credential. Neither depends on the fleet's size. Across regions an attestation is unfinished for longer, so fewer of the largest fit in a second.

**What is left.** Each read that waits for a down shard still counts as in flight, as a vote for that shard does. On a node of 1 GiB, about 125 attestations of 64 decisions would refuse the credential's opens.
