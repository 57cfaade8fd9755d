# A decision's cost by thread, and what was tried on each

> Nothing had slowed the plain build. Without IFMA half of the cost is the verifier, fewer entries could save 4%, and the beat is the only large lever outside it.

## The problem

The plain build of `ef9c0a14` gave [1.01 to 1.08 times](optimised-build.md) the decisions per core of 0.7.0, although huge pages alone had seemed to give 11 to 17%.
Single runs had also promised [20% from fewer entries, and up to 18% from one front](sheaves.md). Which of these was real?

## How it was measured

All runs are of `peak.toml` with `--duration 16 --ttl 4`, on quiet machines with 32 virtual Zen 3 cores, with fresh seeds. None had a violation or an unanswered request.
Beside the bench, a script read each thread's time and sleeps from `/proc`, and the means of `quorate_wait_seconds`. A trial build also timed each call of the verifier.

**One binary took 160, 174 and 180 µs in three runs, and all its threads moved together.** So the noise is the machine's speed, and a single run shows nothing under about 12%.
The verifier's time in the same run is a better yardstick, as long as its code is unchanged.

## No change had cost anything

Five clusters ran side by side, each with a fifth of the peak and a beat of 20 ms, which makes the peak's batches.

| Build | µs a decision | The loops' user time, % of a core |
|---|---|---|
| 0.7.0 | 254; 240; 255 | 73; 69; 71 |
| `9831010b`, which added huge pages | 235; 231; 240 | 65; 62; 75 |
| `296a8c17`, which added sheaves and the later fixes | 231; 234; 233 | 61; 61; 64 |
| The same with five shards | 231; 221; 228 | 50; 51; 54 |
| The same with its code in huge pages | 241; 244; 252 | 67; 64; 71 |

At the full peak and in turn, 0.7.0 took 183, 191 and 187, and `296a8c17` took 180, 171 and 180. So huge pages are worth about 6% against 0.7.0, and the larger figure was noise.

## Where it goes

This is `7e38b8b2`, at 176 µs, before that day's work on the verifier. The verifier's part is from the trial build.

| Thread | µs a decision | Sleeps in a beat, on one node |
|---|---:|---:|
| Fronts, in the verifier | 81 to 94 | |
| Fronts, all else | 18, of which 8 are the kernel | 4 |
| The loop | 50, of which 9 are the kernel | 6 |
| The log's writer | 11 | 8.6 |
| Checkpoints and the witness's store | 4 | 1 |

A call of the verifier had 82 signatures on average, and took 6.0 to 6.9 µs for each, where a warm loop takes 4.0.
Of a median of 12.2 ms, a front's turn is 1.7, the queue for the seal up to 2.6, and the commit 5.5. The two syncs are only 1.9 of the commit.

## Each change

The first five were run together, against `7e38b8b2`: 160, 174 and 180 µs, against 174, 177 and 177. **That is within the noise, so only the rows with a figure of their own thread are shown to gain.**
A *share* is of all the nodes' CPU before the change, in profiles of a crowded machine with IFMA. It bounds what the change can gain.

| Change | By itself | Price | Kept |
|---|---|---|---|
| A batch lies in memory as it will in the file, and is written from there. The twin is opened once for a write, not twice | The writers took 51 to 57% of a core in eleven runs, with a median of 52, against 56 to 58. That is about 1 µs | 4 KiB for a busy log's buffer | Yes |
| The loop's timer is put off to the seal, and no longer rings in vain | 1,280 to 1,470 sleeps a second, against 1,470 to 1,500 | None | Yes |
| A front decodes into one buffer, keeps only the refusals, and delivers verdicts with no list between | Not measured apart. Its share was about 1.5% | Up to 128 KiB for a front | Yes |
| Peers' frames are read into one buffer | Not measured apart. Its share was 0.2% | None; an idle connection has no buffer now | Yes |
| Less work for a replica's state, and for a message's size | Not measured apart. Its share was 0.7% | None | Yes |
| A client's batch fills to a sixteenth of its requests that are out, for up to 1 ms (`e76ed696`) | Fronts outside the verifier took 91 and 93% of a core, against 87 and 92 without. With a sixth and 2 ms, 82 | Up to 1 ms | No |
| One codegen unit | 169; 183; 159 µs, against 160; 174; 180 | 7.2 minutes to build, against 4.4 | No |
| The code in huge pages, by a private copy | 4 to 8% worse in three of three, perhaps because five nodes no longer share it in the cache | 40 MiB | No |
| Slices of 512 signatures | 177 and 172 µs, with a third fewer calls and no less time in them | A p99 of 26 and 28, against 21 | No |
| One front | 156 µs in one run, whose verifier was as quick as that of the run of 160. So about 3% | A median of 12.6 against 11.6, and it needs its helpers | No |
| A beat of 6 ms | 165; 159; 172 µs, against 180; 171; 180: **7%** | Medians of 14.8; 13.8; 15.0, against 12.0; 12.4; 12.4 | It stays an option |
| A front sees to its sockets after every slice | A median of 11.3, in one run | A tenth more calls of the verifier | No |
| Followers apply only while their disk writes | Commits of 4.4 and 5.6 ms, where like runs had 5.2 and 5.9 | | See below |

The trials with switches are in `d515a2a8`, and `a953c497` takes them out.

## Not built

- **One entry for all the shards that a node leads.** Five shards are its upper bound, and they save a sixth of the loop's user time: 7 µs, or 4%. It would tie together the elections, moves and recoveries of shards.
- **rustls's unbuffered interface.** The copy and the buffer that it saves had a share of under 1%. Version 0.23 still copies each record's text, and we would have to drive the handshake.
- **A twin that is written in advance,** so that its sync changes no size. That might save two of the writer's sleeps. But any trace in the twin proves that a batch is not torn, and its size would no longer be one.

## Wrong guesses

- That five shards gain 20%, and one front up to 18%. Both were single runs.
- That 35 MB of code must miss the TLB as the heap did.
- That the generator's small batches were dear. They looked so in a profile with a 20 ms beat, which has five times as many of them to a seal.
