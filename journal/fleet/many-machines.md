# 3,000 nodes on many machines

> The question that one machine cannot answer, and the smallest cluster that can.

## The question

One 32-core machine now boots 3,000 nodes and lets them idle. It cannot show what they cost or how long they take under load, because every rotation makes its one disk sync 6,000 times.

1. Do 3,000 nodes carry `peak.toml` on at most 80 cores, with a p99 under 50 ms and nothing refused?
2. In `storm.toml`, is no second of writes over 100 ms, and the p99 of rotations under 250 ms?
3. At the peak, does any request wait a second while 5% of the machines lose power, or a zone is cut off and healed?
4. With 1,499 nodes frozen, do the survivors show every epoch within 5 s?
5. After a power cut of all that drops unsynced writes, is anything lost that was acknowledged?

## The cluster

The storm sets the size. On a quiet machine, a node that only witnesses took 81 millicores at 500 rotations a second, so 3,000 take about 240 cores. The load takes about 40 more, by estimate.
In earlier runs the virtual network and disk took as much again as the nodes. That makes 560 cores, and waits mean little on cores that are over 70% busy.

| Machines | Cores each | Role |
|---:|---:|---|
| 100 | 8 | Servers with 30 nodes each, in five zones. Five of them are 5% |
| 10 | 4 | Generators. The first has eight cores, and also judges all the histories of a run together |

Release 0.2.0 was measured on 1,000 cores of servers. Half of today's would answer every question but the second. Fewer and larger machines would put more than 30 nodes on a disk.

I expect about 45 cores at the peak: 25 for the 250 replicas, 13 for witnessing five waves a second, and the rest for idling and for forwarded reads.

## The script

`measure/fleet.py` has one command for each step, which every machine runs. Machines share only a starting time, so the loss of any server stops no measurement. The histories, of about 65 MB for each second, go to the first generator.

The kit is written with `found --nodes 3000`, and its servers take the five zones in turn. All machines then run `start`, and the first generator runs `seat --workloads peak storm`.
Each `play` gets an `--at` that is 45 s ahead. The generators follow it with `check`, and after a fault with a bare `seat`, which waits for a healthy fleet. Their `--data` needs 6 GB.

| `play` | Runs on | Faults, by the second of the load |
|---|---|---|
| `peak --seconds 60` | All | None |
| `storm --workload storm --seconds 30` | All | None |
| `faults --seconds 75` | Generators | At 15, five servers of one zone are cut off, so that they die silently, and at 16 they lose power. The cut ends at 23, and they `start` at 25. Another zone is cut off from all from 45 to 57 |
| `freeze --seconds 30 --freeze 15` | All | The script freezes 1,499 nodes from 15 to 25 |
| `cut --seconds 14` | Generators | All servers lose power and their unsynced writes at 10, and `start` at 20 |

`report` then reads every machine's results.

Every step was rehearsed on one busy machine, with 80 nodes on ten loopback addresses, two generators and a hundredth of the load. A kill stood in for each power cut, and a pause for the cut zone.
The histories of each run passed together. Its waits mean nothing. It showed that founding 4,000 committees takes too long to leave to a run with a fixed start, so that is a step of its own.
It also showed the script's own TLS handshakes taking seconds of the freeze, so its readers now connect beforehand.

The read-back after the power cut covers every committee, every item that was open, and a sample of about 50,000 that had ended.

## Release 0.2.0 on many machines

These are the figures to compare with. That release had a shard for each cell, no slower beat for a light node, and no common tree for storms.

![Rate against size, and the tail of the peak](scale-0.2.0.svg)

### Method

| | |
|---|---|
| Servers | Virtual machines with two AMD EPYC cores (AVX-512 IFMA), 8 GiB, and an fsync under 1 ms |
| Generators | 4 to 49 more, with four cores each. Their lag was at most 7 ms at p99, and is part of every wait |
| Network | About 2 ms a round trip, through tunnels that run on each machine's own cores. TLS on every connection |
| Layout | Five zones, five replicas of each shard, default settings and the default number of shards |
| Build | Release, commit `5062d02` |

```sh
quorate cluster found fleet.toml --out net
quorate cluster start --dir net/machines/HOST       # on each server
quorate bench workloads/peak.toml --cluster net/cluster.toml --scale F --duration S \
    --part I/N --start-at T --json > rI             # on each generator
quorate bench --merge r*
```

*Mild* traffic is `peak.toml` with `zipf = 0.5`, so that the busiest committee takes 0.8% of the load and not 11%. *Writes* is the worst p99 of
opens, votes and outcomes. A quarter of the reads go to a random node, which forwards them. *CPU* is the mean share of the median and of the busiest machine.
About half of it is spent outside the nodes' processes, mostly on the tunnels and the virtual disk. Waits are in milliseconds.

Each row is one run. The machines share their hosts with other work, and the same build's tail has differed by 80% between two sets of them.

### Rate against size

Mild traffic, with one node and one shard for each machine. Each run lasted 25 s, of which the last 15 are measured. Every run finished the rate that it was offered.

| Machines | Decisions/s | Vote p50 | Writes p99 | Reads p99 | Rotations p99 | CPU |
|---:|---:|---:|---:|---:|---:|---|
| 20 | 45,000 | 10 | 22 | 24 | 27 | 40%, 55% |
| 20 | 65,000 | 11 | 26 | 27 | 33 | 48%, 59% |
| 20 | 85,000 | 13 | 32 | 34 | 41 | 55%, 66% |
| 150 | 500,000 | 14 | 36 | 39 | 49 | 53%, 66% |
| 200 | 700,000 | 15 | 43 | 44 | 52 | 55%, 69% |

The last row's waits and checks are those of 45 generators out of 49, which finished 642,000 a second. The other four reports were not collected.

Ten times the machines carried 8.2 times the highest rate tried on 20. No run was pushed until it passed 50 ms, and the 20 had more room left than the 200.
So the ratio between their limits is not known, and is probably lower.

### 300 nodes

`peak.toml` for 60 s, on 100 machines with three nodes each, in 60 shards. Each seed had machines of its own, and four generators with `--threads 2`.

| Seed | Vote p50 | Writes p99 | Reads p99 | Rotations p99 | Worst second's p99 | CPU |
|---:|---:|---:|---:|---:|---:|---|
| 2 | 10 | 31 | 28 | 34 | 60 | 43%, 55% |
| 3 | 9 | 59 | 50 | 39 | 151 | 43%, 58% |
| 4 | 10 | 30 | 28 | 38 | 80 | |

The goal here is a p99 of 25 ms, with no second over 100. It is not met. With seed 2, the worst second came when the hottest committee had 31 members.

### 3,000 nodes

500 machines ran six nodes each, in 600 shards, with 16 generators. Every shard had elected a leader 2 s after the first node started. At the peak
a machine's largest node held 54 MiB at the median, and 92 at most.

| Workload | Seconds | Decisions/s | Vote p50 | Writes p99 | Reads p99 | Rotations p99 | Opens refused | CPU |
|---|---:|---:|---:|---:|---:|---:|---:|---|
| `peak.toml` | 130 | 49,985 | 13 | 49.7 | 48 | 60 | 0 | 43%, 61% |
| `storm.toml`, during its storm | 25 | 49,951 | | 881 | 541 | 1,376 | 112 | |

**The peak** meets its goal of 50 ms for writes and reads, with no margin, and of 250 ms for rotations. Its first seconds were no slower than the rest.
The worst second had a p99 of 1.9 s for opens. The hottest committee then had 31 members, and its leader's machine was nearly 90% busy.

**The storm** misses its goal of 100 ms for writes and 500 ms for rotations. Exactly 1,000 proposals executed. Every node witnesses every rotation, so six nodes
on two cores took 3,000 a second, and the median machine was up to 95% busy. The p99 was 20 ms before the storm, and 25 ms again 4 s after its first vote.

#### Faults

One run of `peak.toml`, for 63 s. Without faults, the p99 of a second was 26 to 29 ms.

| At | Event | Longest wait | Worst second's p99 | Last second with a p99 over 100 ms |
|---:|---|---:|---:|---|
| 8 s | 25 machines lose power | 647 | 40 | None |
| 15 s | They start again | 831 | 389 | 3 s after |
| 24 s | A zone of 100 machines is cut off from the rest and from the clients | 1,491 | 250 | 10 s after |
| 35 s | It is healed | 1,417 | 242 | 5 s after |
| 52 s | 1,499 nodes, drawn at random, are frozen for 8 s | 20,709 | 16,908 | |

Until the freeze no request waited 2 s, and no second finished fewer than 48,000 decisions once the load was under way. Waits were not always normal 3 s after an event, which is the goal.
The freeze stops about half of the shards. The run had 23,442 opens refused, and 61,838 decisions expired. `quorate check` found no violation in the 88 million
records of the 16 histories together.

**A bare majority.** The same nodes were frozen again under the same load. The live epoch of each of the 4,000 committees was then read from a random survivor, over HTTP.
Every read succeeded at its first try, and none was older than the epoch read 5 to 19 s before the freeze. Half had come after 5.7 s, and all after 8.0 s. The goal is 5 s.
