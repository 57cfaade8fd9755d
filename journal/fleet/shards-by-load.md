# Shards follow the load

> A new network gets one shard for each 1,000 decisions a second that it expects, so 3,000 nodes have 50 and not 600.

## The problem

The default was one shard for each cell of five nodes. 3,000 nodes so had 600 shards for a load that five machines can carry. Each shard paid for a batch at every beat, and each node for five waves a shard at its start.
One benchmark of `296a8c17` on a quiet 32-core machine separated the suspects. Each row is one founding of 3,000 nodes.

| Shards | Data on | Seconds | GB | A node's CPU, ms | Its witness's time in syncs, s | Idle cores |
|---:|---|---:|---:|---:|---:|---:|
| 600 | The disk | 74 | 42.9 | 733 | 59 | 3.6 |
| 600 | Memory | 33 | 50.4 | 326 | 0.2 | |
| 60 | The disk | 23 | 31.2 | 230 | 11 | **9.6** |

So that build did boot, and the earlier run that had not served after 110 s was the crowded host's doing. Over half of the boot was the wait for the one disk, and the CPU that nodes burn while they wait.

## The choice

The founding now takes the load and the size that the network should be able to grow to (`cluster/src/sizing.rs`). A shard has carried 3,500 decisions a second on machines of two cores, and is planned for 1,000.
The old rule only bounds that number, so fleets of up to 50 machines keep the shards that they had. **This gain comes from doing less, and not from doing the same more cheaply.** A fleet that asks for 600 shards still pays the first row.

## What fewer shards made worse

**The idle cost tripled,** which I had not expected. 2,700 nodes then held no replica. Such a node never dozed, and it pinged all five replicas of one shard twice a second, to notice being cut off.

| Option | Verdict |
|---|---|
| Let gossip carry the time of the last word from a shard | No new packet, but the word takes about ten rounds to cross the fleet, and readiness has two seconds |
| Ask the leader whether it serves | 55 watchers on the one node that is busiest already |
| **Ask one replica once a second, whose frames say whether it has a leader. Ask all five only without that word** | Chosen (`core/src/fleet/lookout.rs`) |

With that and the doze, 3,000 nodes idled on 2.2, 2.2 and 2.4 cores. A node that is cut off together with its informant now notices up to a second later.

I first had a node ask nobody until its witness was sure, to spare the boot five handshakes. But a write-off is refused for a node that somebody still hears, and after a power cut those pings are how it is heard. So it asks from the start.

**The pings had hidden a fault in moves.** A leader gave the planned nodes time to answer only after its election, and not after a change of roster. In small tests it had always just heard every idle node.
Now it had heard only some, and took one of those as a stand-in before the planned node could answer. Six scripts failed. The planned nodes now get a second after each new roster too.

**Marks would have cost more than decisions.** The lease of expiries grew with the shards, to keep a fleet at 20 marks a second. A mark costs each node about a millisecond, which makes 60 cores of 3,000 nodes, by calculation.
The lease now also grows with the nodes, and is as long as it was with a shard for each cell. 50 shards then make under two marks a second.

## A retention

A shard under a retention did not doze, since its probes were thought to look like an outage. They take no round, and need only the followers' clocks, which come with each answer to a heartbeat.
So the condition was simply narrowed to time locks. `a_shard_under_a_retention_dozes_and_its_history_still_ages` holds that it dozes nine tenths of the time, and that history ages at over nine tenths of the true speed.

**Its reads of the fleet remain.** Each leader still reads the witnesses twice a second, and one node merges those into a round every 150 ms among 3,000. That is about 13 more packets a second for every node, by calculation.
Rarer probes would let outages between them count towards the retention, so I left them.
