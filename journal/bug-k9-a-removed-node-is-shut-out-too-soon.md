# K9: A power cut at the end of a removal left shards waiting for nodes that their peers refused

**Found by** a tester, a model that did not write the code, on a lead that another had taken from reading.

**How it showed.** Six nodes, whose witnesses took 0.4 s for each write. `fleet remove 0 1 2` exited with 0, and all lost power as soon as `node.peers.json` had dropped the three. Afterwards shards waited for those nodes, which ran and were refused. The write-off that the status advised then stopped those shards for good. It showed in 6 of 7 such cuts, and in none of 65 on fast disks.

**Cause.** A node let a removed one go by what its witness knew in memory, and wrote that to `node.peers.json`, which never takes it back. The witness's own write of the same news was still under way.

**Fix.** `AllowedPeers` keeps each earlier need until the witness has synced the batch that ends it.

**Test.** `no_power_cut_brings_back_the_need_for_a_removed_node_that_was_shut_out` failed before. The tester's script breached at its first cut without the fix. With it, 30 cuts all served, made when one, two or all three nodes had dropped the removed ones.

**Why the simulator missed it.** Its nodes do not shut a node out for good, as [open-seeds](open-seeds.md) had noted.

**Cost.** A removed node may connect for one more sync of the witness, and for as long as that disk is stuck.

**Left.** A replaced key still stops working at once. After the same cut in a `rekey`, a shard waits for that node until it is given its new key, which the rekey's own steps do.
