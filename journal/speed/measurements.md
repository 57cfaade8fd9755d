# Every run behind the figures

> Every run behind the published figures.

[Performance](../../docs/performance.md) gives the present figures. These are the runs as they were written down, with earlier builds, spoilt runs and guesses.

## One machine

Five nodes and the generator share 32 virtual AMD Zen 3 cores, with AVX2 and no IFMA, and one disk. Both builds are the default
one, with default settings. Today's generator plays against both, in turn, on a fresh cluster with a fresh seed for each pair.
Today's commit is `a411888`. No run had a violation, and no steady run left a request unanswered.

```sh
python3 measure/compare.py OLD NEW --loads peak --rounds 3
```

The load is 50,000 decisions a second, which every run carried. *Writes* is the worst p99 of opens, votes and outcomes. *Memory* is the
most that a node held, beside and in the verifier's tables; `f81403a` does not tell them apart.

| Seed | Seconds | Build | Per server core | Gain | Vote p50 | Writes p99 | Reads p99 | Rotations p99 | Disk bytes a decision | Memory, MiB |
|---|---:|---|---:|---:|---:|---:|---:|---:|---:|---|
| 5100 | 60 | `f81403a` | 3,604 | | 25.0 | 401 | 348 | 181 | 7,538 | 949 |
| | | Today | 5,241 | 1.45 | 14.8 | 28 | 29 | 33 | 6,204 | 306 + 186 |
| 5101 | 130 | `f81403a` | 3,617 | | 25.2 | 512 | 350 | 189 | 7,536 | 1,045 |
| | | Today | 5,379 | 1.49 | 14.0 | 28 | 28 | 30 | 6,097 | 329 + 212 |
| 5102 | 60 | `f81403a` | 3,580 | | 24.7 | 114 | 117 | 138 | 7,824 | 874 |
| | | Today | 5,225 | 1.46 | 13.8 | 25 | 26 | 25 | 6,465 | 302 + 170 |

Two earlier pairs of 30 s, at `5a213d5` on a busier host, gave 1.39 and 1.42. In a profile at `c7ef024`, signatures were 40% of a node's
CPU, the kernel 21% (over half of it waking threads), the shards 9% and the allocator 5%.

## Beside PostgreSQL

Three copies each, on the same machine, three runs in turn. PostgreSQL 18.6 commits batches of 128 commands to two of three, at
saturation for 10 s. It checks no signatures and uses no TLS, and its decision is 12 commands. Quorate runs the peak at half rate for 24 s
(`--loads peak,seconds=24,scale=0.5,replicas=3`); its share for signatures is from `perf`.

| | Run 1 | Run 2 | Run 3 |
|---|---:|---:|---:|
| PostgreSQL, µs of CPU a decision | 379 | 369 | 388 |
| Quorate | 183 | 154 | 169 |
| Quorate, apart from signatures | 92 | 78 | 84 |
| PostgreSQL, decisions a second | 25,288 | 25,481 | 24,106 |
| Quorate | 24,939 | 25,003 | 24,985 |
| PostgreSQL, p99 of a command | 21 | 21 | 22 |
| Quorate, writes p99 | 25 | 22 | 23 |

## Other workloads

The same machine and commits, at each file's own rate, which every run carried. Each cell is `f81403a`, then today. They are single runs
of at most 22 s (`--loads junk,seconds=14`), and the host's noise moves CPU by a quarter. Bold is worse today. `pairs`, `assemblies` and `readers`
are unlike the peak, and were written after the data path was first tuned. `f81403a` has no time locks, so `locks.toml` is left out.

| Workload | µs a decision | Vote p50 | Writes p99 | Reads p99 |
|---|---|---|---|---|
| `storm` | 157, 133 | 13.8, 9.4 | 47, **79** | 52, **82** |
| `hot` | 355, 272 | 16.6, 11.6 | 72, 26 | 75, 25 |
| `junk` | 939, 677 | 13.8, **56.6** | 27, **344** | 29, **348** |
| `quiet` | 475, 412 | 11.2, 5.1 | 14, 8 | 20, 10 |
| `pairs` | 113, 69 | 14.0, 9.7 | 29, 18 | 33, 19 |
| `assemblies` | 7,192, 6,297 | 15.5, **18.7** | 27, **40** | 32, **42** |
| `readers` | 863, 680 | 13.4, 7.0 | 20, 13 | 24, 15 |
| `payloads` | 1,317, **1,712** | 10.8, 8.3 | 15, **22** | 20, **22** |
| `bursts` | 402, 333 | 19.5, 18.6 | 34, **63** | 16, 14 |
| `long-lived` | 1,072, 685 | 13.1, 7.9 | 25, 20 | 29, 22 |
| `pileup` | 4,824, 2,707 | 10.9, 4.1 | 15, 8 | 20, 9 |
| `smoke` | 7,563, 5,062 | 8.8, 4.7 | 15, 9 | 18, 10 |
| `everything` | 17,304, 11,285 | 8.4, 4.5 | 15, 9 | 17, 11 |

The host was busier during today's runs from `pairs` to `bursts`, and during the last four and HTTP for `f81403a`.
The five with a worse figure also ran at an earlier commit, in turn with `f81403a`, and at a later one, alone. Each cell is µs a decision, vote p50 and writes p99.

| Workload | `f81403a` | `5a213d5`, in turn with it | `bdea4fa`, on the seed of the table above |
|---|---|---|---|
| `storm`, on a busy host in all three | 192, 15.9, 3,342 | 152, 11.1, 1,524 | 146, 10.7, 268 |
| `junk` | 922, 15.8, 106 | 630, 8.6, 19 | 724, 12.7, 28; another seed 592, 10.0, 22 |
| `assemblies` | 7,170, 14.8, 31 | 6,185, 11.5, 32 | 6,171, 17.5, 38 |
| `payloads` | 1,568, 10.4, 16 | 981, 4.7, 9 | 1,022, 4.9, 9 |
| `bursts` | 422, 19.5, 35 | 271, 10.1, 29 | 290, 12.4, 34 |

So `assemblies` now waits longer than at `f81403a`, and the tails of `storm` and `junk` are not reliably shorter. On `junk` each node's loop
is 66 to 83% busy and still serves its clients itself.

### The highest rate

The nodes are confined to five cores in all, and the rate of decisions rises by a seventh each second (`--loads junk,ramp=4000,cores=5,seconds=18`).
The figure is the most that finished in a second before the p99 passed 250 ms, with opens that are answered "busy" dropped. Runs of one
build differ by up to twice. Each cell is `f81403a`, then the commit named.

| Workload | `5a213d5` | `3e290c7` | `a411888` | `a411888`, again |
|---|---|---|---|---|
| `hot` | | 14,057, 16,833 | | |
| `junk` | 6,834, 10,038 | 4,241, 8,621 | | |
| `quiet` | | 28,479, **25,591** | 16,191, 20,930 | 15,789, 25,210 |
| `pairs` | | 42,715, 84,380 | | |
| `assemblies` | 715, 1,058 | 920, **821** | 381, 512 | 542, 610 |
| `readers` | | 10,287, 15,731 | | |
| `long-lived` | | 10,145, 13,258 | | |
| `payloads` | | 6,572, 9,978 | | |
| `peak` | | 9,331, **7,502** | 18,727, **11,904** | 12,578, **9,517** |

On the peak's ramp a fresh cluster turns opens away from its first seconds, and then follows the rising rate too slowly.

### HTTP

Closed loops of 3 s over HTTP/1.1, with connections spread over the nodes regardless of leader (`--loads http`). Writes are an open and three votes in turn.
Each cell is `f81403a`, then today.

| Requests | Connections | A second | µs each | p50 | p99 |
|---|---:|---|---|---|---|
| Writes | 1 | 272, 923 | 4,100, 1,609 | 3.0, 1.1 | 6.3, 1.5 |
| Writes | 16 | 1,296, 2,709 | 1,445, 467 | 12.0, 5.1 | 17.4, 9.7 |
| Writes | 256 | 16,571, 40,349 | 246, 75 | 15.5, 6.6 | 19.9, 12.3 |
| Writes | 1,024 | 54,433, 93,940 | 151, 120 | 18.5, 9.2 | 27.7, 23.6 |
| Writes in batches of 100 | 64 | 199,047, 307,108 | 45, 21 | 30.1, 19.3 | 51.4, 34.6 |
| Reads | 1 | 798, 1,912 | 2,093, 721 | 1.2, 0.5 | 2.3, 0.8 |
| Reads | 256 | 19,637, 59,925 | 154, 54 | 14.5, 4.1 | 16.2, 7.9 |

An earlier pair on a quiet host, at `5a213d5`, gave 1.3 to 3.0 times the rate. There, 1,024 connections cost **136** µs a write against 110.

## When a machine fails

Five 8-core virtual machines run one node each, and two more play `workloads/peak.toml` at the full 50,000 decisions a second
(`quorate bench --part I/2 --threads 4`). The faults come one after another in a run of 12 minutes. Each hits a node that leads shards.
A figure is the worst p99 of any one second, in milliseconds, and no run had a violation or left a request unanswered.

The machines share their hosts with strangers, and that sets a floor. Runs A (`c2fa796`) and B (`da64b84`) had crowded hosts, an idle round trip of
2 to 3.5 ms, and seconds of up to 91 before any fault. *Quiet* is one run of each fault on earlier builds, on hosts where the same load took half the CPU.
Those builds acknowledged an entry without waiting for it to be stable.

| Event | Target | Quiet | A | B | 0.1.0 |
|---|---|---|---|---|---|
| No fault, median wait | | 7 | 23 | 17 | 15 |
| A node is killed (three or four times) | 100 | 28 to 114 | 104 to 289 | 74 to 173 | 128 |
| It is paused | 350 | 479 | 367 | 440 | 1,480 |
| It is cut off | 350 | 223 | 242 | 272 | |
| It is cut off and loses power | 350 | 430 | 506 | 281 | |
| The longest waiting read in those three | 350 | | 359 | 387 | |
| It returns after 15 s | 40 | 142 | 82 | 121 | 1,700 |
| Each node is restarted in turn | 40 | 45 | 94 | 696 | |
| A node is wiped, and refills 9.3, 11.2 and 11.5 GB | 40 | 39 | 147 | 73 | 42,000, with less history |
| The median second of that refill | | | 41 | 24 | |
| One disk takes 300 ms or more a sync, from 3 s on | 40 | 38 | 68 | 51 | |
| All disks are capped at 125 MiB/s and 3,000 operations a second | 50 | 51, with a node down | 137 | 165 | |
| The median second under that cap | | 37 | 38 | 26 | |

So the targets of 40 and 50 ms are not met, and those of 100 and 350 only some of the time. The 696 was not seen by the servers or by the
waiting reads, so it was probably a generator's stall; the next worst second of those restarts was 358, and then 90. A fourth run on crowded hosts had 251 to 293 for
three pauses and a cut. Waiting reads are timed by `cargo run --release --example waiters`, with a client that has no other traffic.

**A wiped node** voted 1.9 s after it started with 0.7 GB of history, and 3.3 s after with 11.5 GB (B). In A it took 1.6 s with 11.2 GB. It was ready after 85 and 109 s.
In A a few waiting reads were lost during the refill, and took 30 s. B has the fix, and its longest took 46 ms.

**Two nodes are killed and restarted together, with a third dead for 15 s.** Every shard had a leader again after 1.1 s (B), and the worst second of votes was 2 s in both runs.
The backlog of opens took longer. In A it was paced for 17 s, and up to 57,000 came too late. In B opens waited 9 s and 15 came too late, after a second failover away from a node that had taken 11 shards.

**A return after five minutes** has no clean figure. The machines' 24 GB hold seven minutes of the peak, so these runs had a retention of 310 and 260 s, and
in both the disks filled. In B only the returning node's did, 41 s into its catch-up, and it never became ready. Until then the worst second was 260 and the median 48, against 41 in the two minutes before.

**Elections.** A fault moves the node's four shards away, and its return moves them back. There was none in the seconds before the first fault, or in the runs at a distance below.
The logs that the full disks left, of three nodes in A and four in B, have 128 and 160 elections, the founding included. In B, 42 of them followed the double restart, and four came with no new fault during the
five minutes' absence.

### At a distance

With 60 ms between nodes and 30 ms to clients, at the full peak, for 22 s, of which the last 12 are measured (`5062d02`). *Writes* is the worst of opens, votes and outcomes.

| Run | Median | Writes p99 | Above the median | Elections |
|---|---|---|---|---|
| 1 | 106 | 144 | 38 | 0 |
| 2 | 106 | 172 | 66 | 0 |
| 3, with CUBIC on the clients too | 108 | 140 | 32 | 0 |
| 0.1.0 | 112 | 3,523 | | |

The target is 30 above the median.

### Overload

Generators for three times what five 8-core machines carry were not to be had, so these are five 2-core machines (`5062d02`). They are offered 125,000 decisions a second
for 23 s, which is about 2.4 times what they carry. Rates and rotations are from 10 s after the overload begins. *Best* is the run's best ten seconds.

| Clients | Decisions/s | Of the best | Rotations: median second, and worst | Worst rotation in the first 10 s | Worst second of votes |
|---|---|---|---|---|---|
| Drop an open that is told `busy` | 47,900 | 92% | 151, 346 | 403 | 1,073 |
| The same | 50,000 | 95% | 118, 348 | 336 | 1,720 |
| Retry it | 48,700 | 97% | 139, 243 | 676 | 3,244 |
| The same | 49,000 | 83% | 109, 230 | 500 | 2,720 |

The rate holds, but rotations pass their target of 250. With retries about 108,000 decisions expired in each run, and the generators ran up to 1.1 s late.

Five 8-core machines (`9b04862`, one run) were offered 480,000 a second and finished 153,000, of a best of 155,000. Their clients dropped busy opens.
Rotations took up to 483 once it had settled, with the generators 440 late. With retries the generators collapsed, so there is no figure.

## Signers and executors

With `--signers`, members vote only on what their inbox has delivered, and an executor collects every certificate.
`notify` runs from an open's due time until a signer holds it, and `deliver` from the deciding vote's until the
executor holds the certificate. Pairs are p50 / p99, in milliseconds. The machines are virtual AMD EPYCs with IFMA on shared
hosts, and the commit is `51b9c44` unless another is named. No run had a violation.

### The peak, with 200 streams

```sh
quorate bench workloads/peak.toml --cluster cluster.toml --signers 200 --threads 2 --duration 40 --part 0/3 --start-at T --json
```

Five 8-core servers, 1.5 to 3.5 ms apart, and three 8-core generators. Each generator has a third of the shards, and 67 streams that follow those.
The servers deliver 775,000 notices and 50,000 certificates a second.

| Run | Vote | `notify` | `deliver` | Server cores | Missed |
|---|---|---|---|---|---|
| No streams, 25 s | 11 / 20 | | | 8.8 | |
| 200 streams, 40 s | 16 / 52 | 22 / 54 | 20 / 65 | 14.9 | 0 |
| The same, just after the disks had been filled and emptied | 16 / 55 | 22 / 82 | 20 / 71 | 14.6 | 12 notices |
| 66 s, changing between four ways to pace the streams | 15 / 34 | 20 / 46 | 18 / 52 | 14.7 | 0 |
| An earlier build on quicker hosts, no streams | 7 / 13 | | | 7.6 | |
| That build with 200 streams, 30 s | 8 / 21 | 14 / 35 | 9 / 28 | 12.7 | 0 |
| That build again, 28 s | 9 / 21 | 16 / 35 | 12 / 34 | 13.9 | 0 |

The streams cost 1.7 to 1.8 times the CPU. No run reached the aim, which is a p99 of 30 for `notify` and `deliver` and 25 for votes.
A notice comes about 5 ms after the answer to its open, so most of its wait is the commit. In the two 40 s runs the generators' own lag had a p99 of 17.

### A tenth of the peak, with 10,000 streams

```sh
quorate bench workloads/peak.toml --cluster net/cluster.toml --scale 0.1 --duration 20 --signers 10000 --json
```

Five nodes and the generator share one 8-core machine, and each row is another machine. The streams carry 87,000 notices a second.
The cost is the extra server CPU for each notice, and includes the executor's certificates.

| Commit | Cores without | With | µs a notice | `notify` | Release 0.1.0, µs an event |
|---|---|---|---|---|---|
| `51b9c44` | 1.24 | 3.50 | 26 | 20 / 34 | 42 |
| `51b9c44` | 2.44 | 3.91 | 17 | 34 / 65 | 14 |
| `3f2f6b1` | 1.80 | 4.34 | 29 | 39 / 68 | |
| `3f2f6b1` | 2.35 | 4.29 | 22 | 32 / 55 | |

The last column is for 10,000 signers who long-poll that release, and get 39,000 events a second with no payload. It needs two events and a read where a stream needs one notice.
The last three machines were short of CPU, which makes nodes batch more and so probably understates the costs. The aim was 11 µs. But nearly every notice needs a write of
its own, and a bare write to one of 10,000 loopback sockets costs 13 µs there. An earlier build on five separate machines took about 13 µs a notice.

A stream for every signer on a hundred machines has not been measured.

### The executor and the export

| Job | On | Result |
|---|---|---|
| `quorate executor --long-lived`, off for 300 s of the peak | Five servers; it has an 8-core machine | About 130,000 approvals a second after its first 8 s. It had passed the backlog after 151 s |
| The same, off for 30 s, on an earlier build | The same | About 125,000 a second. Votes had a p99 of 21, and of 58 in the worst second |
| `quorate audit export` of 330,000 certificates of 12 votes (2 GB) | The same | 38,000, 44,000 and 41,000 a second. An earlier build: 40,000 and 51,000 |

In the first run the p99 of votes was 21 in the median second before the executor began, and 31 in its first 117 s, of which 41 were over 40. That run is
flawed. The 24 GB disks then filled, and opens were refused. And waits twice rose to seconds before the executor began, each time mostly for one of the two generators.

One shard's feed is the limit for a very busy committee: on one crowded machine, its reader kept up with 12,000 outcomes a second, and not with 19,500.

Two runs put five local nodes through `--faults all`, growth to eight and a full restart, and killed the executor 41 and 36 times. It executed all
134,130 and 134,481 approvals, in the order of a fresh reading, and repeated 1,476 and 2,587.

### The signer and Python

```sh
python clients/python/bench/signer.py quorate net/cluster.toml 30000
python clients/python/bench/streams.py net/cluster.toml
```

Five nodes and all clients share one 8-core machine. Three runs each.

| Job | A second |
|---|---|
| One `quorate signer --long-lived` with a Python policy, offered 22,500, 30,000 and 22,500 for 20 s | 22,484, 30,133 and 22,498 votes |
| Python's `follow_inbox`, verified | 15,900 to 16,800 decisions |
| Python's `feed`, verified, with three votes each | 5,300 to 5,600 certificates |

## Beside an abusive tenant

The workload is half the peak, 25,000 decisions a second. The [abuser](../../crates/bench/README.md#an-abusive-tenant) has a credential of its own with no quota.
No run had a violation, a refused open or an unanswered request, and no node died. Runs last 25 to 35 s, of which the first 10 are not measured.

**On separate machines.** Five virtual machines of 8 cores with AVX-512 IFMA each run a node behind TLS, in a cgroup of 2 GiB. Two more
play the workload, and another the abuser. Their traffic goes through tunnels, and such machines differ in speed by up to a factor of two. The commit is `3e290c7`.

```sh
quorate bench workloads/peak.toml --cluster cluster.toml --scale 0.5 --duration 35 --part 0/2 --start-at "$T" --json
quorate bench workloads/smoke.toml --cluster cluster.toml --scale 0.1 --duration 35 --prefix x --start-at "$T" \
    --abuser --abuser-token-file abuser.token --json
```

| The abuser does | Vote p50 | Writes p99 | Reads p99 | Rotations p99 | Worst second's p99 | Largest node, MiB |
|---|---|---|---|---|---|---|
| Everything at once | 12 | 25 | 27 | 35 | 37 | 843 |
| The same | 13 | 32 | 36 | 42 | 230 | 848 |
| The same | 12 | 32 | 38 | 38 | 216 | 768 |
| Only foundings, large payloads, rotations, lists and waits, which waste nothing | 13 | 28 | 30 | 39 | 63 | 522 |
| Only rotations of 200 small committees | 11 | 20 | 22 | 25 | 28 | 341 |
| Nothing, while a backup runs | 10 | 17 | 19 | 21 | 24 | 326 |

The worst second is that of writes and reads. In the second and third runs it was the 31st, and its cause is not known. In the third, the slowest
1% of the few proposals took 88. Before rotations had a rate (`9f40d50`), the small rotations alone raised the writes' p99 to 125.
At that commit, with six cores to a node and the abuser on the generators' machines, everything at once gave 77, and the generators ran 58 late.

**On one machine** of 32 cores and one disk, the nodes have a budget of 2 GiB and no cgroup. The abuser shares the generator's process,
and the generator's own lateness counts as a wait.

```sh
quorate bench workloads/peak.toml --nodes 5 --scale 0.5 --duration 35 --abuser --json
```

| Commit | Abuser | Writes p99 | Rotations p99 | Generator late, p99 | Largest node, MiB |
|---|---|---|---|---|---|
| `c71c0b8` | None | 20 | 23 | 2 | 417 |
| `c71c0b8` | Everything | 32, 43, 34 | 44, 52, 35 | 10, 5, 4 | 954 |
| `c71c0b8` | Only foundings, large payloads, large rotations, lists and waits | 187 | 295 | 93 | 683 |
| `51b9c44` and its parent, on another host | None | 28, 45, 66, 78 | 37, 72, 73, 51 | 3, 15, 29, 37 | 421 |
| `51b9c44`, on that host | Everything | 131, 252 | 112, 246 | 55, 120 | 996 |
| `bdea4fa`, on a third host | Everything | 60, 105, 92 | 79, 108, 118 | 12, 23, 15 | 1,034 |

So on one machine today's build misses 50. In those last runs the machine's cores waited 5, 61 and 13 s for their host's, and the abuser
has small rotations that it lacked at `c71c0b8`. We have not told those two causes apart from a change in the nodes.

**A rotation of 1,000 members** executes 20 to 29 ms after its last vote is sent, in six rotations on the five machines. Meanwhile
the bench played 1,000 decisions a second with a median of 7, and its longest wait was 17. Five Python clients that opened decisions
back to back saw these worst waits, beside a median of 10:

| While | Worst wait in each rotation |
|---|---|
| Nothing happens, for 0.3 s | 13, 14, 15, 19, 20, 50 |
| The proposal is made | 12 to 17 |
| The votes come by tens | 20, 37, 58 |
| 667 votes come in one batch | 17, 20, 82 |
| The last vote comes, and 0.25 s after | 14 to 19 |

**At ten times the usual size,** no read grows faster than its answer but the two that [cost](../../crates/shard/README.md#what-each-request-costs) a step for each committee. These are medians of 21 calls over HTTP,
to one node on 4 cores at `04500db`. About 0.4 of each is the client's.

| | 4,000 committees, 100,000 open, a chain of 10,000 | 40,000, a million, 100,000 |
|---|---|---|
| A committee; a decision; a certificate | 0.4; 0.4; 0.7 | 0.4; 0.5; 0.8 |
| 100 committees; one by a key that is on all | 3.9; 0.8 | 4.0; 0.6 |
| 100 pending; one item of a history | 0.8; 1.7 | 0.7; 1.6 |
| The inbox list of a key that all those decisions await | 1.0 | 1.0 |
| That of a key on every committee | 0.5 | 1.6 |
| Events from 1,000 back | 0.6 | 0.6 |
| One link from the middle of the chain; 1,000 links | 0.6; 12 | 0.9; 19 |
| The first page of the feed | 0.6 | 2.2 |
| An inbox stream's first decision | 5.0 | 8.3 |
| An open; a founding; a whole rotation | 1.1; 1.8; 3.0 | 1.4; 2.1; 4.0 |
| The node's memory, MiB | 166 | 945 |

The larger node serves 3 s after a restart.

## Backup and restore

One node on a virtual machine of 4 cores, at `04500db`. The node's data, the backup and the restored node share one disk, and the page cache is
emptied before each step. Figures are seconds, over three runs.

| | 933 MB | 10,575 MB |
|---|---|---|
| Copying the log's files with `dd`, past the cache | 0.9 to 1.5 | 16.8 to 17.6 |
| `fleet backup --out`, which copies and then reads back | 3.1 to 3.3 | 21.7 to 25.0 |
| The same again, with nothing new | 1.0 | 1.0 |
| `fleet backup --verify`, which only reads back | 0.7 to 0.9 | 7.3 to 7.6 |
| `cluster restore`, which verifies and then copies | 1.8 to 3.0 | 17.3 to 24.8 |
| The first `cluster up` | 0.8 | 0.8 |

So each takes about one copy and one reading at the disk's speed, and a backup another 0.8 s of fixed pauses. On a faster disk, which copies
10.6 GB in 6.2 to 6.8 s, an earlier build (`d3b7612`) backed up in 14 to 16 and restored in 10 to 11. A restore writes one copy for each replica.

At half the peak, with a full backup and then an incremental one in the run:

| Five nodes on | The backup goes to | Commit | Writes p99 | Reads p99 | Worst second of the backups | The first backup |
|---|---|---|---|---|---|---|
| Five machines of 8 cores | Another machine | `3e290c7` | 17 | 19 | 22 | 528 MiB in 11.3 s |
| Five machines of 6 cores | A generator's machine | `9f40d50` | 24 | 26 | 34 | 511 MiB in 4.6 s |
| One machine of 32 cores | The nodes' own disk | `c71c0b8` | 29 | 30 | 73 | 679 MiB in 3.1 s |

A busy node sends a backup only between its other work, so under load it runs well below the disk's speed.

## The peak at release 0.2.0

`workloads/peak.toml` is 50,000 decisions a second, with 13.5 signatures each. Every run but those on Zen 5 carried it.

### One machine

```sh
python3 measure/compare.py OLD NEW --loads peak --rounds 3
```

Each cell is 0.1.0, then 0.2.0, run in turn on a fresh seed.

| Machine, commit | Seconds | Decisions/s per server core | Gain | Vote p50 | Writes p99 | Reads p99 | Rotations p99 | Disk bytes a decision |
|---|---:|---|---:|---|---|---|---|---|
| Zen 3, `a411888` | 60 | 3,604, 5,241 | 1.45 | 25, 15 | 401, 28 | 348, 29 | 181, 33 | 7,538, 6,204 |
| | 130 | 3,617, 5,379 | 1.49 | 25, 14 | 512, 28 | 350, 28 | 189, 30 | 7,536, 6,097 |
| | 60 | 3,580, 5,225 | 1.46 | 25, 14 | 114, 25 | 117, 26 | 138, 25 | 7,824, 6,465 |
| Zen 5, `d6301c7` | 40 | 4,970, 6,373 | 1.28 | 134, 20 | 5,243, 688 | 2,212, 627 | 2,081, 705 | 7,840, 6,375 |
| | 40 | 4,792, 5,373 | 1.12 | 250, 348 | 7,045, 5,341 | 1,819, 3,326 | 1,901, 3,097 | 8,306, 7,080 |
| | 40 | 4,602, 6,072 | 1.32 | 229, 71 | 27,525, 6,881 | 4,080, 4,129 | 3,064, 2,687 | 8,329, 6,900 |

On Zen 5 both builds fell behind, to as little as 45,700 a second, on a host where 0.1.0 cost nearly twice its usual CPU. The cause is not known.
On Zen 3, signatures are 40% of a node's CPU, the kernel 21%, the shards 9% and the allocator 5%. A node holds 302 to 329 MiB, and 170 to 212 more in the verifier's tables.
Release 0.1.0 held 874 to 1,045 in all.

### Five machines

```sh
quorate bench workloads/peak.toml --cluster cluster.toml --threads 4 --seed S --part I/3 --start-at T --json
```

One set of machines played all of these, on `01f3b48`. Their idle round trip was 2.7 to 3.9 ms, and a request makes two. The pairs ran in turn,
0.1.0 for 40 s and 0.2.0 for all 130.

| Seed | Decisions/s per server core | Vote p50 | Writes p99 | Reads p99 | Rotations p99 | Worst second's p99 | Disk bytes a decision |
|---|---|---|---|---|---|---|---|
| 8121 | 5,091, **4,644** | 22, 13 | 160, 25 | 161, 28 | 127, 30 | 516, 50 | 7,646, 6,570 |
| 8122 | 4,943, **4,711** | 23, 11 | 2,703, 20 | 179, 22 | 209, 25 | 5,440, 99 | 7,802, 6,551 |
| 8123 | 4,751, 5,048 | 24, 12 | 725, 21 | 168, 23 | 293, 27 | 1,983, 39 | 7,763, 6,550 |

Here the waits fell and the CPU did not. Between machines a node seals every 2 ms, and on these hosts its clients had to leave the loop, so it pays for
more packets, syncs and wake-ups. The cost of a decision falls as the rate rises. A node held 301 to 381 MiB beside 189 to 225 of tables, and 112 to 131 in all 50 s after the load.

| Load, one run of 18 to 75 s | Decisions/s | Per server core | Vote p50 | Writes p99 | Reads p99 | Rotations p99 |
|---|---:|---:|---:|---:|---:|---:|
| A hundredth of the peak | 507 | 181 | 6.1 | 10 | 11 | 12 |
| The peak, with the clients' `submit_by_ms` of 60 s | 49,964 | 4,493 | 12 | 21 | 23 | 22 |
| `storm.toml`, with the p99 inside its storm | 49,896 | 6,179 | 10 | 46 | 50 | 63 |
| Twice the peak | 99,784 | 7,020 | 19 | 34 | 37 | 35 |
| Three times | 149,979 | 8,982 | 33 | 86 | 89 | 77 |
| Four times, of which 162,000 opens were refused | 183,529 | 9,691 | 89 | 13,959 | 1,253 | 1,045 |
| One committee of 31 (`hot.toml`) | 20,056 | 4,717 | 18 | 31 | 31 | 24 |
| The same, offered 40,000, with 5,400 opens refused | 37,029 | 7,091 | 80 | 10,093 | 140 | 134 |

At the highest rate of each kind, the machines send [about all that their tunnels carry](ceiling.md).

## The peak on the way to 0.3.0

Five machines, single runs of 24 s in the order that they were made. The machines slowed by about a quarter near the end.

| Build | µs a decision | Vote p50 | Writes p99 |
|---|---:|---:|---:|
| 0.2.0 | 174 | 13.5 | 25 |
| Four fronts | 146 | 11.8 | 24 |
| Two fronts, batches in place | 145 | 15.2 | 28 |
| 0.2.0 | 171 | 13.6 | 23 |
| A cheaper core, with references; without | 159; 133 | 16.5; 12.7 | 41; 27 |
| 0.2.0 | 175 | 14.4 | 33 |
| The gradual verifier | 141 | 12.2 | 23 |
| Without references, with, with, without | 152, 171, 179, 155 | 14.8, 22.9, 25.5, 17.5 | 28, 63, 92, 33 |
| The same build at a tenth of the peak; at twice, of which it carried 92,000 | 953; 114 | 10.8; 50 | 18; 14,549 |
| `--signers 200`: that build; 0.2.0 | 231; 333 | 30; 30 | 432; 75 |
| `assemblies.toml`: the gradual verifier; 0.2.0 | 5,348; 7,582 | 8.8; 12.7 | 14; 22 |
| Twice the peak: `fe1b1b3`; 0.2.0, which carried 87,000 | The generators did not finish in time; 157 | | 18,088 |

At half the peak with references, one machine lost power, another was cut off for 6 s, and then all five lost power. Of 2.0 million decisions none had a violation, no request went unanswered, and the longest wait was 6.8 s.

## The peak at release 0.3.0

At `fe1b1b3`. Each cell is 0.2.0, then 0.3.0, run in turn. On five machines:

| Seed | Decisions/s per server core | Gain | Vote p50 | Writes p99 | Reads p99 | Rotations p99 |
|---|---|---:|---|---|---|---|
| 8311 | 4,690, 5,956 | 1.27 | 27, 24 | 47, 46 | 52, 50 | 66, 106 |
| 8312 | 4,517, 5,814 | 1.29 | 27, 34 | 59, 72 | 65, 79 | 64, 61 |
| 8313 | 4,395, 5,760 | 1.31 | 35, 25 | 16,253, 55 | 803, 60 | 270, 56 |

These machines were slow at the time. In the last pair 0.2.0 carried only 46,000 a second. Half an hour earlier, both builds had a median of 12 to 14 and a p99 of 23 to 33.

On one machine with no IFMA, and a fresh seed for each run:

| Decisions/s per server core | Gain | Vote p50 | Writes p99 | Reads p99 | Rotations p99 |
|---|---|---:|---|---|---|---|
| 8311 | 4,690, 5,956 | 1.27 | 27, 24 | 47, 46 | 52, 50 | 66, 106 |
| 8312 | 4,517, 5,814 | 1.29 | 27, 34 | 59, 72 | 65, 79 | 64, 61 |
| 8313 | 4,395, 5,760 | 1.31 | 35, 25 | 16,253, 55 | 803, 60 | 270, 56 |

These machines were slow at the time. In the last pair 0.2.0 carried only 46,000 a second. Half an hour earlier, both builds had a median of 12 to 14 and a p99 of 23 to 33.

Most of a node's CPU is paid for each beat, whatever the beat carries. `pace = "4ms"` saves up to a fifth of it, and adds about 2 ms to the median.

**The ceiling is one loop, and it is lower than that of 0.2.0.** Neither build held twice the peak on these machines. In single runs at three times the peak, this release carried 105,000 to 129,000 a second, and 0.2.0 134,000.

| Load, one pair | Server cores | Waits |
|---|---|---|
| The peak with `--signers 200` | 16.2, 12.6 | Neither build kept up: writes had a p99 of 1,245 and 19,661 |
| `rivals.toml`, with the p99 inside its storm | 10.5, 7.9 | Rotations 9,437 and 3,998. Opens 9,961 and 15,532. These two runs were 20 minutes apart |

`--references` adds 14% to the CPU of half the peak, side by side, and 13 to 16% to that of the peak, whose p99 it more than doubles on slow machines. With 20 million references stored, one node
had the same memory and waits as with none, and used 9% more CPU (`measure/references`).

### One machine

```sh
quorate bench workloads/peak.toml --nodes 5 --duration 22 --seed S --json
```

This one has no IFMA. Each run has a fresh seed.

| Decisions/s per server core | Gain | Vote p50 | Writes p99 | Reads p99 | Rotations p99 | Largest node, MiB |
|---|---:|---|---|---|---|---|
| 5,936, 6,168 | 1.04 | 13, 12 | 23, 21 | 24, 21 | 23, 26 | 456, 349 |
| 5,723, 5,824 | 1.02 | 14, 12 | 25, 22 | 26, 22 | 23, 17 | 405, 356 |
| 5,440, 5,504 | 1.01 | 12, 14 | 22, 159 | 22, 142 | 23, 186 | 416, 354 |

## Half the peak, with the second sync

0.3.0 (`e52db98`) and `34812d4`, a late build of 0.4.0, in the order in which they ran. Both are default release builds. There was no warm-up run, and these six are all the runs.
The machine was fresh and ran nothing else, though its host had other tenants: 32 virtual AMD EPYC cores with no IFMA, and one virtual disk with ext4.

```sh
quorate bench workloads/peak.toml --nodes 5 --scale 0.5 --duration 22 --json
```

| Build | Decisions/s | Server cores | Decisions/s per server core | Open p50 / p99 | Vote | Outcome | Read | Rotation | Worst second's p99, writes | Generator's lag, p99 |
|---|---:|---:|---:|---|---|---|---|---|---:|---:|
| 0.3.0 | 24,991 | 5.90 | 4,234 | 10.4 / 20.1 | 9.8 / 21.0 | 9.7 / 21.0 | 10.5 / 20.4 | 11.1 / 44.5 | 42.0 | 2.1 |
| `34812d4` | 24,990 | 6.23 | 4,012 | 11.3 / 22.0 | 10.7 / 21.5 | 10.6 / 21.0 | 11.6 / 22.3 | 14.5 / 33.8 | 27.0 | 1.6 |
| 0.3.0 | 24,983 | 5.13 | 4,867 | 9.0 / 15.2 | 8.6 / 14.7 | 8.5 / 14.6 | 9.2 / 15.6 | 9.6 / 14.3 | 20.5 | 1.4 |
| `34812d4` | 24,988 | 5.73 | 4,358 | 10.6 / 17.9 | 10.0 / 17.5 | 9.8 / 17.3 | 10.8 / 18.4 | 12.1 / 16.3 | 22.5 | 1.4 |
| 0.3.0 | 24,979 | 5.10 | 4,902 | 9.0 / 14.7 | 8.6 / 14.1 | 8.5 / 14.1 | 9.2 / 15.0 | 10.1 / 15.6 | 15.7 | 1.4 |
| `34812d4` | 24,977 | 5.85 | 4,273 | 10.9 / 18.3 | 10.4 / 17.8 | 10.3 / 17.7 | 11.1 / 18.9 | 13.0 / 19.7 | 25.6 | 1.4 |

No run had a violation, an unanswered request, a refused open or an election.

- The median run of `34812d4` did 12% fewer decisions per core, which is inside 0.3.0's range. That range is wide because of the first run, in which the cores waited 2.0 s for the host, against 0.1 to 0.7 s in the others.
- The generators differ. That of 0.3.0 took two lanes and 2.7 to 3.0 cores. The new one took three lanes and 3.2 to 3.5 cores, and checks clearances.
- Not measured: the second sync alone, the time of one sync on this disk, the full peak, several machines, and the fixes after `34812d4`.
