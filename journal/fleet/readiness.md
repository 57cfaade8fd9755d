# What ready, healthy and removed mean

> A node is ready once it is sure of every shard that is placed on it.

## The problem

An operator replaced the disks of three nodes one at a time, waiting for `/readyz` as the manual said, and lost 8 to 13 of 20 approved
decisions. Each wiped node said ready within 20 ms. Readiness was "no replica here is unsure", which an empty node meets. A wiped
*founder* escaped, since the charter places shards on it; every test wiped founders. A node that joined later reads in the charter that it holds nothing.

The same mistake, taking one's own old or empty state for the truth, let a removed node back in.

## Ready

| Option | Why not, or why |
|---|---|
| Ready once the witness is sure | Not enough: the witness catches up in well under a second, and the logs may take hours |
| Also require every shard that the roster *plans* for the node | Safe, but a change of roster gives every node new shards to copy, so a load balancer would drop all of them at once. Nothing relies on a learner's copy |
| **In the roster, witness sure, and sure of every shard *placed* on it** | Chosen. A replica enters a placement only once it is sure, so moves never make a node unready |

With it, the review's script shows each node ready only when it holds 175 of 175 MiB.

A wrong guess: that a sure witness knows the true placement. Sure means that it holds the leader's ledger, but the mark of what is
*witnessed* is saved lazily, and the placement is read at that mark. So a shard also counts if the accepted ledger or the replica's own log names the node.

**Sure never lapses,** so four more states had to be told apart from ready:

- *Cut off, with no replica.* A replica misses its leader; a pure witness misses nothing. Gossip picks a random neighbour, so its gaps have no bound.
  Hearing a majority of the fleet takes 1,500 connections at 3,000 nodes, and a fallback read costs a message to every node. Such a
  node now pings the five replicas of one shard. The price: it is unready while that shard is down.
- *Paused.* The last report outlived the pause. Dating the report is not enough, because frames that waited in the kernel then
  look fresh, and consensus discounts pauses on purpose. So a node doubts itself for 3 s after waking, longer than any of its timeouts. Both clocks are read, since the monotonic one may stop in a suspend.
- *Far behind.* A replica that was paused or cut off comes back sure. With two others still copying their history, `can-stop` let the only two current
  copies go, and nobody left could send it what it had missed. A count of entries is no measure, since 64 are a blink on one shard and an hour on another. So a follower
  is behind once it lacks what its leader called stable 3 s ago. The older test for catching up could not see this: it compared with the follower's own commit index, which never passes its log.
- *A hung disk.* The replica answers heartbeats and acknowledges nothing. The first version timed the disk threads, which mended `/readyz`
  and left `fleet status` healthy. It moved into the replica, where both see it and the simulator can test it.

The price of all this: while any shard is down, no restarted witness is sure of it, so no restarted node is ready. `/readyz` is
now a poor check for a load balancer that cannot fall back to all nodes. We took that, because the manual tells people to destroy disks on its word.

## Healthy

There were two judgements, one in `quorate cluster` and one in `fleet status`, and they disagreed. There is now one, `cluster/src/health.rs`.
Writing "can lose any one node" down found two more false answers. After the runbook's rebuild, 8 of 15 nodes were "healthy", one
failure from stopping every rotation. And removed nodes are not surveyed, so a shard that was still on them could be shown as
waiting for them to be written off, while they ran.

The alerts had the same shape of fault: they counted what reported. With every node down, or all five replicas of one shard, nothing
was left to be wrong. They now count against the roster's size and the number of shards.

## Removed

The reported cause was small: a contact stayed trusted if its number was above the roster's highest, which is just where a removed
highest number is. Comparing with the next free number mends that. It does not mend a peer with a wiped or old disk, which
trusts the charter, founders and replaced keys included. A peer's forwarded requests skip signature checks, so even a short time matters.

| Option | Why not, or why |
|---|---|
| Check forwarded signatures until the roster is sure | The removed node could still send consensus and ledger messages |
| Talk to nobody until the roster is sure | It becomes sure by talking, and after a power cut nobody is |
| Swap lists of removed nodes in the handshake | The removed node may be the first to answer, and can accuse everyone else |
| **Remember it outside the data directory, moving only forwards** | Chosen. The node's key must survive a lost disk anyway, so there is such a place |

Taking the replica's list whenever its roster is as new as the remembered one was not enough. A wiped node that has the newest roster,
and not yet the other shards' ledgers, believes that they still need the removed node. So a number that was once out stays out.

The other end helps too. A refused caller is told that it was removed, notes that, and never calls again. It does not exit: a shard that
still has it as a learner may need its vote, and may call it.

What is left cannot be closed. A node that has lost every file but its key, and has heard from no current node, has no way to know. And
if the whole fleet's data is put back to before a removal, shards may wait for a node that stays out; the runbook says what to do.

Contacts had a second hole. They list nodes that are prepared and not voted in, so a restarted member let those in. A member now takes
calls only from its roster, and calls contacts only while it is not ready. Forgetting them for good once sure was the first plan, but
a sure witness may lag by one roster, and one order can replace every node.

## Lost shards

The map called a shard lost by the fleet's record, and the status also by its survivors' word. Surveying for every map would cost a
message to each node. Both now read one verdict, which the node's last survey updates. The map stays a hint: a node that has made no survey knows only the record.
