# The roofline, and how far the product is from it

> What a decision must cost, the product beside that, and stalls beside a starved or paused node.

Rounds of profiling had left no function above a few percent, and 0.3.0 still took 150 µs a decision on five machines. A profile cannot say whether
that is near the limit. So two programs in `measure/roofline` say what the work must cost, and `measure/machines.py --budget` sets the product beside both.

- **`units`** measures unit costs and calculates a *roofline*: only the work that no design can leave out, at its cost in a warm loop.
- **`floor`** is a *model* that runs: five nodes, the shipped verifier, five synced copies and AES-GCM on every connection. It has no HTTP/2, reads,
  rotations, checkpoints or failure handling. Its answers wait for all five copies.

Both are needed. The model takes twice the roofline, because a node that sleeps finds its caches cold. So the roofline says which row has room, and the model what can be reached.

## A decision at the peak

µs over five nodes, on five 8-core machines with IFMA, in four runs in turn. `fb0fe96` is the start of the work on speed for 0.4.0. It and `72d8b2a` are not in the history: `b6cdb87` holds that work as one commit.

| | Roofline | Model | 0.3.0 | `fb0fe96` | Over the model |
|---|---:|---:|---:|---:|---:|
| Signatures | 9.9 | 35.4 | 35.6 | 36.2 | 0.8 |
| Clients' sockets and TLS | 5.5 | 4.7 | 7.1 | 8.3 | 3.6 |
| Parse, route, judge, answer | 1.2 | 8.9 | 28.0 | 31.1 | **22.2** |
| Peers: sockets, TLS, consensus | 3.7 | 9.1 | 17.9 | 18.3 | 9.2 |
| Apply | 1.0 | 2.1 | 12.5 | 12.5 | 10.4 |
| Log, checkpoints, archive | 5.9 | 7.5 | 15.0 | 14.7 | 7.2 |
| Sleeping and waking | 4.0 | 4.3 | 13.9 | 14.2 | 9.9 |
| Allocator, copies, faults, unsorted | 0 | 0.2 | 28.7 | 27.8 | **27.6** |
| **Total** | **31** | **72** | **159** | **163** | **91** |

Twice 0.3.0's decisions per core is 80 µs here, which is 1.1 times the model. The model's copies count in the rows that make them, and the product's in the last.

Ten minutes earlier, with no profiler, two pairs of 0.3.0 and `fb0fe96` took 163 and 169, then 166 and 160, and the model 74. So the two builds cost the same, within the noise.
The waits of all these runs say nothing: medians were 35 to 56 ms, the model's too, and in three of the product's six runs a generator was 10 to 26 ms late. The cause was not traced.

## Changes

Each gain is by itself, against the build before it in the same minutes. None that was kept is large enough to show in a run of whole nodes, where like runs differ by about 5%.

| Change | Row | Gain | Price | Entry |
|---|---|---|---|---|
| Keys walked together, rows addressed in the lanes and fetched in pairs | Signatures | 5 to 6% of the verifier alone, on five hosts. That is about 1.6 µs a decision | One `unsafe` line | [Verifier](verifier.md#around-the-additions) |
| A batch's changes begin at their size | Allocator | 3,600 fewer of a node's 146,000 allocations a second. None seen in CPU | None | [Small costs](small-costs.md) |
| Prefetch lists are filled in place | Copies | Seven copies fewer, of about 9 KB in all. None seen in CPU | None | The same |
| Not kept: the store takes a state without copying it | Allocator | 10,000 fewer allocations a second | Every caller changes | The same |
| Not kept: the loop wakes twice a beat | Sleeping | 8%, in one run | 1.75 times the median, and twice the p99 | [Ticks](ticks.md) |
| Not kept: the loop wakes for the disk too; a front wakes once a beat | Sleeping | −1 to 4%, which is noise | Longer medians in some runs | The same |

## A p99 of seconds

Two of three plain runs of a build near `0cdb0b0` [had a p99 of 3.3 and 4.0 s](ticks.md), and 0.3.0's one run had not. Had this release brought a stall?
The suspects were the requests that wait behind a probe, detours, turns at a front, charging bytes, and the gate of clearances. Reading them did not settle it.

**0.3.0 has such stalls too, and they came when a host took CPU from a node.** **But the new build is probably worse after a node has paused for a second, and that is not mended.**
These are all the plain runs on five machines, in order, with 0.3.0's generator and no violation.
*Stolen* is the most cores that any node lost to its host in one second, of 8, by `/proc/stat`. Waits are in ms, over the last 12 s of 22. Refused opens are of the whole run.

| Build | µs | Vote p50 | Writes p99 | Reads p99 | Opens refused | Generator's lag, p99 | Stolen |
|---|---:|---:|---:|---:|---:|---:|---:|
| `8e89520` | 160 | 32 | 92 | 91 | 0 | 4 | Not kept |
| 0.3.0 | 162 | 30 | 76 | 82 | 0 | 8 | 1.6 |
| `8e89520` | 153 | 39 | 88 | 97 | 0 | 12, so void | 2.1 |
| 0.3.0 | 161 | 33 | 87 | 92 | 0 | 7 | 1.7 |
| 0.3.0 | 149 | 24 | 204 | 203 | 0 | 1 | 4.0 |
| `72d8b2a` | 153 | 25 | 133 | 133 | 0 | 2 | 3.3 |
| 0.3.0 | 162 | 49 | **3,949** | 268 | 36,965 | 4 | 2.9 |
| `72d8b2a` | 159 | 47 | **6,423** | 356 | 25,748 | 3 | 3.3 |
| 0.3.0 | 157 | 35 | 173 | 174 | 0 | 1 | 3.3 |
| `72d8b2a` | 153 | 35 | 99 | 104 | 0 | 1 | 3.5 |

So each build stalled in one run of five. In both of those, one node lost 1 to 3 cores in most seconds, and a second node as much at its worst. Other runs lost as much in their worst second and did not stall.
Reads stayed short and the refused opens were `too_late`, which fits a node that sheds opens while their clients retry. No leader moved in either run, although other nodes had CPU to spare. That is a weakness of both builds.

Three more pairs provoked it, with `SIGSTOP`. One node stopped for 0.3 s at second 3, and another for 1 s at second 7. From second 13 a third ran 10 ms in every 25, for 4 s.
The first two pairs came after the fourth run above, and the third after the last.

| Build | Worst second's p99: after 0.3 s | After 1 s | While starved | Writes p99 | Opens refused | Stolen |
|---|---:|---:|---:|---:|---:|---:|
| 0.3.0 | 379 | 352 | 3,293 | 3,539 | 0 | 0.9 |
| `72d8b2a` | 328 | 524 | 4,096 | 8,225 | 4 | 3.5 |
| 0.3.0 | 391 | 397 | 3,506 | 3,736 | 13 | 3.8 |
| `72d8b2a` | 449 | 1,540 | 2,933 | 3,113 | 1 | 4.2 |
| `72d8b2a` | 582 | 4,391 | 2,376 | 2,834 | 6 | 2.5 |
| 0.3.0, with a generator 10 ms late | 1,712 | 582 | 1,458 | 1,548 | 0 | 1.9 |

A starved node gives both builds the first report's picture: a p99 of seconds, and hardly an open refused. **But after the pause of 1 s the new build was worse in all three pairs.**
So a last pair had four such pauses, of three nodes, and nothing else.

| Build | Worst second's p99, by the pause at 3 s | 8 s | 13 s | 18 s | Writes p99 | Opens refused | µs | Stolen |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| 0.3.0 | 436 | 467 | 1,008 | 827 | 1,073 | 3 | 160 | 2.1 |
| `72d8b2a` | 346 | 1,237 | **12,911** | 7,307, not yet recovered | **13,369** | 7,614 | 175 | 2.0 |

That makes six such pauses of seven, in four pairs. The busiest loop, which was never paused, stayed at 95 to 100% for 5 s after the third pause. With 0.3.0 it never passed 85%.

The cause is not traced. These are guesses from the router's code, and none has been tested:

- Every request may now make a [detour](../fleet/cut-links.md), where only streams' reads did. A leader that is merely behind may then get a request three times: directly, by a follower, and again when it answers a probe.
- An answer to a request that is already answered is no sign of life. So a leader that works through copies looks silent, and is sent more.
- Each answer to a probe, and each first answer of a new leader, passes over the whole table of forwarded requests. [That table is costly under a backlog](small-costs.md#the-profile-to-start-from).

Next, repeat that pair with detours for streams alone, and profile the busiest loop.

On one crowded machine, clusters of both builds ran side by side, with the same nodes paused and starved at the same moments. These are the opens' p99, of 0.3.0 and then of `8e89520`.
All but the first had a late generator. The first included a pause of 1 s, whose worst second was 295 in both.

| Share of the peak | 15% | 30% | 20% | 20% | 12% |
|---|---|---|---|---|---|
| Opens' p99 | 248, 340 | 18,481, 11,076 | 311, 211 | 3,801, 4,882 | 15,991, 7,635 |

One pair in turn there, with no pauses and each build's own generator, gave 52 for 0.3.0 and 371 for a build of that hour. Those generators were 21 and 195 ms late.

**The 13 s did not recur.** One more call played the four pauses of a second five times, with 0.3.0's generator. A switch in `72d8b2a` let only streams make detours, as in 0.3.0.
No run had a violation, and none refused over three opens. These are the worst p99 of a second after each pause, in ms:

| Build, in the order played | 1 | 2 | 3 | 4 |
|---|---:|---:|---:|---:|
| `72d8b2a` | 338 | 428 | 680 | 827 |
| Detours for streams only | 346 | 401 | 889 | 1,303 |
| 0.3.0 | 322 | 387 | 371 | 1,384 |
| `72d8b2a` | 315 | 342 | 440 | 918 |
| Detours for streams only | 352 | 346 | 518 | 823 |

So an ordinary pause costs both builds alike, and this neither blames nor clears the detours. What is left is a collapse that began once a loop was saturated, and that 0.3.0 has
not shown in as few runs. `Router::tick` passes over its whole backlog, which could feed such a collapse. Provoke it at a higher rate next.

## Other limits

These and the tables below are from an earlier set of five 8-core Zen 5 machines, 1.9 ms apart, mostly in single runs. There the roofline was 34 µs (48 with the shipped verifier),
the model took 67 and 0.3.0 took 152. Sockets are priced on loopback. The machines' tunnels cost another 100 to 170 µs, which no row counts.

| | Roofline | Model | 0.3.0 |
|---|---|---|---|
| Vote, median / p99, ms | 7.2 / 10.4 | 9.3 / 26, with fronts | 14.7 / 25 |
| Highest rate | **Wire 158,000**; disk 550,000; ordering thread 780,000; cores 1,030,000 | 150,000 at a p99 of 210 | 124,000, overloaded |
| One committee of 31 | 45 µs. **Wire 35,000 a second** | 27,000 to 38,000, overloaded | 186 µs at 15,000 |
| Rival storm, with the shipped verifier | 3.7 cores; 1.6 are new keys' tables | | 7.5 cores |
| Peak with signers, likewise | 75 µs; 21 are the receipt | | 230 µs |
| Memory, MiB | 141; 115 are key tables | | 380 to 400 |
| Bytes to disks; to peers | 5,695; 4,376 | 5,830; 4,440 | 6,800; 4,860 |
| Bytes from clients | 1,108, if a vote named its decision in 8 bytes | 2,780 | |

Short votes would lift the wire's two limits to 228,000 and 114,000. A vote needs two round trips and a sync, which is 5.1 ms with no beat.

### CPU against the beat

µs with the shipped verifier, then the median wait in ms.

| Beat, ms | Roofline, waking for packets | Model | Roofline, waking once a beat | Model |
|---|---|---|---|---|
| 2 | 59; 7.2 | 63; 11 | 48; 11 | 55; 14 |
| 3 | 48; 8.2 | | 41; 9.5 | 49; 17 |
| 4 | 43; 9.0 | 57; 16 | 37; 12 | 48; 18 |
| 8 | 35; 12 | | 32; 22 | 47; 32 |

**No shape of the model reached 40 µs.** Its signatures alone take 27 or more.

### Unit costs

| | |
|---|---|
| A dependent load in 8 MiB; a prefetched line | 159 ns, so there is no third cache to speak of; 7.3 ns |
| AES-GCM | 0.16 µs a KB |
| A TCP send; a receive | 4.8 and 4.5 µs, plus 0.08 and 0.06 a KB |
| A sleep; waking another thread | 49 µs; 64 µs |
| A synced write of 116 KiB; the same over blocks already written | 132 µs of CPU and 1.33 ms; 106 µs and 0.58 ms |
| A signature: the multiplier; fetching its table rows; in a loop; in the model | 0.58, 0.76, 1.58 and 2.2 µs |
| Walking 256 KiB: warm; after 1 ms asleep; after 1 ms spinning | 27, 108 and 122 µs |

Time empties the caches, sleeping or not, so the core is probably shared. The price of table rows is no true bound: on one machine it put
the signatures' row at 29 µs, more than the verifier took there.

## Designs tried in the model

Each is against the first row. The commit "Add the model and the unit costs, with every design that was tried" can run them all.
Today's `floor` keeps the writer thread, `--fronts`, `--wake-once`, `--shards`, `--beat` and `--lanes`.

| Choice | µs | Median, ms |
|---|---|---|
| One thread, with the log by io_uring | 62 to 64 | 11 |
| A writer thread, which is `floor`'s default | 67 to 68 | 11 |
| Two fronts too, as in 0.3.0 | 87 | 9.3 |
| Two loops, on one machine | 81 against 65 | The same |
| One wake a beat | 55 | 14 |
| 3 client connections a node, not 12 | 58 | 11 |
| 5 shards | 61 | 11 |
| 5, 20 and 100 shards, on one machine and with one wake | 53, 53, 51 | |
| Polling | 100 | 9.9 |
| Answering at three of five, which weakens recovery | 61 | 8.8 |
| io_uring for sockets; no copy to the log | 63.5; 62.6 | 12 |

io_uring's gain is partly work moved to kernel threads that are not counted. Pinning, Cubic for BBR, and serving peers between slices of signatures gained nothing clear.
Relaying entries cut a hot leader's sending from 6.4 µs to 2.7 (a tree) and 1.6 (a chain), and did not lift its ceiling.

## What misled the measuring

- **The generator.** A p99 of 1,200 ms was one lane that had fallen behind. [Such a run is now void](../testing/generator.md#a-lane-that-fell-behind).
- **Builds.** Flushing 1.5 GB of dirty pages stalled a bare sync for 408 ms. Run `sync` first.
- **Two generators.** Each build playing against itself compares clients too. But today's checker found 1.5 million violations in a run of 0.3.0, all of promise S,
  since those nodes give no clearances. Excusing them by the nodes' version would let a node that lost its clearances pass. So `--no-clearances` has to be asked for, excuses only a missing one, and shows in the report.
- **`rustix`'s `OFlags::DSYNC` is `O_SYNC`,** which also syncs a file's times. The model takes the flag from `libc`.
