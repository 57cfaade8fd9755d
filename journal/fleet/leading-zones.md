# Leading zones keep a fleet that spans regions near its clients

> The roster lists the zones that lead. Placement, succession, stand-ins, shedding and the witnesses' tree all follow from that one list, and a lost peer now counts as infinitely far.

## The problem

A study put five nodes in three network namespaces, with round trips of 70, 140 and 200 ms. A vote took 293 ms where etcd took 74, partly because three leaders in five were in another region than the clients. With nine nodes at 12, 65 and 75 ms, 13 shards of 20 had two replicas in the far region. One death among their three nearer replicas put the majority across the continent, and a vote took 210 ms against a floor of 12.

## The options

| Option | Verdict |
|---|---|
| Follow the load, shard by shard | Rejected. Shards are ranges of hashed names, so each sees the same mix of regions |
| Let nodes choose by their measured round trips | Rejected. Distances do not say where the clients are, and each node would compute another plan. The status uses them only to advise |
| A setting in each `node.toml` | Rejected. Two nodes that disagree hand a shard back and forth for ever |
| **An ordered list in the roster** | Chosen. The plan stays a pure function of the charter and the orders |

The list is in the charter too, although that changes the charter's hash. Otherwise a new fleet would need an order before it is quick, and would begin by moving replicas.

## What follows from the list

- **Replicas.** The stored plan is untouched, and `gather` corrects it when it is read, as `spread` does. It is guarded by `Chooser::as_safe_as`, so a shard outlives every machine and zone that it did. The order also passes the survey of a change of roster, which judges the zones in which a restored fleet really runs.
- **Leaders.** The greedy choice gave three equal nodes 13, 23 and 24 of 60 shards, since a shard now has only two candidates. Making the choices four times over still gave six nodes 5 to 14, because no single move kept their two machines level. So in a leading zone the node counts before its machine.
- **Handovers.** Before, nobody stood in for a preferred leader that was still a voter. Now a nearer zone takes the shard after the usual 2 s. No handover of that kind goes to a farther zone.
- **Stand-ins.** Spares of a leading zone that is short get 3 s to answer before any other is asked. A mere rank was not enough, by reading: a far spare that is already a neighbour in the tree is known to be alive first.
- **Load.** The first version preferred the leader's zone and then took any. On a busy machine the rig showed a node that waited 50% of its time for a core hand a shard to the far continent, which added two crossings to each request. Now only listed zones take load. A starved node still hands over to anyone.
- **The witnesses' tree** is split by zone first, but only in a fleet with leading zones and over eight nodes. The order by hash stays elsewhere, because a block that is dead throughout is dear to route around, and because nodes of level 7 must agree on the positions. A script asserts that no rotation of 9 or 15 nodes waits for the far zone.

A leading zone may lose all its nodes later, and is then passed over. To refuse that change of roster would block the repair of the very loss that the fleet is spread for.

## V18: the loss of a region made a healthy node slow

A node's usual round trip was the median of the peers that still answered. With B lost, that was the trip within A, so the node in C seemed slow beside A's nodes. Each leader then saw itself cut to a slow quorum, and when B's links came back one by one, it gave its shards to its neighbour and took them back.

Now a lost peer counts as the farthest. Only nodes that share a shard count as lost, since they greet each other every second. Counting every node that was ever heard would add each removed node and each passing witness.

The script failed first with `nodes [2] are slow`. In the rig at 70/140/200 ms, B's return took 24 elections for 10 moves before. With the fix and leading zones it took none, and no node was slow.

## Figures

These are medians in ms from `measure/regions.py`, with five nodes at 70/140/200 ms and clients in A. Each is one run of 6 to 8 s, on a machine with a load of five times its cores.

| | Read | Vote | Rotation | Payment | etcd's put |
|---|---:|---:|---:|---:|---:|
| Before | 142 | 287 | 396 | 432 | 72 |
| With leading zones, and no other change | 79 | 224 | 378 | 320 | 74 |
| And followers that find the commit themselves | 76 | 152 | 299 | 238 | 74 |

With nine nodes at 12/65/75 ms and one node of B down, a vote took 52 ms, where the study had 210.

## What is open

- With A cut off at 70/140/200 ms, the longest vote from B waited 2.5 and 2.7 s in two runs, against a goal of 2 s. etcd's longest put took 4.3 s. An election, the new leader's first entry and the vote itself take about six round trips of 200 ms after the silence is noticed. The rest is not traced.
- **The goal for lossy links is not shown.** It is 5,000 decisions a second of the peak's mix with 1% loss and 10 ms of jitter, and no election. At 12/65/75 ms and 250 a second, two runs had 104 and 208 elections, and votes waited up to 10 s. The same load with no loss and no jitter had no election, and a median vote of 34 ms. The cause was CUBIC's window, and [such links now move to BBR](lossy-links.md). We have not run 5,000 a second.
- With nine nodes at 12/65/75 ms and a node down, the median vote took 40 ms against a goal of 37, and a payment 69 against 62. That was on the busy machine. A read from B took 148 ms at 70/140/200, against a goal of 98.
- The round trips in the status include the links' queues, so a very busy fleet in one region could be advised to name leading zones.
- The Helm chart has no value for the list. The order works there.
