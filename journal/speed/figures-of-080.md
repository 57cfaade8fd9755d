# The figures of 0.8.0

> The release beside 0.7.0 and PostgreSQL. It is cheaper under load, but light loads gain nothing, and an idle node holds more memory.

The aims were 1.5 times the decisions per core of 0.7.0 for the plain build, twice for the optimised one, half the CPU with signers, and nothing slower or larger. **All four are missed.**
[Performance](../../docs/performance.md) has the peak's table, and this page has the rest. Unless it says otherwise, runs are of `f8557b0a` and `0984e731`, on a quiet machine with 32 virtual Zen 3 cores and no IFMA.
The losses on `readers`, a lone writer and an idle node were [traced later](three-regressions.md).

## The peak

| Ratio to 0.7.0, pair by pair | `f8557b0a` | [`78c85762`](by-thread.md#where-it-ended), on another such machine |
|---|---|---|
| Plain | 1.12; 1.16; 1.19 | 1.21; 1.09; 1.05 |
| Optimised | 1.30; 1.36; 1.31 | 1.27; 1.24; 1.18 |
| Optimised, with signers | 1.15; 1.17; 1.16 | 1.14 to 1.22 |

No change for speed was kept between the two. This machine was slower for every build, and most of all for 0.7.0, which took 199 µs against 179.
The optimised build was also trained on the quiet machine this time, and not on an overloaded one. We did not separate the two causes.
With signers, the generator fell behind in all three runs of 0.7.0, so the bench calls them void. The host kept the machine waiting for 29, 30 and 7 s in the three rounds.

## Other workloads, in turn

Each row is one pair in turn, in a drawn order, at the file's full rate and with a fresh seed. Each cell is 0.7.0 and then the plain build. No run had a violation or an unanswered request, or was void.
Most had `--duration 8 --ttl 3`. `storm` ran for 19 s and `rivals` for 26, to include their storms. The first four rows are light, and shared the machine with each other.
**Like runs differ by about 10%, and nothing here was repeated.** `newcomers.toml` was not run, for lack of time.

| Workload | µs a decision | Vote p50 | Writes p99 |
|---|---|---|---|
| `smoke` | 6,536; 6,575 | 6.2; 6.6 | 13.0; 13.0 |
| `locks` | 12,296; **13,691** | 6.3; 6.8 | 12.0; **14.1** |
| `pileup`, for 11 s | 3,658; 3,751 | 6.2; 6.6 | 11.4; 12.2 |
| `everything` | 15,060; 14,331 | 7.2; 6.7 | 13.4; 12.9 |
| `assemblies` | 5,658; 4,888 | 9.3; 8.6 | 17.7; 17.7 |
| `junk` | 823; 655 | 10.0; 9.0 | 30.8; 21.5 |
| `readers` | 959; 806 | 13.4; **16.5** | 57; **117** |
| `quiet` | 524; 541 | 6.5; 6.9 | 14.1; 14.2 |
| `hot` | 250; 234 | 12.7; 12.4 | 26.5; 23.6 |
| `payloads` | 1,254; 1,166 | 6.6; 6.2 | 15.0; 12.9 |
| `pairs` | 91; 76 | 9.3; 7.9 | 18.9; 15.8 |
| `filling` | 58; 51 | 10.1; 8.6 | 17.7; 16.2 |
| `peak --references` | 226; 198 | 18.9; 12.6 | 38.1; 27.9 |
| `bursts`, with one burst | 338; 343 | 13.2; 9.4 | 33.5; 17.9 |
| `long-lived`, with a slow `pace` of 2 to 3 | 553; 492 | 7.6; 7.3 | 15.8; 15.7 |
| `storm` | 143; 123 | 11.4; 9.5 | 31.4; 18.7 |
| `rivals` | 412; 320 | 12.7; 12.1 | 11,469; 999 |
| New: 20,000 a second on 2,500 weighted committees of 6 to 20, with 15% withdrawn | 304; 247 | 9.2; 7.9 | 20.9; 18.0 |
| New: 12,000 on 600 unanimous committees of 4 to 7, with payloads of 1 to 3 KB and a tenth absent | 470; 463 | 7.4; 7.0 | 14.5; 13.5 |
| New: 2,500 on 300 committees, beside 6,000 reads of which a fifth are lists | 1,020; 1,023 | 5.9; 5.6 | 12.4; **15.4** |

Both workloads that mostly read have a longer tail, and `readers` had one [side by side](by-thread.md#other-workloads) too. So that may be real. It is not traced, and is the first thing to repeat.

HTTP had one pair, by 0.7.0's `measure/compare.py --loads http` and its Python client. No request failed.

| Kind and connections | Requests a second | µs each | p99 |
|---|---|---|---|
| Writes, 1 | 515; **466** | 2,663; **3,117** | 4.6; 3.6 |
| Writes, 16 | 2,136; 2,230 | 918; 768 | 12.4; 11.1 |
| Writes, 256 | 30,394; 31,307 | 151; 145 | 13.7; 13.6 |
| Writes, 1,024 | 110,034; 115,081 | 98; 89 | 17.3; 16.5 |
| Batches, 64 | 397,203; 468,990 | 25.3; 22.4 | 30.7; 29.3 |
| Reads, 1 | 1,347; 1,394 | 1,029; 967 | 1.5; 1.2 |
| Reads, 256 | 41,352; 42,300 | 85; 84 | 9.6; 9.5 |

A lone writer was a tenth slower side by side as well, so that is probably real too.

## An idle node

Five nodes of each build played `smoke.toml` side by side, rested for 18 s, and were measured for 12 s. The new build is `b63dce23`. The figures are means for one node, in three runs.

| Build | CPU, ms a second | Wake-ups a second | Resident, MiB | Of that, anonymous |
|---|---|---|---|---|
| 0.7.0 | 11.6; 13.0; 12.4 | 71; 97; 87 | 32; 32; 32 | 10; 10; 10 |
| New | 4.4; 4.7; 5.1 | 51; 52; 54 | **53; 45; 52** | 28; 21; 28 |

We guessed that the memory was a passing effect of [huge pages](huge-pages.md#after-the-load), since even that load takes about a quarter of a core. So `f8557b0a` was watched for 140 s, once, on a crowded machine. **It does not pass.**

| MiB after 140 s, for 0.7.0 and then 0.8.0 | Resident | Anonymous | In huge pages |
|---|---|---|---|
| Never loaded | 27; 33 | 5.0; 5.6 | 0; 0 |
| After `smoke.toml --scale 20` | 46; 58 | 24; 30 | 0; 6 |

About 5 MiB are pages of files, such as the larger program, which the nodes of one machine share. A node that has been busy keeps some huge pages as well, which matches the rest.

## Beside PostgreSQL

Each had three copies on one machine, in three runs in turn. PostgreSQL 18.6 is conda-forge's build. It committed batches of 128 commands to two of three, at saturation for 10 s, with no signatures and no TLS.
Its decision is 12 commands, and its client is not in this repository. The plain `b63dce23` played `peak.toml --nodes 3 --replicas 3 --scale 0.5 --duration 16 --ttl 4`, and was not saturated, so the waits do not compare fairly.

| | µs a decision | Decisions a second | p99 |
|---|---|---|---|
| PostgreSQL | 456; 383; 374 | 20,255; 23,964; 24,801 | 28; 23; 22 |
| Quorate | 152; 148; 150 | 25,025; 24,972; 25,059 | 15; 14; 14 |
