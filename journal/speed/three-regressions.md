# Three regressions from 0.7.0

> A lone writer and an idle node paid for huge pages that came too early and never left. The long tail of `readers.toml` did not repeat, and was probably the generator's.

[Single pairs](figures-of-080.md) had shown three losses against `0984e731`. Unless it says otherwise, each run here had five nodes on a quiet 32-core machine without IFMA. *Before* is `f8557b0a`.

## A lone HTTP writer

We first counted work. Both builds take 15 steps, 19 wake-ups of loops, 10 writes to peers and 5 syncs for a request. In a profile on a crowded machine the loops cost 5% more, spread over some thirty functions.
When warm clusters took turns of 0.2 s, there was no loss at all: 461 and 460 requests a second. But the loss had been seen in the first 3 s of a fresh cluster, and there it repeated.

| Build, in three rounds in a drawn order | Requests a second | µs each | p99, ms | MiB in huge pages |
|---|---|---|---|---|
| 0.7.0 | 514; 499; 416 | 2,716; 2,803; 3,395 | 2.7; 3.0; 3.9 | 0 |
| Before | 436; 400; 391 | 3,252; 3,495; 3,584 | 4.0; 4.3; 4.3 | 8 |
| Before, with huge pages forbidden | 497; 458; 375 | 2,818; 3,034; 3,717 | 3.0; 3.2; 4.5 | 0 |
| With huge pages, and leaders that settle | 531; 537; 505 | 2,621; 2,540; 2,715 | 2.9; 2.8; 2.9 | 4 to 8 |

**One writer costs each node 0.28 of a core, and a quarter counted as busy.** So the nodes collapsed their heaps under it. A collapse took 4 ms for each 2 MiB on the crowded machine.
Once warm, that writer gains nothing from huge pages: 2,919 µs with them, and 2,927 without. A node is now busy from half a core.

**Leaders that settle.** The profile also showed an old waste. A node that does not beat may seal at every step, so every step advanced every shard that it led. That was about 56 advances for a request that concerns one shard.
Now a leader that could have sealed, and was left with no work, waits until something touches it, its deadline comes, or the node ticks 100 ms later.
By itself, on warm clusters, that took the loops from 1,557 to 1,334 µs a request, and the rate from 460 to 486.

The first version, which those figures are of, let any idle leader settle, and three tests of the retention failed. A slice of age ends on a read of the fleet, which reaches the node without touching the shard.
So a leader does not settle while it dozes, or while a time lock or a retention is measured, and it gains nothing there. The price elsewhere is that it may see a new roster up to a tick later.
The version that was kept is `88f5fce2`. In one warm run on the crowded machine, with all these changes, the loops took 883 µs against 1,092 before and 987 for 0.7.0.

## An idle node

The nodes played `smoke.toml` side by side, and were measured 45 s later, in one run. These are means for a node.

| Build | CPU, ms a second | Resident, MiB | Anonymous | In huge pages |
|---|---|---|---|---|
| 0.7.0 | 13.7 | 31.7 | 9.6 | 0 |
| Before | 3.6 | 54.6 | 30.1 | 24 |
| Before, with huge pages forbidden | 4.2 | 34.7 | 10.4 | 0 |
| With splitting alone, still from a quarter of a core | 4.2 | 35.6 | 10.7 | 0 |

A calm node took no new huge pages, but kept those that it had. The allocator gives back only what it has used and freed, and a collapse also makes resident what it never touched.
Now a node that turns calm gives `MADV_COLD` for one small page of each piece. Linux then splits the huge page, and frees the parts that are all zero. We chose that because it cannot change what an address holds.
A split took 0.7 ms on the crowded machine. There, 90 s after 60 times the load, the anonymous memory was 42.6 MiB for 0.7.0, 51.8 without splitting and 48.5 with it.

**What is left.** A node that was never loaded has 32.2 MiB against 27.3. Of the difference, 4.3 are pages of the program, which grew from 38 to 45 MiB, and which all nodes of a machine share.
The other 0.5 are the heap, the stack and relocations. Unmapping the program's pages would lower the figure and free nothing, so we did not.

## `readers.toml`

Profiles at a fifth of the rate showed no new cost in reads. They did show the generator's one socket thread at a fifth of a core. So we crossed the builds, in one run each of `--duration 10 --ttl 3`.

| Nodes | Generator | Lanes | Its busiest thread, % of a core | Busiest loop | Vote p50 | Vote p99 | Mean sync, ms |
|---|---|---|---|---|---|---|---|
| 0.7.0 | 0.7.0 | 1 | 78 | 45 | 7.9 | 84 | 1.4 |
| Before | 0.7.0 | 1 | 72 | 45 | 7.6 | 19 | 1.3 |
| Before | Before | 1 | 91 | 52 | 16.0 | 44 | 2.6 |
| 0.7.0 | 0.7.0 | 3 | 42 | 46 | 7.2 | 13 | 1.4 |
| Before | Before | 3 | 52 | 53 | 10.3 | 23 | 2.5 |

The new generator gave no report on nodes of 0.7.0. In its two runs every thread and the disk were slower, and the host kept the machine waiting for 7 and 8 s in those rounds. Side by side on the crowded machine, the two generators cost themselves and the nodes the same.

The bench counted ten reads as one decision, which put this workload at exactly one lane's limit. But half of the reads bring a whole committee, to be decoded and hashed. A socket thread that is nearly full takes long to clear any stall,
and the bench's test for a void run does not see that queue. It now counts three reads as a decision. **That mends the measurement, and makes no node faster,** so comparisons with 0.7.0 must give both the same `--threads`.

## Where it ended

These are three pairs in turn of 0.7.0 and the plain `7fa28f8f`, in a drawn order and with fresh seeds, on a quiet Zen 3 machine. No run had a violation, missed anything or was void.
The four lightest workloads shared the machine with each other, as did the last two, and idle clusters ran beside them. Most runs lasted 5 to 11 s, and the peak's 16.

| Workload | µs a decision, 0.7.0 | Now | Writes p99, 0.7.0 | Now | Largest node, MiB, 0.7.0 | Now |
|---|---|---|---|---|---|---|
| `peak` | 184; 179; 186 | 170; 161; 159 | 21.9; 21.2; 24.8 | 21.2; 17.4; 18.4 | 343 to 362 | 378 to 406 |
| `readers --threads 3` | 895; 936; 867 | 841; 876; 813 | 13.8; 13.6; 13.8 | 12.4; 13.4; 12.9 | 108 to 116 | 159 to 166 |
| `readers`, with one lane and now three | 800; 760; 813 | 843; 926; 854 | 60.9; 14.1; 16.3 | 15.6; 13.6; 13.0 | 92 to 107 | 155 to 171 |
| `smoke` | 7,001; 6,317; 6,820 | 6,758; 6,966; 7,304 | 13.9; 11.8; 11.8 | 12.8; 14.0; 14.3 | 31 | 35 |
| `locks` | 15,188; 14,184; 13,822 | 13,483; 14,491; 13,782 | 16.2; 13.2; 13.8 | 13.2; 14.7; 13.1 | 34 | 37 |
| `pileup` | 3,874; 3,817; 4,016 | 3,585; 3,815; 3,892 | 14.1; 13.8; 14.1 | 11.8; 11.6; 12.6 | 43 to 45 | 46 to 49 |
| `everything` | 16,795; 18,185; 17,544 | 15,291; 18,252; 17,050 | 15.0; 14.0; 12.5 | 12.1; 12.5; 14.3 | 37 to 40 | 40 to 43 |
| `quiet` | 449; 452; 482 | 403; 458; 435 | 13.0; 12.4; 13.2 | 11.5; 14.2; 16.9 | 494 to 499 | 552 to 565 |
| 2,500 a second beside 6,000 reads, a fifth of them lists | 1,034; 1,079; 1,038 | 1,045; 1,058; 1,035 | 12.4; 14.3; 13.4 | 13.2; 11.3; 11.1 | 56 to 57 | 92 to 104 |

Three lanes cost the nodes of 0.7.0 more than one does too, so only the first row of `readers` compares CPU fairly. `smoke` and `quiet` had the longer p99 in two pairs of three.
**A node that serves many reads holds 35 to 80 MiB more while it is busy.** We take that for huge pages, but did not run it without them. The other eleven files were not run again, and `newcomers.toml` still has no pair.

| | 0.7.0 | Now |
|---|---|---|
| A lone writer on a fresh cluster, requests a second | 560; 573; 580 | 550; 573; 576 |
| µs each | 2,524; 2,525; 2,455 | 2,480; 2,426; 2,396 |
| p99, ms | 2.5; 2.4; 2.3 | 2.7; 2.4; 2.5 |
| An idle node after `smoke.toml`, CPU in ms a second | 13.2; 14.6; 12.2 | 3.8; 4.1; 3.0 |
| Resident, MiB | 32.0; 31.6; 31.7 | 35.3; 35.3; 35.1 |
| Anonymous | 10.0; 9.7; 9.7 | 10.3; 10.4; 10.1 |

The lone writer is level, and the lead that it had in the first rounds did not repeat. **An idle node still holds 3.5 MiB more,** of which 3 are pages of files.

## Wrong guesses

- That dozing shards slowed the lone writer, or that its node led fewer shards. The counts of steps are equal, and it led four in every run.
- That huge pages went by themselves once they were turned off.

## The other workloads, in three pairs

These are three pairs in turn of 0.7.0 and the plain `db03f51b`, in a drawn order and with fresh seeds, on a quiet 32-core machine. Most ran with `--duration 8 --ttl 3`, and `bursts`, `storm` and `newcomers` for 16, 19 and 26 s.
`long-lived` had the slow `pace` of 2 to 3, and the last two rows are [new workloads](figures-of-080.md#other-workloads-in-turn). No run had a violation. In the second pair of the last six rows, the host kept the machine waiting for 84 s.

| Workload | µs a decision, 0.7.0 | Now | Writes p99, 0.7.0 | Now |
|---|---|---|---|---|
| `assemblies` | 6228; 4683; 5786 | 4889; 4262; 5324 | 34.0; 15.2; 15.7 | 14.5; 14.9; 15.0 |
| `junk` | 799; 769; 825 | 666; 643; 743 | 22.5; 21.5; 24.7 | 25.6; 117.8 (void); 220.2 (void) |
| `hot` | 246; 206; 246 | 222; 188; 221 | 26.6; 23.0; 24.7 | 21.6; 17.2; 21.9 |
| `payloads` | 1202; 1163; 1376 | 1145; 1170; 1275 | 13.7; 15.0; 14.2 | 12.5; 68.1; 13.1 |
| `pairs` | 92; 84; 105 | 80; 74; 92 | 26.8; 15.8; 21.9 | 20.1; 15.0; 17.3 |
| `filling` | 53; 52; 64 | 46; 48; 58 | 15.6; 15.7; 18.6 | 15.0; 14.2; 16.3 |
| `peak --references` | 203; 207; 205 | 200; 184; 199 | 28.4; 30.0; 31.6 | 37.4; 22.4; 25.7 |
| `bursts` | 273; 303; 326 | 248; 364; 269 | 18.4; 23.0; 22.7 | 17.2; 27.8; 19.5 |
| `long-lived` | 556; 621; 569 | 503; 553; 515 | 15.2; 15.8; 14.8 | 14.3; 15.2; 14.3 |
| `storm` | 131; 143; 130 | 112; 137; 119 | 28.4; 25.2; 31.0 | 18.8; 25.7; 16.8 |
| `newcomers` | 356; 406; 336 | 313; 315; 292 | 10485.8; 10944.5; 10289.2 | 342.0; 1187.8; 207.9 |
| `weighted` | 258; 321; 266 | 243; 289; 246 | 16.6; 21.6; 17.8 | 15.6; 21.9; 15.9 |
| `unanimous` | 442; 543; 476 | 465; 497; 449 | 13.8; 15.4; 14.1 | 13.6; 14.0; 13.7 |

**`junk` has a longer p99 in all three pairs, and two of its new runs are void.** That is not traced. The largest node held 13 to 57 MiB more, except in `newcomers`, where it held less.
