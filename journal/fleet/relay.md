# The relay: a hypercube, with waves out and questions in

> Waves and questions travel over a hypercube.

## The problem

Every rotation must reach a majority of up to 3,000 nodes, and every restarted node must hear from the leaders
of 600 shards. A node's connections and idle traffic may not grow with the fleet, and nothing may be central. A
packet costs about 100 µs of CPU, so packets are what must be counted. The hardest case is a bare majority:
with 1,499 nodes silently dead, *every* survivor has to be found.

## The shape

| Option | Verdict |
|---|---|
| Each leader talks to every node | 3,000 connections a node. Not built |
| One spanning tree for all leaders | Merges traffic best, but a paused root stalls every rotation until it is suspected. Not built |
| Gossip alone | Cannot count a majority in bounded time. Kept for stragglers only |
| **A hypercube: each origin has its own tree over shared links** | Chosen |

The radix was measured on 301 witnesses in memory, by changing `MAX_RADIX`:

| Largest radix | Hops | Peers, mean | One rotation | Half cut off, first read | Boot, packets a node |
|---|---|---|---|---|---|
| 4 | 5 | 12 | 32 ms | 2.9 s | 273 |
| **8** | 3 | 17 | 20 ms | 2.8 s | 260 |
| 20 | 2 | 31 | 15 ms | 1.7 s | 315 |

Radix 20 is quicker, but would give about 42 peers at 3,000 nodes against 26, and connections are what a machine
with thousands of nodes runs short of. Blocks are split evenly and not by digits, since a last block of one
node would be everybody's neighbour. Positions follow a hash of the node's number, since nodes that die together
tend to be numbered together and a wholly dead block is the slow case.

## Two primitives

A **wave** goes from one node to all. Answers merge as bitmaps and maxima, so repeats do no harm and a branch can
be handed to a second node while the first is only slow. A wave stays parked for a while, so a node that starts
late is reached by its neighbour.

A **question** goes from all nodes to one. Each node keeps one question in flight for each shard, on behalf of
everyone behind it, and passes an answer only to those who were waiting before it asked. Catch-up was first
sketched as part of the leader's wave, with a bitmap of who was confirmed. That is unsafe: a bit names a node and
not its start, so a node that restarts in between is confirmed by a ReadIndex older than its restart.

Fallback reads are questions too. With a wave each, 1,501 survivors reading one shard would send about 4.5 million
messages. They are routed to one live node instead, which reads for all and keeps nothing.

## Counts

`cargo run --release -p quorate-witness --example traffic -- NODES`: real witnesses in memory, with mock shards.
Times are simulated, at 1 ms a hop, 2 ms a sync and 2 ms a host step. Packets are per node of the fleet.

| | 15 nodes, 20 shards | 301 nodes, 60 shards | 3,000 nodes, 600 shards |
|---|---|---|---|
| Boot, one node every 3 ms | 83 packets, 0.08 s | 260, 1.1 s | 1,590, 11.5 s |
| Idle, each second | 1 | 1 | 1 |
| One rotation | 1.9, 16 ms | 2.0, 20 ms | 2.0, 26 ms |
| 500 rotations in a second | 736 | 834 | 837 |
| One node restarts, until it is sure | 6.9, 12 ms | 1.5, 18 ms | 1.5, 23 ms |
| One node reads every shard | 2.0, 16 ms | 2.0, 40 ms | 3.9, 315 ms |
| A bare minority is cut off silently, and every survivor reads | 8.5, 0.5 s | 23, 2.8 s | 15, 3.2 s |
| The same read again | 4.2, 0.1 s | 7.1, 0.2 s | 6.6, 0.6 s |
| Peers during boot: mean, most | 9, 12 | 27, 62 | 45, 131 |
| Peers afterwards | 6, 8 | 17, 20 | 25, 38 |

A storm merges poorly: 1,000 messages a node still take about 800 packets, because each origin uses its own tree.
That is the price of having no root. It falls as the host's steps lengthen, to 613 packets at 10 ms with 3,000 nodes.

## Booting was the hard part

Half of a fleet being dead was planned for. Nearly all of it being dead was not, and that is how every boot begins.

- **The first nodes called everybody.** Looking for a live stand-in in each block, and then asking every shard's
  replicas directly, one node of 301 sent to 279 others. Among 1,000 real processes an early node held 612
  connections. Calls to stand-ins are now rationed: 64 at once, then four a second (b520856). Among 1,000 processes
  the median then fell to about 35 connections, and the most seen in two boots was 96. The transport's handshake was
  made cheaper at the same time, so not all of that is the rationing's.
- **Slowness looked like death.** On a busy machine a handshake outlasts a 400 ms timeout, and each false suspicion
  opened more connections. Patience now starts high in a large fleet, and grows with slow pongs and with the node's
  own late timers.
- **Each pass scanned every parked wave and question.** That was 73% of the CPU of a 3,000-node boot in memory. Each
  now has its own timer (fa5de56).
- **A booting node rests** between passes, 1 ms for each ten nodes, until it is sure of half the shards (9815186). In
  memory that took a boot of 1,000 from 959 packets a node to 645, and added 1.1 s.

Before that last change, 1,000 real processes on a 32-core machine overloaded by other work served after 42 s and
72 s in two runs. The quicker used 311 CPU-seconds in all. 3,000 real processes were not run here.

## Forwarded requests

In a fleet of over 64 nodes, a request for a distant shard and its answer follow the hypercube too, so connections do not grow with the fleet. With a fifth of 300
nodes frozen, most such paths held a dead node, and each took a timeout to find. Reads over HTTP waited 2.3 s at the median and 4.3 s at most, on a crowded machine.
So after 200 ms of silence a node probes the shard's replicas directly, and sends its requests again to the one that answers. A script holds that to 500 ms.

## Limits

- Rationing makes an adversarial outage slow. If the dead are chosen by their hashes, to leave one survivor in a
  block of 375, the search takes about 80 s for each such block (calculated, not run).
- A boot costs each node packets in proportion to the number of shards.
- While ledgers are changing, gossip exchanges a few bytes for every shard, once a second.
- A roster change renumbers the positions, so most nodes get new neighbours.
