# The figures of earlier releases

> The manual's figures for 0.2.0 to 0.7.0, as they stood.

These figures are for five nodes; [Scale](../../docs/scale.md) has those for more. Every run syncs to disk, uses TLS between nodes, checks every signature
and checks every answer. None had a violation. Waits are in milliseconds, and *writes* is the worst p99 of opens, votes and outcomes.
The build and the settings are the default ones. `0.3.0` is commit `e52db98`, `0.2.0` is `1ca126f`, and `0.1.0` is `f81403a`. [The journal](measurements.md) has the other runs.

| Rig | Servers | Load comes from |
|---|---|---|
| One machine | Five nodes share 32 virtual AMD cores and one disk. *Zen 5* has AVX-512 IFMA, and *Zen 3* has not | The same machine |
| Five machines | Five virtual machines of 8 cores with IFMA, one node on each | Two to four more |

The machines share their hosts with other work, and the same build's CPU differs twofold between them. So compare only runs that were made in turn.
The five talk through tunnels, with an idle round trip of 2 to 4 ms, and carry about 250 MB/s each.

## What the fixes since 0.3.0 cost

Each batch now takes two syncs in a row, where it took one. **Only this section was measured with the second sync. Every five-machine figure predates it.**

These runs are of half the peak, 25,000 decisions a second, on one otherwise idle machine with no IFMA. They measure the last 12 s of 22.
Each cell is 0.3.0, then `89b5489`, a late build of 0.7.0. The two ran in turn, each with its own generator, and no run is left out.

```sh
cargo build --release -p quorate
target/release/quorate bench workloads/peak.toml --nodes 5 --scale 0.5 --duration 22 --json
```

| The machine's CPU for the run, s | Vote p50 | Vote p99 | Reads p99 | Bytes written a decision | Largest node, MiB |
|---|---|---|---|---|---|
| 236, 260 | 8.4, 10.0 | 14.0, 16.8 | 15.2, 17.8 | 6,333, 6,636 | 288, 284 |
| 230, 266 | 9.0, 10.7 | 15.7, 18.4 | 16.4, 19.2 | 6,334, 6,629 | 300, 285 |
| 235, 251 | 8.8, 9.5 | 14.7, 16.4 | 15.4, 17.3 | 6,337, 6,622 | 283, 306 |

**0.7.0 was slower in every pair.** The median vote took 1 to 2 ms longer, and 2 to 3 ms longer at p99. The nodes and the generator together used 7 to 15% more CPU, and the nodes wrote 5% more.
Both carried the whole load, and refused no open.

This is the cost of all the changes together; the second sync was not timed alone. Expect it to add more on a disk that syncs slowly. The full peak has not been measured with it.

## The peak, before the second sync

`workloads/peak.toml` is 50,000 decisions a second, with 13.5 signatures each. These runs are on five machines with three generators, and measure the last 12 s of 22.
Each cell is 0.3.0, then an early build of 0.4.0, run in turn. The generator was that of 0.3.0, which does not check clearances. Start this on every machine:

```sh
python measure/machines.py --net NET --data DIR --host THIS --servers a b c d e --generators f g h \
    --generator OLD  OLD NEW OLD NEW OLD NEW
```

| µs a decision | Decisions/s per server core | Vote p50 | Writes p99 | Reads p99 | Opens refused | Largest node, MiB |
|---|---|---|---|---|---|---|
| 149, 153 | 6,720, 6,540 | 24, 25 | 204, 133 | 203, 133 | 0, 0 | 391, 401 |
| 162, 159 | 6,180, 6,310 | 49, 47 | 3,949, 6,423 | 268, 356 | 36,965, 25,748 | 419, 395 |
| 157, 153 | 6,390, 6,540 | 35, 35 | 173, 99 | 174, 104 | 0, 0 | 377, 400 |

The two builds cost the same, within the noise. All waits were long, and the hosts took up to 4 of a node's 8 cores in some seconds. On quiet machines 0.3.0 has a median of 15 and a p99 of 25 to 29.

**A node that is short of CPU can delay opens by seconds, or have them refused,** as in the second pair.
**That build sometimes recovers worse from a node that pauses for a second.** Over 15 such pauses the worst second's p99 was 315 to 12,911, with three over 1,600. Over 11 it was 322 to 1,384 for 0.3.0. The cause is not known.
[The journal](roofline.md#a-p99-of-seconds) has all the runs.

### Beside the roofline

The *roofline* is the work that no design can leave out, calculated by `units` from the machine's unit costs. The *model*, `floor`, is a program that does only that work,
with the same verifier, five synced copies and encrypted connections. It has no HTTP/2, reads, rotations, checkpoints or failure handling. Both need Linux on x86-64, and the table needs `perf`.

```sh
cargo build --release --manifest-path measure/roofline/Cargo.toml    # into measure/roofline/target/release
python measure/machines.py ... --budget  ./units ./floor NEW
```

| µs a decision, over five nodes | Roofline | Model | Product |
|---|---:|---:|---:|
| Signatures | 9.9 | 35.4 | 36.2 |
| Clients' sockets and TLS | 5.5 | 4.7 | 8.3 |
| Parse, route, judge, answer | 1.2 | 8.9 | 31.1 |
| Peers: sockets, TLS, consensus | 3.7 | 9.1 | 18.3 |
| Apply | 1.0 | 2.1 | 12.5 |
| Log, checkpoints, archive | 5.9 | 7.5 | 14.7 |
| Sleeping and waking | 4.0 | 4.3 | 14.2 |
| Allocator, copies, faults, unsorted | 0 | 0.2 | 27.8 |
| **Total** | **31** | **72** | **163** |

The product is an early build of 0.4.0. These are single runs in the same minutes. The product's rows come from a profile, sorted by the names of functions. The roofline prices sockets on loopback, which overstates them.
[The journal](roofline.md) has the other limits.

## The executor

These are from `measure/executor.py`, on early builds of 0.4.0. [The journal](../clients/executor-machine.md#costs) has the runs.

| `quorate executor` | Approvals a second | Machine |
|---|---|---|
| A program for each payment | 170 | 32 crowded cores |
| `--long-lived` | 1,200 | The same |
| `--long-lived --batches`, from a backlog | 43,000 to 78,000 | The same |
| The same | 37,000 to 45,000, at 91 to 103 µs each | 8 quiet cores, shared with the node |

With `--batches` it kept up with 20,000 decisions a second. It has not been shown to keep up with the peak, for which it would need about 5 cores of its own.

## Measured on 0.3.0

These are of `fe1b1b3`, on five machines unless it says otherwise. A pair is 0.2.0, then 0.3.0.

Most of a node's CPU is paid for each beat, whatever the beat carries. `pace = "4ms"` saves up to a fifth of it, and adds about 2 ms to the median.

**The ceiling is one loop, and it is lower than that of 0.2.0.** Neither build held twice the peak. In single runs at three times the peak, 0.3.0 carried 105,000 to 129,000 a second, and 0.2.0 134,000.

| Load, one pair | Server cores | Waits |
|---|---|---|
| The peak with `--signers 200` | 16.2, 12.6 | Neither build kept up: writes had a p99 of 1,245 and 19,661 |
| `rivals.toml`, with the p99 inside its storm | 10.5, 7.9 | Rotations 9,437 and 3,998. Opens 9,961 and 15,532. These two runs were 20 minutes apart |

`--references` adds 14% to the CPU of half the peak, side by side, and 13 to 16% to that of the peak, whose p99 it more than doubles on slow machines. With 20 million references stored, one node
had the same memory and waits as with none, and used 9% more CPU (`measure/references`).

On one machine with no IFMA (`quorate bench workloads/peak.toml --nodes 5 --duration 22`), three runs gave 5,500 to 6,200 decisions a second per core.
The median was 12 to 14, and writes had a p99 of 21, 22 and 159.

## Measured on 0.2.0

The rest of this page has not been measured on this release. It is of 0.2.0, whose threads worked differently.

### Beside PostgreSQL

Three copies each on Zen 3, three runs in turn. PostgreSQL 18.6 commits batches of 128 commands to two of three, at saturation, with no signatures and no TLS.
Its decision is 12 commands. Quorate runs half the peak (`--loads peak,seconds=24,scale=0.5,replicas=3`). Both did about 25,000 decisions a second, at a p99 of 21 to 25.

| CPU for a decision, µs | Run 1 | Run 2 | Run 3 |
|---|---:|---:|---:|
| PostgreSQL | 379 | 369 | 388 |
| Quorate | 183 | 154 | 169 |
| Quorate, apart from signatures | 92 | 78 | 84 |

### Other workloads

On Zen 3 at `a411888`, at each file's own rate. They are single runs of at most 22 s, on a host whose noise moves CPU by a quarter. Each cell is 0.1.0, then 0.2.0.

| Workload | µs a decision | Vote p50 | Writes p99 | In other runs of 0.2.0, writes p99 |
|---|---|---|---|---|
| `storm` | 157, 133 | 14, 9 | 47, **79** | 268 |
| `hot` | 355, 272 | 17, 12 | 72, 26 | |
| `junk` | 939, 677 | 14, **57** | 27, **344** | 22 and 28 |
| `quiet` | 475, 412 | 11, 5 | 14, 8 | |
| `pairs` | 113, 69 | 14, 10 | 29, 18 | |
| `assemblies` | 7,192, 6,297 | 16, **19** | 27, **40** | 38 |
| `readers` | 863, 680 | 13, 7 | 20, 13 | |
| `payloads` | 1,317, **1,712** | 11, 8 | 15, **22** | 9, at 1,022 µs |
| `bursts` | 402, 333 | 20, 19 | 34, **63** | 34 |
| `long-lived` | 1,072, 685 | 13, 8 | 25, 20 | |
| `pileup` | 4,824, 2,707 | 11, 4 | 15, 8 | |
| `smoke` | 7,563, 5,062 | 9, 5 | 15, 9 | |
| `everything` | 17,304, 11,285 | 8, 5 | 15, 9 | |

Bold is worse than 0.1.0. So is a rising load on a small cluster. On five cores in all, with the peak's traffic growing by a seventh each second, it turns opens away from
7,500 to 11,900 decisions a second, where 0.1.0 reached 9,300 to 18,700 (`--loads peak,ramp,cores=5`).

HTTP/1.1 is timed in closed loops of 3 s (`--loads http`). Writes are an open and three votes in turn.

| Requests | Connections | A second | µs each | p99 |
|---|---:|---|---|---|
| Writes | 1 | 272, 923 | 4,100, 1,609 | 6.3, 1.5 |
| Writes | 256 | 16,571, 40,349 | 246, 75 | 20, 12 |
| Writes | 1,024 | 54,433, 93,940 | 151, 120 | 28, 24 |
| Writes in batches of 100 | 64 | 199,047, 307,108 | 45, 21 | 51, 35 |
| Reads | 256 | 19,637, 59,925 | 154, 54 | 16, 8 |

### When a machine fails

Five machines at the peak, with the faults one after another in 12 minutes. Each hits a node that leads shards. A figure is the worst p99 of any one second.
The two runs are of `c2fa796` and `da64b84`, on crowded hosts: the median was 23 and 17, and seconds without a fault reached 91.

| Event | Run 1 | Run 2 | 0.1.0, on other hosts |
|---|---|---|---|
| A node is killed, three or four times | 104 to 289 | 74 to 173 | 128 |
| It is paused | 367 | 440 | 1,480 |
| It is cut off | 242 | 272 | |
| It is cut off and loses power | 506 | 281 | |
| The longest waiting read in those three | 359 | 387 | |
| It returns after 15 s | 82 | 121 | 1,700 |
| Each node is restarted in turn | 94 | 696 | |
| A node is wiped, and refills 11 GB | 147 | 73 | 42,000 |
| One disk takes 300 ms or more a sync, from 3 s on | 68 | 51 | |
| All disks are capped at 125 MiB/s and 3,000 operations a second | 137 | 165 | 236 |

- **A wiped node** votes 1.6 to 3.3 s after it starts, with 0.7 GB of history or with 11. With 11 it is ready after 85 to 109 s.
- **With 60 ms between nodes,** writes have a median of 106 to 108 and a p99 of 140 to 172, with no election, in three runs. Release 0.1.0 had a p99 of 3,523.
- **In an overload,** five 2-core machines were offered 2.4 times what they carry. They kept 92 to 95% of their best rate, or 83 to 97% if clients retried. Rotations took up to 676.

### Signers and executors

With `--signers`, members vote only on what their inbox has delivered, and an executor collects every certificate. `notify` runs from an open's due time until
a signer holds it, and `deliver` from the deciding vote's until the executor holds the certificate. Pairs are p50 / p99. The commit is `51b9c44`.

| Five machines at the peak | Vote | `notify` | `deliver` | Server cores | Missed |
|---|---|---|---|---|---|
| No streams | 11 / 20 | | | 8.8 | |
| `--signers 200` | 15 / 34 | 20 / 46 | 18 / 52 | 14.7 | 0 |
| The same | 16 / 52 | 22 / 54 | 20 / 65 | 14.9 | 0 |
| The same, just after the disks had been full | 16 / 55 | 22 / 82 | 20 / 71 | 14.6 | 12 notices |

| Job | Result |
|---|---|
| 10,000 streams at a tenth of the peak, on one 8-core machine | 17 to 29 µs of server CPU for each notice, of which a bare write to a socket is 13 |
| `quorate audit export` | 38,000 to 44,000 certificates a second |
| One shard's feed, on a crowded machine | Keeps up with 12,000 outcomes a second, and not with 19,500 |
| One `quorate signer --long-lived` with a Python policy | 30,000 votes a second |
| Python's `follow_inbox` and `feed`, verified | 16,000 decisions and 5,500 certificates a second |

### Beside an abusive tenant

Five machines carry half the peak, each node in a cgroup of 2 GiB. The [abuser](../../crates/bench/README.md#an-abusive-tenant) has its own machine, and a credential with no quota.
No open was refused, and no node died. The commit is `3e290c7`.

| The abuser does | Writes p99 | Reads p99 | Rotations p99 | Worst second's p99 | Largest node, MiB |
|---|---|---|---|---|---|
| Nothing | 17 | 19 | 21 | 24 | 326 |
| Everything at once, three runs | 25 to 32 | 27 to 38 | 35 to 42 | 37, 216 and 230 | 848 |
| Only costly requests that are valid | 28 | 30 | 39 | 63 | 522 |

On one machine, where the abuser shares the generator's process, writes had a p99 of 60 to 105 in three runs of a later build, and of up to 252 on a busier host. The generator ran late there, and the cause is not known.

**A rotation of 1,000 members** executes 20 to 29 ms after its last vote. Beside it, 1,000 decisions a second had a median of 7 and a longest wait of 17. Clients that opened
decisions back to back waited at most 14 to 19 after the last vote, and up to 82 while the votes came, against 13 to 50 with no rotation.

**At ten times the usual size,** no read grows faster than its answer, but for those that [cost](../../crates/shard/README.md#what-each-request-costs) a step for each committee. These are medians over HTTP,
to one node on 4 cores, at `04500db`.

| | 4,000 committees, 100,000 open, a chain of 10,000 | 40,000, a million, 100,000 |
|---|---|---|
| A committee; a decision; a certificate | 0.4; 0.4; 0.7 | 0.4; 0.5; 0.8 |
| 100 committees; 100 pending; one item of a history | 3.9; 0.8; 1.7 | 4.0; 0.7; 1.6 |
| The inbox list of a key on every committee | 0.5 | 1.6 |
| One link from the middle of the chain; 1,000 links | 0.6; 12 | 0.9; 19 |
| The first page of the feed; an inbox stream's first decision | 0.6; 5.0 | 2.2; 8.3 |
| An open; a founding; a whole rotation | 1.1; 1.8; 3.0 | 1.4; 2.1; 4.0 |
| The node's memory, MiB | 166 | 945 |

### Backup and restore

One node on 4 cores, at `04500db`. The data, the backup and the restored node share one disk, and the page cache is emptied before each step. Figures are seconds, over three runs.

| | 933 MB | 10,575 MB |
|---|---|---|
| Copying the files with `dd`, past the cache | 0.9 to 1.5 | 16.8 to 17.6 |
| `fleet backup --out`, which copies and then reads back | 3.1 to 3.3 | 21.7 to 25.0 |
| The same again, with nothing new | 1.0 | 1.0 |
| `fleet backup --verify`, which only reads back | 0.7 to 0.9 | 7.3 to 7.6 |
| `cluster restore`, which verifies and then copies | 1.8 to 3.0 | 17.3 to 24.8 |

At half the peak on five machines, a run with two backups had a p99 of 17 for writes, and 22 in the backups' worst second. On one machine, with the backup on the nodes' own disk, they were 29 and 73.
A busy node sends a backup only between its other work: 528 MiB took 11 s.
