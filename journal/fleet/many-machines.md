# 3,000 nodes on many machines

> The peak takes 59 to 73 cores and no fault loses anything, but the goals for waits are missed.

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

`measure/fleet.py` has one command for each step, which every machine runs. Machines share only a starting time, so the loss of any server stops no measurement. The histories go to the first generator.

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

A second rehearsal showed that the freeze had never passed one: 2,000 readers in one Python process starved on the busy machine, and showed 0 and 15 of 4,000 epochs. With 200 readers each, all were shown after 3.1 s among 150 nodes.
A storm also cannot be played twice on the same committees, since it leaves their threshold at 3. So each further storm seats its own.

## The run

Commit `a7c05ded`, a plain release build with default settings, ran on the cluster above. That took 20 minutes and 282 core-hours. The processors were AMD EPYC with AVX-512 IFMA, and a round trip took about 2 ms.
Each server's data lay in ext4 on a loop device. The fleet was healthy 14 s after the machines began to unpack the kit.

The runs are in their order. *Writes* is the worst of opens, votes and outcomes, and waits are in milliseconds. A run is *void* if the generators were late, and its waits then include their lag.

| Run | Seconds | Decisions/s | Nodes' cores | Writes' median | Their p99 | In their worst second | Reads' p99 | Rotations' median; p99 | Opens refused | Elections | Generators' lag, p99 | Records, millions |
|---|---:|---:|---:|---:|---:|---:|---:|---|---:|---:|---|---:|
| Peak | 60 | 50,006 | 59.2 | 28 | 92 | 140 | 96 | 106; 164 | 0 | 0 | 5 | 88 |
| Storm | 30 | 49,978 | 77.0 | 29 | 140 | 635 | 121 | 553; 885 | 7 | 6 | 4 | 21 |
| Faults | 75 | 49,979 | | 34 | 167 | 664 | 354 | 121; 492 | 0 | 30 | 13, void | 112 |
| Freeze | 30 | 44,577 | | 55 | 11,207 | 12,386 | 10,748 | 135; 8,061 | 27,598 | 61 | 28, void | 43 |
| Cut | 16 | | | 44 | 21,627 | 22,544 | 20,840 | 114; 171 | 0 | 70 | 19,923, void | 24 |
| Peak | 60 | 49,979 | 60.5 | 29 | 111 | 180 | 118 | 111; 196 | 0 | 2 | 8 | 88 |
| Storm | 30 | 49,965 | 102.9 | 34 | 381 | 987 | 303 | 803; 1,442 | 176 | 36 | 4 | 22 |
| Peak | 60 | 49,984 | 73.1 | 30 | 97 | 244 | 110 | 118; 202 | 0 | 3 | 5 | 88 |
| Storm | 30 | 49,998 | 80.6 | 32 | 163 | 569 | 146 | 481; 852 | 25 | 6 | 6 | 21 |
| Peak without rotations | 40 | 49,937 | 61.5 | 30 | 146 | 350 | 145 | | 0 | 5 | 13, void | 58 |

The ten histories of each run were checked together. None had a violation, and no request was left unanswered. The peaks were shorter than the file's 130 s, and had one seed.

| Question | Answer |
|---|---|
| 1. The peak | The cores are met, and nothing is refused. **The p99 is missed twofold** |
| 2. The storm | **Missed,** six to ten times for writes and three to six times for rotations. Exactly 1,000 proposals executed each time |
| 3. Power loss and a cut zone | The power loss is met, at 750 ms. In the cut no write waited over 983 ms, but **a read waited 1,475** |
| 4. The freeze | All 4,000 epochs were shown, and none was stale. **43 took over 5 s,** and the last 5.2 |
| 5. The power cut | Nothing acknowledged was lost |

### The cores

I had expected 45, and 0.3.0 took 234 on other machines, with 600 shards in place of 50. In the first peak the loops took 33.2, the witnesses' disk threads 11.0, the logs' 6.7 and the clients' I/O 6.4.
The whole servers were 17 to 19% busy, or about 140 cores, so the tunnels and the virtual disk took more than the nodes.

The cost rose from run to run. The background threads went from 1.2 cores to 5.3 as the scrubber had more to read. The witnesses' disk threads went from 11 to 18 once the fleet held 20,000 committees in place of 8,000.
I guess that those are larger checkpoints of the ledgers, and have not traced it.

### The peak's tail

**The machines did not get their cores.** By `/proc/stat`, their hosts took away 8 to 11% of all eight cores, which is a third of the time that they wanted to run. The median server lost 5 or 6%, and the worst 38 to 48%.
A write of the log took about 4 ms on average, and one in 45 to 75 took over 20 ms. These are the second peak's 51 leaders, in fifths:

| Time stolen from the leader's machine | Mean write of its log, ms | Mean commit, ms |
|---:|---:|---:|
| 1% | 3.1 | 13.0 |
| 3% | 3.8 | 11.8 |
| 6% | 4.4 | 13.0 |
| 10% | 5.0 | 16.9 |
| 24% | 9.3 | 19.3 |

That explains a part, and I cannot say how much. A generator that lost only 1% still saw a p99 of 86 ms, and the fleet's mean theft in a second says nothing of that second's p99 (a correlation of 0.04 over 180 seconds).

**A wrong guess was that rotations make the tail,** since each has 30 witnesses sync beside every log. Without them the waves fell from 5.8 a second to 2.4, which are the marks of expiries, and the p99 was no shorter. That run was void, so it is weak evidence.

**0.2.0 had half of these waits,** with a median of 13 ms and a p99 of 50, on 500 machines with six nodes each. The builds did not run on the same machines, so this run does not show whether the hosts, the 30 nodes on a disk or the cheaper beat is to blame.
The beat costs something for sure: on one quiet machine it took the p99 of 60 nodes from 25 ms to 34. Here an entry waited 5 ms for its beat, 15 for its commit, and a rotation 90 more at the gate.
Next time, put an older build and a fleet of three nodes a machine on the same cluster.

### How much of that is the light nodes' pace

Probably under 10 ms of the 92 to 111. With 30 nodes on eight cores, a node's pace is 8 ms anyway. After the second peak, 40 leaders sealed every 16 ms and ten every 8.
Only 0.015% of the batches were queued for over 20 ms. A request can meet the pace three times: at its front's turn, at the seal if that turn was late, and at a second round if a follower is slow.
So the longer pace adds at most 24 ms, and the p99 would be over 65 without it.

The simulator gave one shard of a fleet of 45 an open every millisecond. In the right-hand columns, its writes took as long as the logs' did in the second peak: 23% over 5 ms, 8% over 10 and 2% over 20.
It has no fronts, and its CPU is free. There were three seeds, and waits are in milliseconds.

| Longest pace | Median and p99 with writes of up to 1 ms | Medians with the measured writes | Their p99 |
|---|---|---|---|
| No longer than a busy node's | 3; 4 | 17; 16; 17 | 66; 48; 51 |
| 8 ms | 6; 10 | 17; 17; 16 | 51; 55; 54 |
| 16 ms | 10; 18 | 20; 19; 19 | 48; 50; 52 |
| 16 ms, and a second round need not wait for the seal | 10; 18 | 19; 19; 20 | 53; 57; 58 |

With quick writes, only one seed of the three began to beat at the longer paces, and that one is shown. So the pace costs up to 14 ms on a quick disk, which fits the 9 that real nodes showed.
But **those disks alone take the whole 50 ms,** and on them the pace adds 3 ms to the median and nothing that shows to the p99. I had expected an earlier second round to help, and it did not. The pace stays.

### The storm

The servers were 48 to 62% busy in its two full seconds, and another 13% was stolen. That is about 260 to 370 cores above the load alone, tunnels included. The p99 of a second follows the servers' CPU, with a correlation of 0.92 to 0.97.
The collector hands all 30 nodes of a machine the same records at the same instant, so I think that each turn fills the eight cores for a while, and the two or three replicas queue behind 27 witnesses. No profile was taken.
The logs agree: in the worst storm and the founding before it, 18 nodes found themselves starved and 21 handed a shard over for lack of CPU. That storm had 36 elections and the others 6, so handovers to machines that fare alike may make it worse.
Three things are untried: a lower priority for a node that holds no replica, no handover for load during a storm, and a cheaper record than 80 µs.

A [later look at the histograms](early-majorities.md) showed that most of the wait was at the gate, and not for a core.

The opens that were refused waited 11 s, and ended as `too_late`. By their code they are those [whose signer was removed while a copy was in doubt](bugs/needless-doubt.md). No request of another kind waited 1.9 s.

### The faults

The five servers were cut off at second 19, lost power at 21, and started at 30. The zone was cut off from 50 to 62. A cut took up to 2 s to reach all the machines.
Votes had a p99 of 175 ms in the second of the first cut, and 422 in that of the zone's. The run was noisy without faults too, with 279 ms at second 46.

Reads stayed slow for as long as either fault lasted, with a p99 of about 340 and 690 ms. The bench sends a quarter of its reads to a random node, which may be dead, or may forward by way of a dead relay.
A forwarded request is sent again after 700 ms, so two dead hops would explain the longest read. I did not trace one. Reads that go to their leader were not counted apart.

In the freeze, half of the epochs were shown after 0.8 s, by shards that had kept a majority. The others need an answer from every one of the 1,501 survivors: three quarters of all had come after 4.8 s. 0.2.0 took 8.0 s.
The refused opens and the waits of 12 s fit the shards that stood still for the 10 s.

All servers lost power between seconds 12.6 and 14.3, and started at 23. Most shards had a leader 2 s after that, but **the waiting requests were answered only after about 12 s.** I have not traced those 10 s.
103,007 decisions ended as `interrupted`, as promised for those whose time runs out across a restart of their shard. 79,020 items were read back.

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
