# Z73: lists and foundings stopped with the leading zone

> Each node had to find every node of the dead zone dead before a read of the witnesses passed it. It now tries one.

**Found by** a tester, a model that did not write the code, on unchanged processes of 0.10.0.

**How it showed.** A healthy fleet of 300 nodes lost its first leading zone. Each node that was then asked for the list of committees, or for a founding's stamp, said `waiting_for_witnesses` for up to 44 s. Nodes that were first asked 44 s after the loss took another 12 to 44 s. A lock of 2 s took 26 s, and a restarted node took 47 s to be ready, against 2.7 s and 0.6 s without leading zones. Opens and rotations went on at once.

That showed in 4 runs of 4. With 39 nodes and a zone that fell silent, the wait was 7 to 8 s. With no leading zones, no list or founding took over 0.6 s.

**Cause.** The overlay is ordered by zone, so the first zone is one block that begins at position 0. Every fallback read is routed there, and every catch-up goes to the planned leader, which is in that zone too. A route left a nearer block only once all of it was suspected. A node may call 64 strangers at once, and then four a second, and each hop began its own search only when the question reached it. That is 9 s a hop for a zone of 100, and by calculation four minutes for 3,000 nodes.

**Fix.** `Peers::towards` tries another zone only at this node's own neighbour there. If that is suspected, the route goes on to the next zone. Within a zone the search is as it was. Every hop still goes to a nearer block, so there is no loop, with older nodes either. No message changes. The climb to the collector uses the same function, so its waves now share turns again while the zone is dead ([Y103](y103-a-climb-into-a-dead-zone.md)).

| Option | Verdict |
|---|---|
| Give up on any block after a few dead nodes | While a fleet boots most blocks look dead, so most nodes would stand in, and each would call every shard's replicas. That is the storm that the rationing ended |
| A node that gets a question from another zone infers that the nearer zones are dead | It saves a timeout for each hop. But questions are merged, so one asker's wrong suspicion would route everyone's |
| Two or three tries for each zone | It multiplies the wait of each hop, and calls strangers |
| **One try, at the neighbour** | Chosen. The later hops try their own neighbours, so a zone is sampled anyway |

**The attack on paper,** by a model that had not designed it, found no loop, and no authority in a stand-in. It found two costs, which are below, and proposed two tries. We kept one, since the slowest list already takes 2.3 s.

**Test.** `a_question_passes_a_dead_leading_zone_in_a_time_that_does_not_grow_with_it` in the simulator's [`regions.rs`](../../../crates/sim/tests/scripts/regions.rs). The zone falls silent. The first list, at that very instant, takes 1.6 s among 30 nodes and 2.3 s among 300. Later ones at other nodes take up to 0.9 s, and a restart up to 1.7 s. The seeds draw leading zones already.

On real processes, the first script's longest wait fell from 44 s to 0.2 and 0.4 s, in two runs. It kills the zone, so connections are refused. With 150 nodes and a zone that fell silent, it was 1.7 s.

**Cost.** A silent zone still costs each hop one timeout of 400 ms, and there is one more hop for each eightfold of the zone. So by calculation 3,000 nodes take about 3 s at worst.
One dead node in the first zone sends its neighbours' questions by another zone, and two of those hops each wait for it once. If it is the first node of that zone, the next zone's first node becomes a second reader and collector until it is back.
