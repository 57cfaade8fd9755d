# Y393: `cluster revive` can hang beside accepted disks

> Open. The mend of Y363 brought it. `fleet revive` with the file that the command leaves is the way out.

**Found by** a model tester on unchanged processes at `da2b2de6`.

**How it showed.** Five nodes lose their power. Node 1 is dead, and nodes 2 and 4 are accepted as empty. With the four started, `cluster revive` for node 1 printed nothing and gave no order for 25 s, in 4 tries of 24. The build before passed 20 of 20 in about 5 s each. A second try was refused, since the new node was still running. `fleet revive reviving.json` made the fleet serve.

**Cause,** by reading. An accepted node now gives no epoch for an order, and the client cannot tell it from a node with data when it picks a second one. `LocalCluster::order` then reads the fleet committee, whose shard waits for this very order.

**Cure.** None has been tried. The client could ask further nodes until one gives the epoch.

**Test.** It has none.
