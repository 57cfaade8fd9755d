# Y174: a paused node costs a prune 30 s for each shard

> Open. It came with the fix of Y144.

**Found by** a model tester, on release builds of `fb691c2c`.

**How it showed.** With three nodes, three shards with expired packs, and node 0 paused, `prune --delete` succeeded after 90 s in two runs of two. It takes 0.2 s if that node is dead.

**Cause.** `first_needed` asks the replicas in order, afresh for each shard.

**Cure to try.** Ask the leader first, or remember silent nodes. The tester also saw that a credential which may not read every committee is refused in words that blame release 0.10.0.

**Test.** None.
