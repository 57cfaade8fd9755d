# Y393: `cluster revive` hung beside accepted disks

**Found by** a model tester on unchanged processes. [The mend of Y363](../../consensus/bugs/y363-a-status-beside-an-empty-disk.md) brought it, and no release had it.

**How it showed.** Five nodes lose their power. Node 1 is dead, and nodes 2 and 4 are accepted as empty. With the four started, `cluster revive` for node 1 printed nothing and gave no order for 25 s, in 4 tries of 24. A second try was refused, since the new node was still running.

**Cause.** An accepted node gives no epoch for an order, and the client could not tell it from a node with data when it picked a second one. `LocalCluster::order` then read the fleet committee, whose shard waits for this very order.

**Fix.** That fallback is gone for the orders that must pass while shards are down. The command asks for the status until it gives the epoch, and fails after a minute. The client also prefers a second node whose replicas have applied something, so `fleet write-off` and `fleet revive` no longer fail by chance there.

**Cost.** None. No further node is asked.

**Test.** `an_order_gets_its_epoch_although_the_first_status_has_none` runs real processes. The tester's script now passes.
