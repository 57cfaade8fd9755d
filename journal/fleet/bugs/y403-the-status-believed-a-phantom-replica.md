# Y403: the status believed an empty node about shards that had left it

**Found by** a model tester on unchanged processes. The [comparison](../../consensus/comparing-a-start.md) brought it, so no release had it.

**How it showed.** The power failed, one machine was dead, and one other disk was empty. The status then waited for a node that had been removed long before, and hid the revival. In a second form it blamed the empty disk for a shard of which that node was no replica, and `fleet recover` gave no write-off.

**Cause.** While the dead node is missing, the empty one gets no ledger but the fleet committee's. So it opens the replicas that it had at the founding, and reports whom they wait for. The status merged that word with the true replicas'.

**Fix.** The status leaves out a replica that is empty and unsure, if the map does not place it on that node and the node has not caught up. The nodes are unchanged, since to hand out more ledgers would undo [Y363](../../consensus/bugs/y363-a-status-beside-an-empty-disk.md).

**Cost.** None.

**Left.** By reading, a status that is read with `--via` from the empty node has that node's old map.

**Test.** `an_empty_node_has_no_say_about_a_shard_that_has_left_it`. Both of the tester's scripts now pass on real processes.
