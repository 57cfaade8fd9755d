# K9: A power cut at the end of a removal left shards waiting for nodes that their peers refused

**Found by** a tester, a model that did not write the code, on a lead that another had taken from reading.

**How it showed.** Six nodes, whose witnesses took 0.4 s for each write. `fleet remove 0 1 2` exited with 0, and all lost power as soon as `node.peers.json` had dropped the three. Afterwards shards waited for those nodes, which ran and were refused. The write-off that the status advised then stopped those shards for good. It showed in 6 of 7 such cuts, and in none of 65 on fast disks.

**Cause.** A node let a removed one go by what its witness knew in memory, and wrote that to `node.peers.json`, which never takes it back. The witness's own write of the same news was still under way.

**Fix.** `AllowedPeers` keeps each earlier need until the witness has synced the batch that ends it.

**Test.** `no_power_cut_brings_back_the_need_for_a_removed_node_that_was_shut_out` failed before. The tester's script breached at its first cut without the fix. With it, 30 cuts all served, made when one, two or all three nodes had dropped the removed ones.

**Why the simulator missed it.** Its nodes do not shut a node out for good, as [open-seeds](../../testing/open-seeds.md) had noted.

**Cost.** A removed node may connect for one more sync of the witness, and for as long as that disk is stuck.

## The status let them go too soon, and advised a fatal order

**Found by** another tester, also a model, in that fix.

**How it showed.** On the same disks, `fleet status --healthy` passed, and the removed nodes were destroyed. After a power cut, shards waited for them, and the advised write-off stopped those shards for good. `can-stop --wipe` said yes as early, and `cluster remove` used the same judgement.

**Causes.** Reports also went by the witness's memory. And a node that is written off stays in the size of each roster, so a roster with half of its nodes written off never has a majority again, not even to hand a shard over to the next.
Orders checked that only for the fleet committee's shard. This needs no slow disk: it is enough that another shard is down during the removal.

**Fix.** A replica reports the roster that its witness has synced. A shard is moving until all its sure replicas report the newest, and `can-stop` refuses removed nodes while one reports a roster that the status no longer lists.
The service refuses a write-off that takes the majority of a roster which still witnesses a shard, and the status advises none. The way on is to start some of those nodes, empty if need be.

**Not chosen.** `AllowedPeers::awaits_sync` speaks for a whole node, and is false on one that has not heard the news yet. Taking written-off nodes out of a roster's size would let a sweep miss a confirmed epoch.

**Tests.** The two `removal::no_power_cut_brings_back_*` run the tester's case on processes. Before the fix, 6 of their 22 runs failed. `no_write_off_strands_a_shard_that_an_older_roster_witnesses` and
`no_write_off_takes_the_majority_of_a_roster_that_still_witnesses_a_shard` failed before, and follow the way on to its end.

**Cost.** After an order, `healthy` comes one sync later. If half of such a roster is gone with its keys, only a backup helps, as before.

## Left

Two write-offs given at once through different nodes can still add up to half: see [L4](l4-a-write-off-strands-shards.md).
A replaced key still stops working at once. After the same cut in a `rekey`, a shard waits for that node until it is given its new key, which the rekey's own steps do.
