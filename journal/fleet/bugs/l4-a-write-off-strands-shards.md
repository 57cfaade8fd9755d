# L4: A write-off of a minority stopped shards for good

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

## Two orders at once

Each node judged a write-off by those that it had heard of. Two orders that entered at different nodes 2 ms apart both passed, and added up to half.
A write-off must work while no shard serves, so no log puts two in order.

| Option | Verdict |
|---|---|
| Judge an order as if it named every silent node of that roster | A prototype did, and it is enough while write-offs are true. It fails if one order's nodes answer the other's survey. As a refusal it also failed our test on processes, where the order follows the start of a node at once |
| A promise by most nodes to take no rival, kept on disk | An order that never comes must not block for ever, and only another round can end its promise |
| **Most of that roster first repeat the order's names in their statuses** | Chosen. Two such majorities share a node, so the later order is judged with the earlier one's names. Until then the answer is `unknown`, and the client's retry is the second round |

The names are kept in memory for ten minutes. So two orders could still add up if the first is untrue, its nodes come back, the node that took it stays cut off, and those minutes pass
or the nodes that were told restart. The promises exclude untrue write-offs.

**Tests.** `two_write_offs_at_once_strand_no_shard_that_an_older_roster_witnesses`, and `nor_do_two_write_offs_of_nodes_that_come_and_go`.

**Cost.** No node of an older roster is written off until most of that roster answers. Two rivals can hold each other up for ten minutes.
