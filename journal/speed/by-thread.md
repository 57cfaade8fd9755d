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
| A batch lies in memory as it will in the file, and is written from there. The twin is opened once for a write, not twice | The writers took 50 to 57% of a core in eleven runs, with a median of 52, against 56 to 58. That is about 1 µs | 4 KiB for a busy log's buffer | Yes |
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
| Followers apply only while their disk writes | Commits of 4.4 and 5.6 ms, where like runs had 5.2 and 5.9. But once strides were applied in small pieces, only 4.3 and 4.5 against 4.5, with the same median | 159 and 166 µs, against 155 and 164 | No |

The trials with switches are in `d515a2a8`, and `a953c497` takes them out. The last row's finished form is "Have followers apply their strides while the disk writes".

## Where it ended

`78c85762` also has [the faster AVX2 engine](avx2.md). All binaries were built on another machine, where the optimised one was trained while it was overloaded.

| Build | µs a decision | 0.7.0's cost over it | Fronts; loop; writer, median µs |
|---|---|---|---|
| 0.7.0 | 188; 179; 169 | | 106; 51; 11, in two runs |
| Plain | 155; 164; 161 | 1.21; 1.09; 1.05 | 93; 52; 10 |
| Optimised | 147; 144; 143 | 1.27; 1.24; 1.18 | 86; 43; 10 |
| `floor --beat 4000`, once | 82 | | 62; 16; 3.4 |

**The aims of 1.5 and 2 are missed.** The first working version, `20e65f5`, gave 1,508 decisions a second per core in one run at 0.3 of the peak, which it cannot carry. These give 4.1 and 4.6 times that.

**The plain loop costs what 0.7.0's did,** and more than the trial build's 47 to 50 µs on the machine before. It now takes 2,870 steps a second, against 1,960, probably for the small pieces of strides. We did not separate that from the features that landed meanwhile.

## Other workloads

Each cell is 0.7.0 and then the plain build, in one run. The two ran at the same time, and so did all the workloads of a group. Most were cut to 12 s. No run had a violation or an unanswered request.
The host kept the machine waiting for 78 s in all, in the round that had groups 1 to 3. The storms were not run here.

| Group, and share of the rate | Workload | µs a decision | Vote p50 | Writes p99 |
|---|---|---|---|---|
| 1: all | `smoke` | 6,816; 7,193 | 12.0; 12.5 | 24; 27 |
| | `everything` | 17,024; 17,001 | 9.8; 9.9 | 21; 29 |
| | `locks` | 14,533; 15,475 | 9.9; 9.6 | 24; 31 |
| | `pileup` | 3,923; 3,902 | 8.1; 8.4 | 21; 27 |
| 2: half | `assemblies` | 6,328; 5,984 | 24; 22 | 49; 45 |
| | `junk` | 852; 748 | 23; 22 | 73; 88 |
| | `long-lived` | 859; 824 | 18; 18 | 46; 88 |
| 3: half | `readers` | 1,037; 999 | 38; 36 | 114; 133 |
| | `quiet` | 938; 870 | 6.8; 9.6 | 16; 18 |
| | `hot` | 318; 325 | 34; 38 | 78; 81 |
| 4: 0.4 | `payloads` | 2,425; 2,254 | 13.8; 14.6 | 32; 37 |
| | `bursts` | 529; 493 | 16.6; 15.8 | 55; 121 |
| | `peak --references` | 309; 289 | 22; 22 | 173; 457 |
| 5: 0.4 | `pairs` | 142; 130 | 10.9; 10.0 | 31; 21 |
| | `filling` | 88; 81 | 11.1; 10.6 | 27; 24 |
| 6: half | New: 30,000 a second on 9,000 committees of 3 to 9, with payloads of 200 to 900 bytes | 214; 192 | 17.8; 17.0 | 30; 30 |
| | New: 3,000 on 150 committees of 40 to 90, that often reject and rotate | 1,819; 1,699 | 17.2; 16.6 | 29; 27 |
| | New: 2,000 and 20,000 in alternate seconds | 460; 426 | 18.0; 17.3 | 31; 28 |

**The p99 is longer in twelve of eighteen,** and about twice as long or more in three. Those three [did not repeat in turn](#the-three-long-tails-in-turn).

HTTP ran side by side too, by 0.7.0's `compare.py` and Python client. No request failed.

| Kind and connections | Requests a second | µs each | p99 |
|---|---|---|---|
| Writes, 1 | 456; 408 | 2,790; 2,925 | 3.3; 8.0 |
| Writes, 16 | 2,128; 2,126 | 810; 816 | 13.5; 14.0 |
| Writes, 256 | 30,348; 29,297 | 147; 149 | 15.6; 14.6 |
| Writes, 1,024 | 78,824; 82,876 | 106; 102 | 23; 23 |
| Batches, 64 | 362,278; 428,011 | 27.8; 21.6 | 36; 29 |
| Reads, 1 | 1,245; 1,239 | 1,030; 1,000 | 1.5; 1.7 |
| Reads, 256 | 41,942; 42,124 | 88; 87 | 9.5; 9.6 |

## The three long tails, in turn

The same two binaries, 0.7.0 and the plain `78c85762`, then had the quiet machine to themselves: three pairs in turn, at the full rate, on five nodes, each with its own bench and fresh seeds.
No run had a violation, an unanswered request or an election.

| Workload | Build | µs a decision | Vote p50 | Writes p99 |
|---|---|---|---|---|
| `peak --references --duration 10 --ttl 4` | 0.7.0 | 223; 210; 204 | 17.5; 16.0; 14.5 | 34.6; 32.6; 28.3 |
| | Plain | 188; 199; 186 | 11.7; 13.6; 12.4 | 23.6; 33.5; 32.0 |
| `bursts --duration 8 --ttl 2` | 0.7.0 | 347; 404; 300 | 13.0; 11.1; 11.5 | 24.6; 23.4; 19.2 |
| | Plain | 272; 284; 284 | 10.9; 10.4; 10.6 | 22.4; 19.1; 18.2 |
| `long-lived --duration 8 --ttl 3`, with a slow `pace` of 2 to 3 in place of 10 to 20 | 0.7.0 | 592; 562; 532 | 7.9; 7.7; 7.4 | 15.8; 15.1; 14.4 |
| | Plain | 490; 497; 477 | 7.2; 7.1; 6.9 | 14.4; 14.3; 13.8 |

**The doubling did not repeat.** The p99 is 0.68 to 1.13 times that of 0.7.0, and shorter in seven pairs of nine. The CPU and the median are lower in all nine.

These runs are short. `bursts` had one burst, where the run side by side had two, and no decision of `long-lived` lasted over 9 s. So a tail that needs a second burst or minute-old epochs would not show.
Our guess is that the long tails came from six clusters sharing one machine. Whether the new build suffers more from such crowding than 0.7.0 is still open.

## Not built

- **One entry for all the shards that a node leads.** Five shards are its upper bound, and they save a sixth of the loop's user time: 7 µs, or 4%. It would tie together the elections, moves and recoveries of shards.
- **rustls's unbuffered interface.** The copy and the buffer that it saves had a share of under 1%. Version 0.23 still copies each record's text, and we would have to drive the handshake.
- **A twin that is written in advance,** so that its sync changes no size. That might save two of the writer's sleeps. But any trace in the twin proves that a batch is not torn, and its size would no longer be one.

## Wrong guesses

- That five shards gain 20%, and one front up to 18%. Both were single runs.
- That 35 MB of code must miss the TLB as the heap did.
- That the generator's small batches were dear. They looked so in a profile with a 20 ms beat, which has five times as many of them to a seal.
