# A11: One crowded shard let a growth crowd all the others

**Found by** a reading of [A5](a5-growth-crowds-a-zone.md)'s fix, by a model.

**How it showed.** Zones of three, three and one nodes had some crowded shards. Three more nodes in the first zone were admitted, and it gained most of other shards too.

**Cause.** The guard asked whether any shard was crowded before, and not whether this one was. The same code guards a restored fleet's machines.

**Fix.** An order that adds nodes is judged shard by shard. One that adds none is judged as before, so that a new key never waits for more machines. The simulator's own count follows.

**Test.** `orders::a_shard_that_one_zone_has_most_of_does_not_let_a_growth_crowd_the_others` failed before. It also grows the smallest zone afterwards.

**Cost.** An uneven fleet may have to add several nodes to its smaller zones with one order.
