# Idle and light nodes

> An idle shard slows its heartbeats to two a second, and a light node of a large fleet seals every 16 ms.

## The problem

3,000 idle nodes burned 12 to 17 cores. Each took 27 steps and made 22 writes a second, and the profile was flat: a node pays for waking with cold caches, about 150 µs each time.
Under a light load a node pays for its batches in the same way. On 60 nodes with 1,000 decisions a second, a beat of 8 ms cost each 78 millicores, one of 16 ms 58, and one of 32 ms 33.

## Dozing

| Option | Verdict |
|---|---|
| Slower heartbeats always | Every failover would pay |
| No heartbeats until a request comes | Not built. A follower must then be woken to notice a dead leader, and must wake the others before they will vote. Readiness, the uptime and the notice of a restored process all rest on frames that come within a second |
| Run an idle shard's clock five times slower | Not built. A silent leader would last 3 s, unless the same waking were added |
| **Each heartbeat says that the next comes in 500 ms, and followers add the 400 ms to their timeouts** | Chosen. Nobody has to be woken |

A leader dozes after 10 s without a request, if every follower has everything. A killed leader is replaced as quickly as ever, and a silent one at most 400 ms later than before.
The first request may wait one more round trip, since an entry needs fresh readings of a quorum's clocks.

**The longer timeout hid a slow link.** In one seed of 600, a leader's link slowed by 700 ms during a doze. Followers that are awake take that gap for death, but these heard the leader in time,
and kept it for 2.8 s, until it had found itself slow. Allowing the 400 ms in the simulator's judge would only have hidden that. Every frame measures a round trip, so a dozing follower now stands if its leader's frame comes 500 ms later than the last one did.

Slower heartbeats alone would leave most wake-ups. So a node whose shards all doze also keeps house, watches its peers, gossips and refreshes its metrics only at those instants.
Its gossip keeps the hash of its ledgers, which it had computed twice a second over all shards. In the simulator five idle nodes send 30 frames a second, where they sent 97.

Gossip stays at about once a second. With 26 neighbours, much slower gossip would let connections fall idle and close, and a handshake costs more than the rounds that were saved.

**A shard does not doze under a retention, or while a time lock runs.** Both count the time served by probes twice a second, and a doze would look like an outage.

## A light node's beat

A longer beat for every light node would triple the wait of a five-node fleet, to save less than a core. What a fleet pays is its nodes times their batches. So a node doubles the time between its seals, up to 16 ms,
while the fleet would otherwise have over five batches a millisecond and its own batches have under 128 requests. Fleets of up to 20 nodes are unchanged, and so are busy nodes.

Only the seals move. A sync still waits for other leaders' entries by the short period, or a follower of a hot shard would hold its entries for half of the long one.
Two clients that each ask one thing after another, on one shard of a large fleet, now wait 16 ms where they waited 4. A `pace` that is set by hand is never lengthened for this.

## Measured

60 nodes carried a tenth of `peak.toml` in 20 shards, on one 32-core machine, in three pairs in turn. The host was crowded from the second pair on. No run had a violation.

| Build | Cores | Decisions/s per core | Vote p50 | Writes p99 | Seconds that the CPUs waited for their host |
|---|---|---|---|---|---|
| 0.7.0 | 11.8; 10.7; 10.5 | 423; 463; 475 | 15; 21; 20 | 25; 56; 41 | 1; 170; 139 |
| `d8c264a3` | 5.3; 6.7; 5.8 | 953; 744; 864 | 18; 25; 21 | 34; 51; 46 | 38; much; much |
| The same with `QUORATE_PACE_MS=4` | 10.2 | 478 | 24 | 313 | Much. The generator was late, so the bench calls this run void |

A decision costs 0.44, 0.62 and 0.55 of what it did. The goal of a half, with a p99 under 50 ms, is met only by the first pair. The void run suggests that nearly all of the gain is the beat's.
A beat of 32 ms would save more, but its p99 would pass 50 ms.

100 real nodes that doze take 7.8 steps and make 6.8 writes a second. **The cores of 3,000 dozing nodes were not measured,** since the one run that would have shown them missed its boot. Before the doze they took 11.9.
The same cost for each step would give about 3.5 against a goal of 3, and rarer steps are probably dearer.
