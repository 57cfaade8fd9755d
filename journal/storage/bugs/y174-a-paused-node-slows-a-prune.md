# Y174: a paused node costs a prune 30 s for each shard

> Fixed. It came with the fix of Y144.

**Found by** a model tester, on release builds of `fb691c2c`.

**How it showed.** With three nodes, three shards with expired packs, and node 0 paused, `prune --delete` succeeded after 90 s in two runs of two. It takes 0.2 s if that node is dead.

**Cause.** `first_needed` asks the replicas in order, afresh for each shard.

**Fix.** It asks the likeliest leader first, and last the nodes that have failed it for another shard. A paused node so costs 30 s at most once.

**What is left.** The tester also saw that a credential which may not read every committee is refused in words that blame release 0.10.0.

**Test.** `a_node_that_has_failed_a_prune_is_asked_last` checks only the order. On real processes with three shards and node 0 paused, the prune took 0.7 s.
