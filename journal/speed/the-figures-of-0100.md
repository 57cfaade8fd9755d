# The figures of 0.10.0

> Against 0.9.0, the peak gives 1.12 times the decisions per core where the goal was 1.4. Storms' rotations take a third as long and votes on 60 nodes about half, but calm rotations are slower, and a shelf stalled the peak.

There were three series, each on a fresh, quiet machine with 32 cores, an AMD EPYC without IFMA. Nothing else ran there, but its host had other tenants. **In the second series the cores often waited for the host,** for up to 6% of their time, against at most 0.8% in the others. Compare figures only within a series.

Every build is `cargo build --release --locked -p quorate`, and 0.9.0 is `2bce665f`. Waits are in ms, and semicolons separate runs. No run is left out, and none found a wrong answer.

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

## Not measured

These runs leave out the optimised build, fat LTO, `20e65f5`, separate machines, a machine with IFMA, the other workloads, `waves.toml`, storms on three cores, 3,000 nodes, an overload with several credentials, the peak's mix over regions and the clients. Nor do they have each smaller change by itself.
