# 3,000 nodes before the release of 0.11.0

> The last fixes add about two cores to 52 at the peak, and two power cuts of all lost nothing. Both starts were slower than the control's. A starved machine may explain that, and we could not rule the fixes out.

## The question

Nothing has run at scale since `72d05515`. The fixes since then have costs at 3,000 nodes that are only calculated: the census of the disks, dense soundings of ending time locks, the handover of a starved or stuttering leader, the comparison of ledgers at a start, and the progress file. One fix of 0.9.0 cost some 50 cores unnoticed.

**Does `afbbfca5` cost more than `72d05515` on 3,000 nodes, and does it still come back whole from a power cut of all?**

One machine cannot answer that, because 3,000 processes on 32 cores measure only their own crowding.

## How we measured

The cluster had [the earlier shape](three-thousand-at-level-9.md): 100 servers of four cores with 30 nodes each, 50 shards, and twelve generators. At least some of its AMD EPYC processors lacked IFMA. Its hosts were much quieter, so compare the builds with each other and not with that entry. It took 152 core-hours, with a small rehearsal.

`measure/fleet.py` played `peak.toml` for 35 s on plain release builds, each with its own generator. They took turns for three rounds, with a new seed in each round and a new fleet in each run. Every generator checked its own answers, with no violation and nothing unanswered. Waits are in ms, and *witnesses* are the nodes with no replica.

## The peak

| | `72d05515` | `afbbfca5` |
|---|---|---|
| Seconds until a new fleet is ready | 6.8; 7.5; 7.8 | 5.8; 5.5; 5.3 |
| Stolen, % | 1.3; 3.3; 1.5 | 2.5; 1.6; 2.2 |
| The nodes' cores | 52.0; 52.5; 51.3 | 55.4; 52.6; 53.6 |
| Of those, the witnesses' | 21.7; 22.8; 22.6 | 24.3; 23.4; 24.3 |
| A witness's wakes a second | 111; 111; 115 | 118; 120; 123 |
| Its syncs a second | 7.3; 7.5; 8.3 | 7.5; 7.8; 8.7 |
| Writes' median | 26; 28; 27 | 29; 26; 27 |
| Writes' p99 | 83; 78; 87 | 136; 73; 79 |
| The longest write | 365; 324; 297 | 385; 305; 295 |
| Rotations' median | 80; 81; 81 | 82; 76; 78 |
| Rotations' p99 | 181; 202; 187 | 212; 162; 150 |
| Elections | 0; 2; 1 | 7; 0; 2 |
| Opens refused | 0; 0; 0 | 0; 0; 0 |
| Generators' lag, p99 | 1.7; 1.3; 1.3 | 11.0; 1.6; 1.2 |

The first run of `afbbfca5` is void, since its generators lagged by over 10 ms. The newer build took more in each round, by 3.4, 0.1 and 2.3 cores, and mostly on the witnesses. No fix ran alone, but the counters show two of them.

- **The census.** Each run had one, which was two waves: 5,998 messages and 28 MB.
- **The progress file,** probably. The threads that write it took 0.4 to 0.6 cores in all. On the witnesses they took 0.3 to 0.4, and under 0.05 before.

## An ending time lock on every shard

Beside the peak, a second bench proposed a rotation in each of 400 small committees, which covered all 50 shards. Their locks of 40 s began before the measured time and ended after it. Each build ran once, on a fleet that had carried the peak.

| | `72d05515` | `afbbfca5` |
|---|---|---|
| The nodes' cores, and the same fleet's without locks | 66.2 and 52.5 | 62.1 and 55.4 |
| Writes: median; p99; longest | 30; 96; 330 | 30; 86; 354 |
| Rotations: median; p99 | 90; 186 | 93; 239 |
| The witnesses' reads or soundings passed on in a second | 20,654 | 20,649 |
| Their reports in a second | 224,000 | 142,000 |
| Seconds until all 400 had executed and been read back, of at least 49 | 52.3 | 53.3 |
| Elections: by the bench, and by the nodes' counters in the measured time | 16 and 0 | 31 and 1 |

The soundings come to about 6.7 waves a second, as calculated. We had expected them to cost more than the reads that they replaced. But those ran as often here, and were written back. No node called itself slow for stuttering.

## Power cuts of all

All servers lost power and their unsynced writes about 15 s into a peak of 60 s, and started about 7 s later, while the clients kept trying. Times count from the first order to start, and the last came within 1.1 s.

| | `72d05515` | `afbbfca5` | `afbbfca5` again |
|---|---|---|---|
| Nodes had opened their data, s: half; 99%; all | 1.7; 3.7; 5.5 | 1.9; 6.6; 9.7 | 1.7; 4.1; 8.0 |
| Stolen from machine 58 in the first 6 s, and from the median one, % | 6 and 7 | **59** and 7 | **49** and 6 |
| All were ready, s | 10.7 | **24.1** | **15.6** |
| The longest write, s | 24.8 | 40.9 | 37.5 |
| Opens that never got in, of three million | 0 | **282,836** | **64,541** |
| Decisions `interrupted`, and expired | 102,423 and 963 | 102,724 and 2,771 | 102,493 and 921 |
| Messages of reads, millions | 0.8 | 6.4 | 3.0 |
| Messages of comparisons | 0 | 377,031, or 3.75 GB | 0 |
| The twelve histories together | Not checked | No violation in 92,358,264 records | None in 90,153,484 |

After both cuts of `afbbfca5`, the status was healthy with 3,000 nodes up, and did not say `FORKED`. It needed no order. We asked with `--accept-loss`, and it named no loss. The generators lagged by 58 to 338 ms, so all three runs are void as measures of waits.

**Why the starts were slower is not settled.** The fleet waits for every node, and in both slow starts the last to open their data were those of one machine that its host starved. That explains 4.2 and 2.5 s directly. But from then until ready took 14.4 and 7.6 s, against 5.2. Five earlier starts, 19 commits before `72d05515` and on noisier machines, took 9 to 21 s in all. So one control says little.

We then tried a late machine on purpose, on one busy host, with 160 nodes under a light load. All were killed, and eight started 6 s after the others. The fleet was ready 2.9, 1.8, 1.3 and 2.0 s later with the old build, and 2.3, 2.1, 2.8 and 2.3 s later with the new. One pair with 200 nodes gave 1.9 and 2.1. So a late node alone does not cost the new build seconds more at that size.

## Leads

- **A start that lasts over 12 s sets off comparisons,** which the census has made four times as large. That is [Y490](../consensus/bugs/y490-a-comparison-carries-the-census.md).
- **Only the newer build kept opens out after the start.** The bench gives an open up once an overload lasts. The nodes logged that they were turning opens away for 7 s with the old build, and for 28 and 12 s with the new. The longer outages left more to catch up, and [a full window](../speed/bugs/y241-an-old-client-drowns-new-nodes.md) now counts as an overload. We did not separate the two.
- In the runs with locks, the bench saw the shards' terms rise far more than the nodes counted or logged elections, with both builds. We did not trace it.
