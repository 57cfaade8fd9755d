# A5: Growth put a whole shard in one zone

**Found by** a tester, a model that did not write the code. It is [O4](o4-majority-on-one-machine.md) for zones.

**How it showed.** Six machines in three zones gained three in a fourth. Two shards moved there whole, and the zone's loss cost 6 of 18 approvals.

**Cause.** A plan keeps its cells, and makes a new one of the newcomers. What puts that right looked only at machines.

**Fix.** It looks at zones too, if no zone need then hold over twice its share. Without that bound, the first node of a third zone would be given every shard.
Past it, the node where an order enters refuses a growth that would crowd a zone, [shard by shard](a11-a-crowded-shard-lifts-the-guard.md). It refuses no removal, and nothing while a node of the roster is written off,
so that a fleet which has lost a zone can mend itself in the others.

**Tests.** `roster::no_growth_gives_one_zone_most_of_a_shard_where_the_others_can_bear_it`, `roster::the_first_node_of_a_third_zone_is_not_given_every_shard`, and
`orders::a_fleet_that_outlives_any_zone_refuses_to_grow_so_unevenly_that_it_would_not`.

**Cost.** A fleet that has changed its roster may move shards after the upgrade. Such a shard leaves its cell, so its nodes have more peers.

**What is left.** The stand-in for a silent replica is chosen by machine alone. It holds the place until that replica's node is back or removed.
The next tester also grew one zone to half the nodes, with no warning. Its loss then stops rotations and orders. A refusal would bar a growth from three nodes to four, and no promise covers a zone, so the README has both as limits.
