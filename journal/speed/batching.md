# Batching: one beat

> Busy nodes seal their batches on one beat.

## The problem

A sync costs about the same whatever it carries, and so does a packet. So a busy node must batch. The first design paced
the whole *step* (apply, answer, seal, write, send) with one token bucket, at 3 ms. That gave one frame for each peer and one sync for
all shards, but a vote waited for four steps: to be sealed, written, acknowledged and answered. On five machines 1 to 2 ms apart the
median was 13 ms, around a sync of half a millisecond. The goal is 6.

## The design

Only sealing is paced (`core/src/beat.rs`). All nodes seal at the same instants, each syncs once when its peers' entries have
come, and everything else leaves at once.

- **The beat clock** starts at the time of day and jumps forward to any peer's that is ahead, as a Lamport clock does. With good clocks
  nodes agree exactly, and with any clocks to within one frame's journey. No offset is estimated.
- **Frames announce their sender's next seal.** So a follower knows whom to wait for, whatever their periods. It waits half a period at most,
  and never twice for a leader that stayed silent.
- **A node beats only while batches are crowded,** which means that a request or entry came before the last was finished. A client
  that asks one thing after another never waits, and an idle node has no timer.
- **The period is what the network leaves.** It is 4 ms where peers are near. Where they are far, on a machine of six cores or more, it is 2 ms.
  It doubles, up to 8, while a sync takes over two periods.
- **The witness's messages keep the old token bucket,** on their way in, because the relay merges what it finds waiting. To the
  witness that is only a slower network, so no argument about it changes.
- **A step advances only the shards that something touched.** There are now many more steps, and each concerns a few shards.

## What was measured

Each row is one run of `peak.toml` for 18 s, with waits of votes in ms. CPU is µs a decision over all five nodes. Rented machines differ
by half from one hour to the next, so compare rows within a table only.

Five 8-core machines with IFMA, 1 to 2 ms apart. Clients' connections are off the loop in every row.

| Beat | p50 | p99 | Reads' p50 | CPU |
|---|---:|---:|---:|---:|
| Shared, 2 ms, connections read once a beat | 6.6 | 15.1 | 7.6 | 164 |
| Shared, 2 ms | 6.3 | 13.3 | 7.0 | 161 |
| Free-running, 2 ms | 6.3 | 9.9 | 7.1 | 162 |
| Shared, 1 ms | 5.2; 5.4 | 8.8; 11.6 | 6.0; 6.2 | 184; 186 |
| Shared, 4 ms | 7.4 | 11.8 | 8.3 | 97 |
| Shared, 1 ms, a hundredth of the rate (10 s) | 4.0 | 5.6 | 4.4 | 6,500 |

So the last 2 ms of the median nearly doubled the CPU, and the last row is two thirds of a core on each node for 500 decisions a second. I first chose 1 ms all the same,
with clients leaving the loop at 40% of a core. Later sets of five machines, with the faster verifier, showed that most of that cost was the leaving:

| Beat | Clients leave the loop at | p50 | CPU |
|---|---|---:|---:|
| 1 ms | 40% | | 145 to 162 |
| 1 ms | 85% | | 90 to 142 |
| 1.5 ms | 85% | | 94 to 120 |
| **2 ms** | **85%** | 5.7; opens 6.2, reads 6.5 | 80 |
| 4 ms | 85% | 7.9 | 69 |

The same binary cost from 86 to 133 µs on different hosts, so these rows overlap. A request makes two round trips, from the client and to the followers. Where
one takes over 2 ms, as on most of these machines, no beat reaches a median of 6. `pace = "4ms"` takes the CPU back.
A read that enters at another node than its leader costs one more round trip, which no beat removes.

Five nodes on one 32-core machine without IFMA:

| Beat | p50 | p99 | Syncs a second | CPU |
|---|---:|---:|---:|---:|
| One pace for everything (`f81403a`) | 22.7 | 53 | | 297 |
| **Shared, 4 ms** (three runs) | 12.7 to 15.0 | 25 to 45 | 1,240 to 1,280 | 256 to 257 |
| Free-running, 4 ms | 14.1 | 32 | 1,390 | 269 |
| Locked to peers' arrivals, 4 ms | 14.5 | 212 | 1,450 | 273 |
| Shared, 2 ms | 13.6 | 99 | 1,760 | 304 |

The two losers are in "Seal on a beat that all nodes share, and sync once for it", behind `QUORATE_X_FREE` and `QUORATE_X_LOCK`. The free-running beat keeps its
own phase. The locked one seals early when a peer's entries arrive in the second half of its period. The shared beat makes the fewest syncs, one for each node and
beat. **Its lead is small:** a tenth of the syncs, CPU within the noise, and nothing that showed on five machines. Most of the gain is in pacing only
the seal, and in waiting for announced entries, which all three do.

## Wrong guesses

- **That each node could tell by itself whether its peers are far.** To a node whose beat clock lags, frames seem to take no time. On five machines
  two nodes beat at 4 ms and three at 2, and the median was 6.7 ms. Frames now carry the sender's verdict.
- **That the period should be at least one sync.** The core sees a sync's end late when its loop is busy, so a busy node lengthened its own
  batches, to 10 and 13 ms on average. It now takes a sync of two periods.
- **That the fast verifier was done.** The first run on a quiet machine gave a third of what a busy one had. It had no AVX-512 (see `verifier.md`).
- **That a returning node's own replay caused the 600 ms stall at its return.** It was on the *other* nodes: a leader read 256 KB of small
  entries for it in one step, each a cold read. At most 32 entries a step took the worst wait from 700 ms to 109.

## The first design's numbers

The full peak on five nodes of one machine, at `8dc3769`. The starred rows shared it with a compiler.

| Pace | Shards | Decisions per core-second | Vote p50, ms | Vote p99, ms |
|---|---|---|---|---|
| 0 ms* | 20 | 3,588 | 9 | 166 |
| 3 ms | 20 | 4,362 to 4,506 | 22 to 25 | 77 to 109 |
| 5 ms | 20 | 4,732 | 34 | 99 |
| 3 ms* | 5 | 4,469 | 78 | 1,556 |
| 5 ms | 80 | 4,628 | 37 | 100 |

Shards are nearly free, because they share packets and syncs. A starved node batches more, so CPU for a decision means little without its wait.

Its first profile had the shard's state at 24% of the CPU, above signatures, in functions that do almost nothing: it was waiting for memory. Carrying
the quorum in the decision and touching each batch ahead took applying from 10.5% of the profile to 3 (`f7b2535`). Votes as varints lost, to the small
`memmove` of each push. Huge pages gave nothing in eight pairs of runs, and double an idle node's memory.
