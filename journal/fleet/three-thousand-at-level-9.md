# 3,000 nodes at level 9

> On the same noisy machines, the peak now takes 62 cores where 0.10.0 takes 99, and its p99 is near that of 300 nodes. Most goals for cores, storms, zones and restarts are still missed.

## The questions

One machine cannot answer these, because 3,000 processes on 32 cores measure only their own crowding.

1. What did level 9's fixes cost a large fleet, and where does its time go now?
2. Which messages and which dials make a storm's avalanche?
3. What holds requests at twice the peak, after the loss of a zone, and after a power cut of all?
4. After the cures: what does the fleet take beside 0.10.0 and beside 300 nodes, on the same machines?

The cluster is the smallest that has shown these troubles: 100 servers of four cores, and twelve generators.

`measure/fleet.py` played each load on plain release builds. It now scrapes the nodes before and after the measured time. Four clusters took 419 core-hours. Waits are in ms, and *syncs* are the writes of a witness with no replica, each of which syncs two files.

## The first two clusters

The first ran `e6825039` with counters by kind of message, which is level 9 before any work on speed. The second ran `bfb5c89f`, with most of the cures. **Its hosts were quieter, so the rows do not say what the cures gained.** Each is one run.

| Build and load | Stolen, % | Cores: all; witnesses | Syncs a second | Writes: median; p99; longest | Rotations: median; p99 | Elections | Opens refused | Sent, GB |
|---|---:|---|---:|---|---|---:|---:|---:|
| First: the peak | 11 | 91; 56 | 15.8 | 46; 289; 827 | 188; 453 | 105 | 17 | 10 |
| The peak again, under a profiler | 11 | 106; 70 | 19.0 | 47; 1,671; 3,195 | 241; 1,696 | 99 | 0 | 5 |
| The storm | 11 | 117; 85 | 8.0 | 504; 14,090; 16,122 | 7,569; 12,124 | 185 | 34,567 | 50 |
| Twice the peak | 10 | 118; 72 | 16.5 | 65; 1,040; 8,978 | 260; 1,409 | 186 | 40 | 15 |
| A zone lost and back | 10 | | 16.3 | 57; 3,359; 11,600 | 340; 1,548 | 174 | 182 | |
| Second: the peak | 5 | 61; 32 | 9.6 | 29; 141; 889 | 104; 168 | 33 | 0 | 9 |
| The peak on 300 nodes | 5 | 32; 1 | 9.0 | 27; 76; 303 | 63; 152 | 2 | 0 | 5 |
| The storm | 7 | 103; 69 | 5.6 | 43; 3,621; 11,862 | 3,604; 5,079 | 20 | 45,937 | 17 |
| Twice the peak | 6 | 78; 37 | 11.4 | 34; 177; 457 | 109; 177 | 38 | 0 | 10 |
| A zone lost and back | 6 | | 10.5 | 40; 414; 2,802 | 128; 897 | 70 | 826 | |

Level 9's earlier fixes showed no cost beside the tester's 98 cores for 0.10.0, though those were other machines. The first cluster traced [the storm](links-go-down-once.md), [the scrubber](../speed/bugs/y189-every-witness-reread-its-store-twice-a-minute.md) and [the opens that wait 11 s](../clients/copies-that-feed-a-stall.md). It did not reproduce the tester's 48 s at twice the peak, so that stays unexplained.

## The third

It ran `ddb3f712` with 3,000 and with 300 nodes, and `6d96dea4` with 3,000, each with its own generator. The three took turns for three rounds, with a new seed and a new fleet each time. [The manual](../../docs/scale.md) has the figures.
Later commits changed the Rust client's giving up of opens ([Y240](../clients/bugs/y240-a-far-client-gave-up-opens-after-an-outage.md)), two repairs and the payers, and were not run at this size. Only the peak has 0.10.0 as its control. For the other loads, the first cluster is the nearest comparison.

| The peak | Stolen, % | Generators' lag, p99 | Cores of witnesses; followers; leaders, in the second round | A witness's wakes a second |
|---|---|---|---|---|
| 0.10.0 | 18; 22; 17 | 8; 41; 24 | 66; 24; 9 | 283; 270; 293 |
| Level 9 | 14; 20; 18 | 17; 24; 10 | 31; 18; 12 | 117; 113; 115 |
| 300 nodes | 14; 14; 16 | 18; 8; 14 | 1; 19; 14 | 148; 144; 151 |

A run whose generators lag by over 10 ms is void, so each row has one sound run. Each generator checked its own answers in every run, with no violation and nothing unanswered.

The twelve histories of a run were checked together only for the faults. The first such run had no violation in 69,616,731 records. **The checks of the other two reported 1,221 and 645 violations, and are void.**
I had run five checks in a row, and `fleet.py check` let a quick sender's next history join the run that was still being gathered. The second verdict has times from both the second and the third run, which were different fleets with the same names of committees. The third has only "two epochs have the number 1", and a third fewer records. So I take it for the same mistake, but I had given the histories up before I read it. A sender now waits until all have sent.

A fourth cluster then repeated those two runs, with the same build, seeds and faults. Their histories, checked together, had **no violation** in 70,079,876 and 68,097,019 records. They are the last two of the manual's five runs with faults, and their fleets had carried no load before.

## What each change gained by itself

None was run alone on 3,000 nodes, since that would have taken a cluster for each. Each entry has its own measurement, mostly simulated or on a small fleet.

| Change | By itself |
|---|---|
| [Leases ahead](leases-ahead.md) | 7.1 syncs a second became 2.9 on 70 real nodes. With no rotations, 3,000 now make 2.3, where the tester counted 13 |
| [The mark in the second wave](../speed/the-mark-in-the-second-wave.md) | Two waves in place of three, and 25.2 ms became 20.6 in simulation |
| [A quarter in reserve](../speed/a-quarter-in-reserve.md) | 1.5 syncs for a rotation in place of two, in memory |
| [Cheaper wakes](../speed/what-a-wake-costs.md) | A tenth of a witness's loop, and a follower's 90 syncs a second became 62 |
| [Links go down once](links-go-down-once.md) | The storm's waves fell from 38 GB to 10 |
| [Lasting loads](../speed/lasting-loads.md) | The tester's 35 to 43 elections became 4 or 5 |
| [Fewer copies in a stall](../clients/copies-that-feed-a-stall.md) | 104,000 retries became 16,000 |
| [Shorter pauses in a boot](../speed/bugs/z84-a-large-fleet-is-slow-to-be-ready.md) | 6.5 s became 0.6 in memory |

## Leads from the last runs

- **A start under load is much slower than a quiet one.** With no clients, the second cluster was ready 8 s after the last start, and the third took 14 to 21 with them. The witnesses relayed 2.8, 3.9 and 5.9 million messages of fallback reads meanwhile, so the longer starts had more. Those reads cannot succeed before a majority is sure. Which is cause and which effect is not known, and the third build also compares its ledgers.
- In each of those starts the witnesses made 75,000 dials for pings alone.
- **The storm's longest write was 11.5 s in all three runs,** which is an open's whole time to be submitted. In two runs every refusal was such an open. They are probably opens in doubt whose opener the storm removed, as in the first cluster. I followed none.
- **A zone's return costs more than its loss,** and in the fourth cluster it held a request for 10 to 11 s. That is what it cost before any cure. Nobody has traced it.
- One run had waits of up to 6 s in its warm-up, with no fault. It followed the hot committee's run on the same fleet.
- At four times the peak the generators gave way first, so their late votes may be what expired. That run does not show the fleet's own limit.

## My mistakes

Twice a script lost the workload's seed between two commands, which wasted about 20 core-hours. A power cut also took the first peak's logs, which had not been synced. And the stages' histogram has no bucket between 1 and 5 s, so for ten minutes we blamed a gate for 4.4 s that it never took.
