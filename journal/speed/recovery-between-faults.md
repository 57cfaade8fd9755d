# Recovering in the gap between two faults

> Level 8 was not worse than 0.9.0 under faults or in a storm: three runs a side had misled us. But both lost up to several percent of their decisions when faults came a second apart, because a leader paced a follower that its quorum waited for, and clients slept on after an outage. With both mended, the run approves 99.95%.

## The problem

[An earlier comparison](what-the-fixes-of-level-8-cost.md) had level 8 approve 98.82%, 98.67% and 99.89% of its decisions under faults, where 0.9.0 approved at least 99.94%. Four of its six runs were void. The goal is over 99%.

We guessed that a rollback now ends in a salvage. **That was wrong.** Our first run of 0.9.0, on a busy machine, approved 97.22%, and its timeline had the same shape as level 8's bad runs.

One fault seed gives several schedules, since a fault may be aimed at a rotation that is about to execute, and the draws differ if there is none. In the hard schedule, these come in a row:

| Seconds | Fault |
|---|---|
| 22 to 25 | A leader is wiped, and cut off with two nodes that lag. Nothing can serve |
| 27 to 30 | The same, with a leader that is rolled back |
| 31 to 33.5 | Two other nodes are cut off, so the rolled-back node is needed for every quorum |
| 33.5 | Two nodes are killed. If the rolled-back one has still not recovered, most have restarted, and a new generation begins |

A decision lives for 10 s, so those that open from second 21 on must finish in two gaps of about a second. In one run's logs, 7 of the 15 shards whose leader was cut off at second 31 elected no other for two seconds. Their third node had not caught up in the gap.
The earlier runs kept no logs, so we cannot say which schedules they drew.

## The causes

1. **A leader paced what its quorum waited for.** It sends a lagging follower 16 MiB a second at first, and as little as 8 when its writes slow down, [so that clients do not notice](../storage/reading-off-the-loop.md#yielding). It did so even when nothing could be committed without that follower.
2. **A client's jobs slept on after the outage.** Each pauses for a quarter of the outage so far, which is up to 1.5 s with the jitter. That rule suits one request. With thousands, the first answer already shows that the shard is back.
3. **The generator had one lane,** which was over 100 ms late when an outage's answers came at once. That made runs void, and the late votes missed the gaps too.
4. **The generator blamed itself for the cluster's waits.** An open that is refused as `interrupted` is signed anew, and its wait runs from the first one's time. So did its lag, which reached 13 s. This changed no share, but made a run void once such opens were a hundredth of all requests.

## The options

| When catching up is paced | Verdict |
|---|---|
| Always | As before |
| **Unless no quorum keeps up** | Chosen. The shard then serves nobody, so the pace protects none of its clients. Its reads of the disk are not paced either. Other shards on the same nodes can feel the burst, which we did not measure |
| Unless only a bare majority keeps up | No better in seven runs on a busy machine. With three replicas it would drop the pace for every restart |
| Never | No better. A bolder pace once took the p99 at the peak to 81 ms when a node returned |

What is sent unpaced is not charged afterwards, or the debt would hold up the next follower for seconds. In the client, an answer from a shard's leader ends the pauses of the jobs that had met an outage of that shard. The shard's window still bounds how fast they go, and a job that was turned away as busy keeps its pause.
The switches are in `9469d5ac`.

## Measured

The machine had 32 AMD EPYC cores and ran nothing else, but it shared its host. No run had a violation. This is the command of the goal, which plays for 130 s:

```sh
quorate bench workloads/peak.toml --nodes 5 --scale 0.1 --faults all
```

The builds took turns. Each turn ran two clusters at once, one with each number of lanes, and then `quorate demo`, which passed all six times. A star marks a void run. The host was busy in the first turn of 0.9.0.

| Build | Lanes | Share approved, % | Votes' p99, s |
|---|---|---|---|
| 0.9.0 | 1, its default | 99.57\*; 99.40\*; 99.95 | 5.2; 5.4; 4.2 |
| 0.9.0 | 4 | 98.47; 99.74; 99.84 | 7.8; 4.2; 4.2 |
| Mended | 1 | 99.03; 99.96; 99.96 | 4.2; 3.7; 3.8 |
| **Mended** | **4, its default** | **99.95; 99.96; 99.96** | 3.2; 3.7; 4.1 |

A harder test ran five clusters at once with `--duration 50`, eight times. They used two thirds of the cores, and shared one disk. Every run with one lane was void, and none with four.

| Build | Lanes | Share approved, %, from the worst |
|---|---|---|
| 0.9.0 | 1 | 86.39; 96.08; 97.77; 98.11; 98.52; 98.57; 98.75; 99.89 |
| Level 8, before | 1 | 97.32; 97.44; 98.46; 98.52; 98.57; 98.61; 98.96; 99.87 |
| Both changes | 1 | 96.74; 98.01; 99.07; 99.82; 99.83; 99.92; 99.94; 99.94 |
| Both changes | 4 | 99.81; 99.93; 99.93; 99.94; 99.95; 99.95; 99.95; 99.95 |
| And never paced | 4 | 99.89; 99.93; 99.93; 99.94; 99.94; 99.94; 99.95; 99.95 |

So the service's changes and the generator's lanes each account for part of the gain. The schedules differ from run to run, and the unmended builds drew the hard one more often here: 14 of their 16 runs, against 5 of the 16 with both changes. Of those five, the two with four lanes approved 99.93 and 99.94%, and the three with one lane 96.74 to 99.82%.
On a machine that other builds kept busy, seven runs with both changes and one lane still went as low as 96.95%.

**We have no figure for each of the two changes by itself.** Our one try, with scripted faults, ran at a load of over 100 and showed nothing.

## The storm of rival proposals

The earlier comparison had 6,666, 6,666 and 7,157 of 7,500 proposals execute, against 7,214 to 7,435 in 0.9.0. Six more runs of each, in turn on the quiet machine, show no difference against level 8:

| Build | Executed | Rotations' p99, s |
|---|---|---|
| 0.9.0 | 7,193; 7,468; 7,500; 7,500; **6,606**; 7,500 | 6.8; 6.4; 4.9; 4.7; 4.7; 5.1 |
| Level 8 | 7,500; 7,465; 7,455; 7,377; 7,500; 7,500 | 5.3; 6.2; 6.8; 6.0; 4.7; 5.5 |

We logged each front's queue in level 8's runs. The loops are full, so commits are slow, and each node reckons a backlog of 9 to 16 ms. At that delay [the meter](../serving/load-control.md) lets each front pass from 2,000 to 11,000 votes a second. The queues lasted until second 30 to 34, and the storm's proposals expire from second 30 on. So the count sits on a cliff, and a small difference moves it by hundreds.

**We did not find why it was exactly 6,666 twice.** Our first guess was that one lane of nine had lost all its 834 committees, but the generator has eleven. The meter is for each front, so a node whose busy connections fall on one front gets half the rate. The workload's seed fixes which committees each connection carries, so two runs could lose the same whole set. That is a guess: no run of ours lost over 123 while we logged.

Two things are left for the work on storms, and both builds have them. The meter should be the node's, and not each front's. And in five of these twelve runs, the bystanders' worst second had a p99 of 1.8 to 3.9 s, against about 0.2 s in the others.

The second was probably [the client's window](signatures-off-the-loop.md#the-client-held-up-its-own-decisions).
