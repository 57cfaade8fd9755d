# L2: A move can end unseen, and its shard is then lost with no warning (open)

**Found by** a tester of this release's fixes, a model that did not write them. It is what is left of K5.

**How it showed.** The power was cut as a shard moved, and two of its three new nodes never returned. The map still showed the joint step, and `fleet write-off` warned
only of a bare majority. The shard was then `LOST`, and the rebuild made even old approvals `interrupted`, beside three intact old replicas. It showed in 6 runs of 49.

**Cause.** By reading and from a log: the move had ended on its leader, and too few witnesses held that for the map to show it. So most of the shard's true voters were
lost, which is past promise D's bounds. But the warning judges by the map.

**Fix.** None was tried, for lack of time. The warning should say that a joint shard may be lost with its new majority, and a rebuild could keep what the old replicas
hold.

**Test.** None yet. It needs a power cut between the end of a move and its witnessing.

**Cost.** None.
