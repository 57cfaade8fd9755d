# The figures of 0.10.0

> Against 0.9.0, the peak gives 1.16 times the decisions per core where the goal was 1.4. Storms and regions are quicker, but calm rotations are slower, and 3,000 nodes on one machine are much slower.

[The last table](#each-goal-and-its-result) has each goal and its result. There were eight series, each on a fresh, quiet machine with 32 cores, an AMD EPYC without IFMA. Nothing else ran there, but its host had other tenants. **In the second series the cores often waited for the host,** for up to 6% of their time, against at most 0.8% in the first and third. The eighth was worse. Compare figures only within a series.

Unless it says otherwise, every build is `cargo build --release --locked -p quorate`, and 0.9.0 is `2bce665f`. Waits are in ms, and semicolons separate runs. No run is left out, and none found a wrong answer.

```sh
python3 measure/loads.py BINARY --loads "peak --duration 15 --seed S" "signers --duration 15 --seed S" \
    "peak --nodes 60 --shards 20 --scale 0.1 --duration 14 --seed S"
python3 measure/troubles.py BINARY rivals newcomers --seeds S
```

## Against 0.9.0

This is the third series: `cccab623` and 0.9.0 in turn, with the seeds 5301 to 5303.

| Load | Build | Decisions per core-second | Vote p50 | Vote p99 | Rotation p99 |
|---|---|---|---|---|---|
| The peak | 0.9.0 | 6,025; 6,145; 5,723 | 18.9; 14.9; 15.6 | 190; 22; 24 | 48; 21; 24 |
| | `cccab623` | 6,739; 6,899; 6,321 | 16.5; 16.9; 18.0 | 28; 28; 29 | 42; 38; 49 |
| 200 signers | 0.9.0 | 3,820; 3,959; 3,892 | 23.7; 21.8; 21.5 | 46; 43; 35 | 37; 39; 37 |
| | `cccab623` | 4,373; 4,457; 4,249 | 21.8; 28.2; 27.0 | 34; 58; 54 | 61; 96; 90 |
| 60 nodes at a tenth | 0.9.0 | 950; 988; 976 | 35.1; 34.6; 34.8 | 50; 50; 49 | 57; 58; 51 |
| | `cccab623` | 904; 875; 913 | 19.3; 19.6; 19.5 | 34; 34; 34 | 74; 77; 99 |

With signers, notices had a p99 of 58, 56 and 46 in 0.9.0, and now of 46, 71 and 62. Deliveries went from 67, 67 and 54 to 53, 85 and 73. The host was busier during the new build's two slower runs, which may explain a part. No open was refused in any of these runs.

| Storm | Build | Calm | Bystanders' worst second | Rotation p99 | Elections |
|---|---|---|---|---|---|
| `rivals` | 0.9.0 | 18 to 20 | 159; 181; 266 | 4,522; 5,079; 4,850 | 4; 4; 6 |
| | `cccab623` | 24 | 115; 122; 131 | 1,458; 1,483; 2,671 | 2; 0; 6 |
| `newcomers` | 0.9.0 | 18 to 19 | 245; 262; 283 | 6,291; 4,129; 7,012 | 4; 0; 6 |
| | `cccab623` | 24 | 135; 258; 121 | 1,876; 1,761; 1,556 | 2; 0; 0 |

| Goal | Result |
|---|---|
| 1.4 times the decisions per core at the peak, with no longer a median vote and a p99 under 35 | **Missed.** The pairs give 1.12, 1.12 and 1.10, and the median is 1.3 ms longer. The p99 is met |
| 1.4 times with signers, and every p99 under 50 | **Missed.** The pairs give 1.14, 1.13 and 1.09, and no run has every p99 under 50 |
| A median vote under 20 on 60 nodes, for no more CPU | The wait is met. **The CPU is 5 to 13% higher** |
| In a storm, bystanders within three times calm, rotations under 250, and nothing refused | **Missed,** at about five times calm and 1.5 s. Nothing was refused |

**Calm rotations are slower in eight pairs of nine.** We did not separate the causes. At the peak, the longer beat alone gave 31 to 37, and the second series gave 31 to 48 with the old beat. So we guess that the beat and the witnessing before an activation each have a part.

## The beat by itself

The first series ran `29fa3df8`, which has the fixes of level 8 and little speed work, and a trial of the early seal that later became `efd6dea0`. `QUORATE_PACE_MS` set the beat. The second series ran a merge of `b900c794` with the changes that became `2153abb7` and `dd0c7beb`.

| Series | The peak with | Decisions per core-second | Vote p50 | Vote p99 |
|---|---|---|---|---|
| 1 | 0.9.0 | 6,171; 5,647; 5,844 | 14.6; 16.6; 15.0 | 22; 30; 22 |
| 1 | `29fa3df8` | 5,976; 5,536; 5,762 | 15.1; 16.6; 15.5 | 22; 28; 22 |
| 1 | The early seal, 8 ms | 6,285; 6,481; 6,335 | 18.6; 17.2; 18.6 | 32; 28; 248 |
| 1 | 10 ms | 7,374; 6,771; 6,703 | 18.7; 20.0; 19.6 | 31; 34; 32 |
| 1 | 12 ms | 7,374; 7,189; 6,681 | 21.4; 22.5; 22.9 | 36; 38; 38 |
| 2 | The default, which is 8 ms here | 6,835; 6,929; 6,559 | 16.0; 16.2; 17.7 | 28; 28; 29 |
| 2 | 4 ms | 5,863; 5,780; 5,583 | 11.5; 11.8; 16.5 | 19; 20; 37 |

So most of the release's gain at the peak is the longer beat's, and the early seal pays for most of its wait. We did not find the cause of the 248.

- With signers, `29fa3df8` gave 3,889 and, under `perf`, 3,791. The second series gave 4,230 with a vote p99 of 62. At 4 ms it fell behind, with a p99 of 676, in a run that a late generator made void.
- On 60 nodes, the first series gave 0.9.0 922, 930 and 905, at a median of 35. The early seal gave 836, 903 and 862, at 19.3 to 19.7. The second series gave 774 and 788, at 20.7 and 20.6. Asking only a quorum for its clocks shows no clear gain: the gap to 0.9.0 was 3 to 10% before it, and 5 to 13% after.
- Among rivals, `29fa3df8` gave rotations 2,834 and, under `perf`, 1,991, with worst seconds of 137 and 132. A loop was over 90% busy for six seconds, and no function had over 5% of it. The second series gave 1,581 and 145.

## The rest, from the second series

**The gate** made 428, 433 and 437 transfers a second in `measure/gate.py`, against a goal of 200. `measure/slow_key.py` got 99.3, 99.7 and 99.7% of the key's rate approved, against 90. Both ran beside the regions' rigs.

**The shelf misses its goal of 5% more CPU and no longer a p99.** This is one pair, of `measure/shelf.py BINARY workloads/peak.toml --runs 1 --duration 20 --settle 35 --window 10s`. Both stores shared the nodes' disk, and the window is far shorter than a real one. We have not profiled the stall.

| | Nodes' CPU, s | Open p99 | Vote p99 | A node's log, MB | Old certificate | Refill, s |
|---|---|---|---|---|---|---|
| Without | 218 | 56 | 48 | 1,124 | 18 to 23 | 8.1 |
| With | 298 | **17,170** | **995** | 1,006 | 19 to 25 | 4.1 |

**Overload** had one run, of `measure/overload.py BINARY overload peak bursts --cores 5`. The capacity was 30,855 a second. In the overload 0.038% expired, votes waited at most 623, and 126% of the capacity was finished. **Waits were last high 20 s after it, where the goal is 3 s,** and a bystander's opens waited up to 10.8 s. We did not keep the seconds in between, so that may be one late stall. The calm peak and the bursts had no open refused, of 542,029 and 29,597. In one run of `troubles.py kill`, the worst second was 46 against a calm 27.

**Regions** had one run each of `measure/regions.py BINARY --etcd ETCD --phases calm everywhere down lose-b lose-a`, with five rigs at once. Each cell has the medians from A when calm, with clients everywhere, and with a node down.

| Round trips, and nodes | Read | Vote | Payment | Rotation | etcd's write | Read from B |
|---|---|---|---|---|---|---|
| 12, 65, 75; five | 17, 15, 15 | **43**, 34, **41** | **64**, 53, 62 | 88, 68, 77 | 19, 17, 18 | **28** |
| The same; nine | 16, 15, 16 | **43**, 33, **39** | **65**, 51, 57 | 87, 66, 79 | 20, 17, 18 | **28** |
| 70, 140, 200; five | 75, 73, 73 | 162, 149, 153 | 242, 225, 232 | 309, 294, 302 | 78, 75, 76 | **144** |
| The same; nine | 75, 73, 74 | 165, 149, 154 | 249, 225, 231 | 329, 298, 305 | 78, 75, 76 | **143** |

Bold figures miss their goals. The gate's runs overlapped the early phases, so these are no quieter than the manual's. On the long links, cutting off A held requests for 2.5 s, against a goal of 2. A's loss and its return each caused 20 elections, one for each shard. With `--loss 1 --jitter 10 --phases calm --seconds 60` there was no election or retry, on either set of links.

## Builds, and shorter waits of streams

The fourth series ran `6d96dea4` with the commands above and the seeds 6101 to 6103. *Fat* is fat LTO with one codegen unit, and *short* is `93b6800f`, in which busy streams and feeds wait less. A star marks a run that a late generator made void.

| Load | Build | Decisions per core-second | Vote p50 | Vote p99 | Rotation p99 | Delivery p99 |
|---|---|---|---|---|---|---|
| The peak | 0.9.0 | 5,664; 6,223; 5,727 | 16.5; 14.7; 15.6 | 60; 22; 23 | 37; 29; 25 | |
| | Plain | 6,738; 7,027; 6,376 | 17.0; 16.5; 17.7 | 28; 28; 29 | 39; 46; 44 | |
| | Fat | 6,896; 7,035; 6,614 | 16.8; 16.8; 17.5 | 28; 29; 29 | 46; 48; 40 | |
| Signers | 0.9.0 | 3,858; 3,847\*; 3,775\* | 24.7; 25.1; 28.8 | 80; 95; 61 | 77; 116; 56 | 152; 91; 88 |
| | Plain | 4,363; 4,524; 4,142\* | 22.8; 21.1; 26.2 | 40; 34; 58 | 63; 53; 60 | 57; 51; 74 |
| | Short | 4,295; 4,356; 4,085\* | 22.8; 21.9; 29.1 | 37; 36; 55 | 60; 54; 73 | 49; 51; 70 |
| | Fat | 4,602; 4,517; 4,415 | 20.7; 21.8; 22.1 | 34; 45; 40 | 53; 58; 57 | 54; 66; 58 |

We kept neither. Fat LTO gave 0 to 4% at the peak and 0 to 7% with signers, which is within the spread of like runs, and its build took 16 minutes against 7.5 beside it. The shorter waits cost 1 to 4% more CPU in every pair, and took 0 to 8 ms off a delivery's p99.

## Trials of the storm's window and of the ceiling

The fifth and sixth series were built without LTO, to save time. The storms are in [their own entry](what-holds-a-storm-back.md), and the shelf's runs in [its entry](the-shelf-at-the-peak.md). We lost three runs among rivals, because our command cut its output short. The overloads are in the table of the next section.

## Untuned loads, faults, the shelf and overloads

The seventh series ran `221e6f6f` with the seeds 6401 to 6403. We wrote the three workloads after all tuning, and changed nothing for them.

```sh
python3 measure/loads.py OLD NEW --loads {tides,market,churn}" --duration 10 --seed S"
python3 measure/troubles.py BINARY kill pause wipe --seeds S
python3 measure/shelf.py BINARY workloads/peak.toml --runs 1 --duration 20 --settle 2 --window 1min --stores-in /dev/shm
python3 measure/overload.py BINARY overload --cores 5 --rate 30000 --seed S
```

| Load | Build | Decisions per core-second | Vote p50 | Vote p99 | Rotation p99 |
|---|---|---|---|---|---|
| `tides.toml` | 0.9.0 | 6,070; 5,419; 5,461 | 13.3; 14.9; 15.3 | 20; 27; 82 | 21; 22; 55 |
| | `221e6f6f` | 7,266; 6,527; 6,430 | 14.5; 16.3; 15.9 | 27; 32; 29 | 34; 46; 40 |
| `market.toml` | 0.9.0 | 3,421; 3,308; 3,324 | 10.8; 11.5; 11.3 | 17; 19; 18 | 22; 30; 24 |
| | `221e6f6f` | 3,652; 3,754; 3,822 | 9.9; 9.5; 9.2 | 20; 20; 18 | 36; 35; 37 |
| `churn.toml` | 0.9.0 | 4,186; 3,933; 4,119 | 12.9; 13.7; 13.4 | 19; 21; 20 | 21; 24; 24 |
| | `221e6f6f` | 5,054; 4,866; 5,385 | 13.6; 13.8; 12.7 | 25; 25; 22 | 40; 43; 40 |

So the gain in CPU carries over, at 1.07 to 1.31 times, and so do the longer tails.

| The leader is | Calm | Worst second |
|---|---|---|
| Killed | 37; 31; 31 | 56; 57; 50 |
| Wiped | 31; 30; 36 | 88; 49; 63 |
| Paused | 29; 30; 29 | 248; **255**; 224 |

| | Nodes' CPU, s | Open p99 | Vote p99 | Rotation p99 | Read from disk, GB |
|---|---|---|---|---|---|
| Without a shelf | 193; 204; 202 | 39; 47; 41 | 30; 38; 33 | 44; 48; 54 | 0.9; 1.1; 1.1 |
| With one | 213; 220; 214 | 58; 67; 65 | 50; 58; 57 | 89; 97; 111 | 4.4; 4.5; 4.4 |

The shelf's stall is gone. These runs ended before the window did, so they show the cost of filling the shelf, and neither the saving of disk nor a fetch. We had guessed that a longer window would make it cheaper, and it hardly did.

The overloads took the capacity as 30,000 a second, from the second series.

| The ceiling of | Votes' worst second | Expired, % | Finished, % of capacity | Normal after, s | A bystander's opens |
|---|---|---|---|---|---|
| `387d1988`, before [its mending](../serving/a-stall-is-no-overload.md) | 483; 2,228 | 0.080; 0.071 | 171; 157 | 5; 4 | 2,228; 3,408 |
| A draft of the mending, in the fifth series | 2,146; 2,392 | 0.037; 0.051 | 136; 128 | 5; 5 | 1,286; 1,892 |
| The same rules, in turn with the first row | 2,736; 2,769 | 0.098; 0.217 | 157; 143 | 5; 6 | 1,655; 1,483 |
| `221e6f6f` | 2,392; 1,352; 1,262 | 0.038; 0.025; 0.092 | 137; 147; 140 | 5; 4; 5 | 2,949; 1,229; 475 |

In the draft, votes passed a second again in the middle of the overload, in three runs of four. At `221e6f6f` they did so only in its first four seconds. With the draft, the calm peak and the bursts had no open refused, of 528,464 and 28,841.

## The release candidate

The eighth series ran `c86d8647`, with the commands at the top and the seeds 6501 to 6503. **The host was busy from the first round's signers to the second round's rivals.** The cores waited for it 8 to 9% of the time in those two rounds, and 0.2% in the third. There was no time to repeat them. A star marks a run that a late generator made void.

| Load | Build | Decisions per core-second | Vote p50 | Vote p99 | Rotation p99 |
|---|---|---|---|---|---|
| The peak | 0.9.0 | 5,656; 5,397\*; 6,245 | 15.8; 152; 14.5 | 25; 795; 21 | 23; 782; 24 |
| | Plain | 6,582; 5,681\*; 7,222 | 17.0; 54; 15.8 | 28; 227; 26 | 49; 245; 35 |
| | Optimised | 6,970; 5,885\*; 7,257 | 16.8; 155; 16.2 | 28; 696; 27 | 36; 614; 42 |
| Signers | 0.9.0 | 3,792\*; 2,572\*; 3,827\* | 47; 307; 31 | 160; 3,080; 106 | 96; 905; 73 |
| | Plain | 4,027\*; 3,075\*; 4,228\* | 51; 1,573; 26 | 134; 7,995; 150 | 186; 2,851; 62 |
| | Optimised | 4,434\*; 4,339\*; 4,386 | 28; 80; 26 | 167; 416; 46 | 141; 403; 58 |
| 60 nodes | 0.9.0 | 912; 796; 903 | 35.1; 37.4; 35.3 | 50; 52; 50 | 58; 65; 56 |
| | Plain | 528\*; 815; 846 | 158; 20.4; 20.0 | 287; 38; 34 | 471; 99; 68 |

The optimised build took 8.3 minutes beside two other builds. Its one valid run with signers gave notices a p99 of 56, and deliveries 63. Calm rotations show no clear gain from [their mending](what-a-calm-rotation-waits-for.md).

| Storm | Calm | Bystanders' worst second | Rotation p99 | Executed |
|---|---|---|---|---|
| `rivals` | 94; 40; 24 | 424; 241; 121 | 8,356; 7,471; 2,130 | 3,412; 5,676; 7,500 |
| `newcomers` | 74; 24; 25 | 340; 132; 164 | 8,126; 2,146; 2,327 | 4,435; 5,436; 5,429 |
| `rivals` on 0.9.0, in the first round | 144 | 1,483 | 7,995 | 2,997 |

The quiet ones among these runs are no quicker than the third series', so they show no gain from the storm's new window.

**One overload** gave votes a worst second of 954, let 0.021% expire, finished 145% of the capacity, and was normal after 4 s.

**Random faults.** `quorate bench workloads/peak.toml --nodes 5 --scale 0.1 --faults all`, with both seeds 6500, approved 99.95% under 56 faults, with no violation and nothing unanswered. It ran beside the end of a build.

**Regions** had one run each of `measure/regions.py BINARY --etcd ETCD --phases calm down --seconds 12`, with four rigs at once. Each cell has the median from A when calm, and with a node down. All four met every goal of those phases, so the second series' misses for writes on the short links probably came from the gate's runs beside them. These phases have no client in B.

| Round trips, and nodes | Read | Vote | Payment | Rotation | etcd's write |
|---|---|---|---|---|---|
| 12, 65, 75; five | 14, 14 | 30, 30 | 46, 46 | 58, 59 | 15, 16 |
| The same; nine | 14, 14 | 30, 30 | 46, 46 | 59, 60 | 15, 15 |
| 70, 140, 200; five | 72, 72 | 146, 146 | 221, 221 | 291, 292 | 73, 73 |
| The same; nine | 72, 72 | 146, 146 | 221, 221 | 293, 292 | 73, 74 |

`--loss 1 --jitter 10 --phases peak --seconds 20` played 5,000 decisions a second on the short links. Nothing was refused, and there was no election. A vote beside that load took 51 at the median, and at most 151.

### 3,000 nodes on one machine are slower than in 0.9.0

Each row is one run of `measure/boot.py BINARY --nodes 3000 --settle 8 --workload workloads/pileup.toml`. The first is from the seventh series, and the others ran on one machine. No answer was wrong or missing.

| Build | Founding, s | Its CPU for a node, ms | Restart, s | Most memory, GB | Idle cores | Vote p99, s | Open p99, s | Rotation p50, s | Elections |
|---|---|---|---|---|---|---|---|---|---|
| `221e6f6f` | 70 | 643 | 35 | 37.0 | 2.5 | 7.3 | 10.7 | 7.3 | 200 |
| `c86d8647` | 68 | 644 | 24 | 37.1 | 2.9 | 19.9 | 33.4 | 10.6 | 317 |
| 0.9.0 | 27 | 245 | 26 | 35.4 | 2.3 | 3.7 | 4.1 | 3.8 | 173 |

**We have not traced this.** The founding's CPU is the same on two machines, so it is no noise, and a restart does not show it. The next step is to profile a founding with `--once --trace 5`, and to bisect on `cpu_ms`. We measured it too late: the first run ended after the code was frozen.

One more founding of each build, with `--once` on a nearly idle Intel machine with 32 cores, narrows it a little. We had suspected the witness's 160 saved turns, which `6d96dea4` lacks. But that build is no better, so the cause is older. The gap was also much smaller there.

| Build | Founding, s | CPU for a node, ms | A witness's syncs | Its frames |
|---|---:|---:|---:|---:|
| 0.9.0 | 25 | 220 | 10 | 635 |
| `6d96dea4` | 38 | 323 | 20 | 1,344 |
| `c86d8647` | 33 | 299 | 20 | 1,014 |

## Each goal and its result

| Goal | Result |
|---|---|
| The peak at 1.4 times 0.9.0's decisions per core, with no longer a median vote | **Missed.** Both valid pairs give 1.16, and the median is 1.2 ms longer. The p99 is under 35, as it should be |
| The optimised build at 1.7 times | **Missed,** at 1.23 and 1.16 |
| 1.4 times with signers, and every p99 under 50 | **Missed,** at 1.06 to 1.20 over three series |
| A median vote under 20 on 60 nodes, for no more CPU | **Narrowly missed,** at 20.0 and 20.4, for 2% less to 7% more CPU |
| No untuned workload is slower | Met for CPU, at 1.07 to 1.31 times. **Their tails are mostly longer** |
| In a storm, bystanders within three times calm, and rotations under 250 | **Missed,** at five to seven times calm and over 2 s |
| 3,000 nodes on one machine boot in 60 s and 35 GB, and the pileup's p99 is under 250 | **All missed, and worse than 0.9.0** |
| A killed or wiped leader costs at most three times calm, and a paused one 250 | Met, but for one pause of **255** |
| In an overload, under 0.1% expire, and 90% of the capacity is finished | Met in the last four runs |
| Votes then wait under a second, and waits are normal 3 s after it | **Missed.** One run of four met the first, and none the second |
| A shelf costs at most 5% more CPU, and no longer a p99 | **Missed,** at 6 to 10% and about 20 ms |
| Regions' medians from the leading zone | Met, in one run of each layout |
| A read from the second region, and no wait over 2 s when a region is lost | **Missed** in the second series, and not run again |
| 5,000 a second on lossy links, with no refusal or election | Met, in one run of 20 s |
| No broken promise under random faults | Met in one run, which approved 99.95% |

## Not measured

These runs leave out `20e65f5`, a machine with IFMA, the older workloads, HTTP, `--references`, `waves.toml`, storms on three cores, a starved or cut-off leader, an overload with several credentials or on one core, and the clients. Nor do they have each smaller change by itself.
