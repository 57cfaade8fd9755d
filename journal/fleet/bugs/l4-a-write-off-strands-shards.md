# L4: A write-off of a minority stopped shards for good (partly open)

**Found by** a tester, a model that did not write the code, on 0.6.0.

**How it showed.** Two nodes of five died, four were added, and a third old one died. The status advised writing off those three of nine. Four shards then never served again, and were never shown as lost.
The same followed on seven nodes, when three were written off and removed before the rebuild, and a fourth was then written off.

**Cause.** A shard that is down stays witnessed by the roster that it last knew. The write-off took that roster's majority, and nodes that are written off never count again.

**Fix.** That of [K9](k9-a-removed-node-is-shut-out-too-soon.md): such a write-off is refused, and not advised. Start one of the nodes, with an empty disk if need be, and write off the rest.

**Tests.** `no_write_off_strands_a_shard_that_an_older_roster_witnesses`, and on processes `no_write_off_takes_the_majority_of_a_roster_that_still_witnesses_a_shard`.
In both of the tester's scripts the order is now refused. In the first, the way on ends in a healthy fleet.

**Cost.** The operator needs the key of one of those nodes.

**"No shard is lost."** While that roster had no majority, `fleet rebuild --lost` said so and exited with 0, even of a shard whose replicas were all written off.
It now exits with 6. `a_rebuild_does_not_say_that_no_shard_is_lost_while_its_witnesses_cannot_tell` failed before.

## Still open

Each node judges a write-off by those that it has heard of. Two orders that enter at different nodes, each before the news of the other, both pass and can add up to half.
In the simulator, orders 2 ms apart did so, and at 3 ms the second was refused. Slower links would widen that. The fleet committee must have signed both, so give one write-off at a time.

A write-off must work while no shard serves, so no log puts two in order. A cure needs a round in which most nodes first promise to take no rival, and a way to end a promise whose order never came. That is a new protocol, and it was not tried.

`two_write_offs_at_once_strand_no_shard_that_an_older_roster_witnesses` is expected to fail.
