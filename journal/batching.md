# Batching, and where the CPU went

## The problem

The goal of 10,000 decisions a second per core leaves 100 µs for a decision: 13.5 signatures, each received,
verified, logged on five disks, applied five times and answered. One write with its fsync costs about 200 µs
of CPU here whatever its size, and a packet tens of microseconds. So the number of steps sets the cost at low
load, and the work per vote sets it at the peak.

## One pace for everything

A node does all its work in *steps*: apply, answer, seal, write, send. We could have paced sealing, syncing
and sending separately. One token bucket over the whole step is simpler, and gives one frame to each peer and
one fsync for all shards. Sixteen unused steps are saved up, so a lone request meets no delay. The price is that
a write crosses about five steps, so the median wait under load is about five times the pace. A client that
sent one read after another drained the bucket too, and saw 8.9 ms at the median. Making a step free when it writes
nothing and has at most four inputs took that to 3.0 ms, and left CPU at 5,000 decisions a second as it was.

`pace = 0` is batching at once, and the number of shards is a setting, so both sides of each trade-off are in
the shipped code.

The full peak on five nodes of one 32-core machine, at `8dc3769`. Each row but the second is one short run, and the two
that are starred shared the machine with a compiler.

| Pace | Shards | Decisions per core-second | Vote p50, ms | Vote p99, ms |
|---|---|---|---|---|
| 0 ms* | 20 | 3,588 | 9 | 166 |
| 3 ms | 20 | 4,362 to 4,506 | 22 to 25 | 77 to 109 |
| 5 ms | 20 | 4,732 | 34 | 99 |
| 3 ms* | 5 | 4,469 | 78 | 1,556 |
| 5 ms | 80 | 4,628 | 37 | 100 |

We kept 3 ms: 5 buys 6% of CPU for half as much delay again, and batching at once costs a fifth more. Shards are nearly
free, because they share packets and syncs. Few shards make each checkpoint's pause long. Twenty also lets five nodes grow to
a hundred. Earlier runs on the same machine while it was *busier* showed 5,200 to 6,100 per core-second at worse waits;
a starved node batches more, so CPU per decision means little without its latency.

## The ordering thread

The first profile (`first-working`, peak at 0.3 on one 8-core machine) surprised us. We had budgeted for
signatures and system calls. Signatures were 16% of the nodes' CPU and the kernel 23%, but the book was 24%, in
functions that do almost nothing. It was waiting for memory: a vote went from a hash table to a decision, to its
committee, to the pinned epoch, to the member, to the list of votes, and five replicas did most of that.

| Change | Commit | Effect |
|---|---|---|
| A decision carries its quorum and a logged vote its weight; seats are found by two-byte tags; each batch is touched ahead so that misses overlap | f7b2535 | `Book::apply` fell from 10.5% of the profile to 2 to 3.4%. On one machine, back to back: 4,035 to 4,386 decisions per core-second |
| Votes as varints, so that a checkpoint copies bytes | f7b2535 | A loss: the small `memmove` of each push became the top line of the thread, at 7.5% |
| Votes as fixed 7-byte records; a logged vote is answered without a second lookup; requests are boxed | c327eff | That line is gone. The whole was within the noise of those machines |
| Transparent huge pages (a one-word change to the allocator's features, not committed) | | No gain in eight pairs of runs, from 4% worse to 3% better, with 2 GB of them in use. They double an idle node's memory, so they stay off |

Those machines varied by 10% from one minute to the next, so only the profiles are firm.

## Wrong guesses

- **That the fast verifier was done.** The first run on a quiet machine gave 1,300 decisions per core-second, a
  third of what a busy one had given. That machine had no AVX-512, and our fallback cost 35 µs a signature. The
  comb now runs on every CPU (see `verifier.md`).
- **That a returning node's own replay caused the 600 ms stall at its return.** Its first steps did take up to
  190 ms, and we bounded them, and the stall stayed. It was on the *other* nodes: a leader read 256 KB of small
  entries for it in one step, each a cold read among other shards' entries. At most 32 entries a step took the
  worst wait from 700 ms to 109.
- **That the same return at the full peak stalls because leadership is handed back too early.** The worst second's p99
  is 4 s there. We let a node decline to lead while it had much left to apply, and measured 5.4 s, so that change was not
  kept. The shared disk, already near its limit, is the next suspect.

## What is left

The ordering thread is the bottleneck on a CPU with AVX-512, and signatures are on one without. The tail is set
by checkpoints: every replica stops to write out a shard's decisions in memory, and those include ended ones
until their `submit_by_ms`. Next we would give each node one ordering thread per group of shards, and encode a
decision once, when it ends, so that a checkpoint writes only the open ones.
