# Leases ahead, at moments that all shards share

> Expiries made every node of 3,000 sync 13 times a second. Each shard now leases them before they are due, and one wave in 750 ms carries the leases of all shards. An expiry no longer waits at the gate.

## The problem

An expiry must leave a trace outside its shard before anyone hears of it, or a rollback could let the decision be approved. The trace is a mark, which every node syncs. A lease lets one mark cover a second of expiries, but it was taken only after an expiry.
A shard at the peak has one in two seconds, so nearly each took a mark and a wave of its own ([Z80](../speed/bugs/z80-every-expiry-makes-every-node-sync.md)). [Slow turns](slow-turns.md) had merged some of them, and made each wait about 190 ms.

**The limit.** A lease may reach only a second ahead ([E44](../consensus/bugs/e44-restarts-end-items-early.md)), so a fleet whose decisions keep expiring needs one sync a second. If no expiry is to wait, a lease must also be witnessed before the last one ends. With 250 ms for that, it needs 1.33.

## The design

- A leader logs a lease at a multiple of 750 ms, if a deadline lies within the next second. That follows from the replicated state and a quorum's clocks, so the leader keeps nothing for it, and one wrong clock moves nothing.
- The state keeps one more number, the end of the lease before. An expiry within that one does not wait for the newer lease.
- The witness is told that nothing waits for such a record, or for hashes of outcomes. It sends them to the collector, which gathers for 168 to 192 ms from the first. A record that is awaited closes such a gate, and goes as it always did.
- Hashes of outcomes keep to the same moments, and a witness saves old news with a write that it makes anyway.

## Options

| Option | Verdict |
|---|---|
| A lease of 1.25 s, once a second | It would save a quarter of the syncs, and weaken the promise of one second |
| A lease of one second, once a second | Each expiry in the first fifth of a second would wait for its wave |
| Moments by the leader's own clock, as in the tester's prototype | One wrong clock among 50 leaders would double the fleet's syncs |
| Gather every tick, with no word from the shard | It needs no new message, but every withdrawal would wait 190 ms, also among 70 nodes |
| Let the collector tell a lease by its own time of day | A quarter of the withdrawals would wait, and all would rest on one clock |
| Sync on a majority alone | The others would get each tick by gossip, shard by shard, and sync more often. Not built |
| Leases as short as before in small fleets | One shard with frequent expiries made 20 marks a second, and would have made 27. With one length for all it makes 1.33 |
| Delete slow turns | A withdrawal cannot be leased, since nobody knows that it is coming. Slow turns still bound those at four syncs a second. To reach two, each would have to wait half a second |

## What the attack and the tests found

Another model attacked the design on paper, and found no broken promise. It found four costs, all mended. An expiry that begins to wait for a late lease must not send it again. A lease in flight must not count as a stall of the gate. Followers must not fetch a lease while it waits at the collector, which would be a sync of their own. And old news cost a third of a sync a second.

**The first design did break a promise, and we both missed it.** The original of a copied fleet is safe from the copy ten seconds after an expiry, because the expiry leaves a mark. With a lease ahead, the mark comes first, so a copy from between the two has it too. I saw that only while rewriting the manual. Now a lease also follows every expiry. Release 0.10.0 had the same hole for the last expiries of a lease ([Y181](../consensus/bugs/y181-a-leased-expiry-leaves-no-trace.md)).

**A dozing shard missed its moments.** It hears its followers' clocks twice a second, so its time was up to 500 ms behind, and an expiry waited 113 ms in the test. A shard now stays awake for the last three seconds before a deadline.

**The store doubled the syncs.** It adds an empty batch 300 ms after its last write, so that a bad last batch never holds data. With a write every 750 ms, a witness synced 24 to 27 times for 16 moments. I first blamed gossip, and made the test's fleet larger, which changed little. The times of the syncs then showed the cause. A witness's store now waits a second.

## What it gains

The first rows are simulated: 12 shards each expire a decision every second for 12 s, and the figure is that of the median node with no replica.

| Build | Nodes | Syncs in 12 s |
|---|---:|---:|
| Leases ahead and gathered, and dozing shards kept awake | 80 | 27 |
| The same | 200 | 24 |
| With the empty batch after a second | 100 | **16,** which is the limit |

On real processes, the tester's script has 70 nodes and 50 shards, with their data in memory. Both builds ran once, at the same time on a crowded machine, which merges syncs. The tester had measured 15 to 17 on a quieter one.

| Build | Expiries a second | Syncs a second |
|---|---:|---:|
| Before | 27.9 | 7.1 |
| After | 23.5 | 2.9 |

That is above 1.33 because 50 of those 70 nodes lead, and a leader's witness stores its own lease before the gathering does. By reading, gossip then spreads some early too. I did not count those two apart.

**On 3,000 real nodes, only the peak with its rotations was run.** A witness synced 9.6 times a second, where it had synced 16, and the nodes with no replica took 32 cores, where they had taken 56. That build had other work on speed too. About 7.6 waves a second were gates and announcements, which leaves about 2 syncs for the leases.
Some of those gates were probably the first marks of new terms, since there was an election every second. Such a mark is still awaited by its expiry, and takes a wave of its own.

Each shard's lease is still a message of its own within the shared packet, 17 a second at each node. By an estimate from the fleet in memory, merging them would save about 3% of a witness's loop, so I did not add a message for that.

## The price

- A restart now interrupts a decision in its last second on small and quiet shards too. The promise always allowed that, but their leases had been 50 to 400 ms or none. The history checker allowed 50 ms for each shard, and now allows the promised second at any size.
- A lone expiry costs its shard two or three ticks, where it cost one, and a decision that ends in its last second costs one or two where it cost none. They share the fleet's syncs. At the peak each node handles about as many of these waves as before, but many come in one packet.
- An approval within a lease waits for the first mark of its term. So if a shard takes a lease, changes its leader and loses the fleet's majority, all within a second, an approval in that second waits for the fleet. Busy shards always had that case. A term takes no lease until its first mark is witnessed.
- A witness's last batch now lacks an empty one behind it for up to a second, and not 300 ms. That matters only if the batch is spoilt and its twin is lost too.
- Across regions, a fleet of over 64 nodes needs more than 250 ms for a gathered lease. Its expiries then wait for the rest, which by calculation is up to 190 ms longer than before for those just after a moment, and shorter for the others.
