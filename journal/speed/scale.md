# Three thousand nodes: what was tried, and what is still missed

> What was tried on 3,000 nodes, and which aims are missed.

The figures of today's build are in [docs/scale.md](../../docs/scale.md). The design that came out of this is in [crowding.md](crowding.md).

## Where it began

Release 0.1.0 ran 3,000 nodes on 976 one-core machines. `peak.toml` had a p99 of 6 s, and 27,760 opens were refused. Mild traffic had 62 ms, so the hottest
committee was the suspect. A core carried about 500 decisions a second, and 200 machines did better than 976. Waits were not recorded by shard, and no logs were kept.

## The rig

Machines are paid for by the core-minute, and 1,000 of them take eleven minutes to start. There was enough for one visit with about 1,000 cores.

| Option | Verdict |
|---|---|
| 976 machines with one core, as before | Ten such machines failed the hot committee in all five variants that measured it, so the visit would have repeated a known miss |
| 1,000 with two cores | Twice the budget |
| 250 with four | Five of them did no better than ten with two cores, and it is further from the size that we claim |
| **500 with two** | Chosen. It starts in six minutes, which left time to use the same machines for the smaller sizes |

So **nothing of this build has run on 1,000 machines**, and the gain from 6 s to 50 ms is partly the rig's: a leader can now use a second core.

## 300 nodes: 25 ms is missed

`peak.toml` on 100 two-core machines. Each row is one run of 25 to 60 s. The letters name sets of machines.

| Machines | Build | Vote p50 | Writes p99 | Reads p99 | Cores busy |
|---|---|---:|---:|---:|---:|
| | Release 0.1.0 | 11 | 44 | 50 | |
| A | The shared beat, with leaders placed as before | 6.5 | 31 | 31 | |
| A | Probably a longer beat; its settings were lost | 9.0 | 18 | 21 | |
| B | Leaders by machine, and the first steps of `crowding.md` | 6.2 | 18 | 20 | 59 |
| B | The same in a run with no handovers | 6.3 | 14 | 17 | 61 |
| C | **The same binary** | 10.3 | 31 | 36 | |
| C | All of `crowding.md`, one lane for each generator | 10.0 | 38 | 29 | 78 |
| C | That without gaps or handovers | 9.7 | 29 | 31 | 77 |
| D | `5062d02`, three seeds | 9.0 to 9.7 | 30 to 59 | 28 to 50 | 79 to 81 |

The goal was met on B and missed on C by one binary, so the machines decide it. On C and D the same load took a third more CPU, and the median wait was 3 to 4 ms longer.
I first took that for the price of waiting for all five replicas, which had landed in between. Running the old binary on C showed that it was not.
Outside seed 3, the slowest shards had 0.1 to 0.5% of their commits over 20 ms. The rest of the tail is in the batches, hops and generators of the hot committee, and was not split further.

## Ten times the peak

| Servers | Generators | Finished | Writes p99 | Generators' lag, p99 |
|---|---|---:|---:|---:|
| 100 machines, 300 nodes, 60 shards | 16 | 481,000 | 5,997 | 1,917 |
| 100 machines, 100 nodes, 100 shards | 20 | 489,000 | 2,900 | 1,114 |
| 150 machines, 150 nodes, 150 shards | 32, with three lanes each | 500,000 | 36 | 4 |

The first two rows mostly measure the generators, which need 130 µs a decision. Whether 100 machines would do is not known.
For the growth from 20 to 200 machines I chose rates for the 20 that all turned out to pass, and there was no second try.

## A bare majority: 5 s is missed

With 1,499 of 3,000 frozen, reads took 5.7 s at the median and 8.0 s at most. With 149 of 300 they took 1.8 and 3.5 s. I expected the survivors to be short of CPU.
They were not: the median machine fell from 45% busy to 35%, and sent no more packets. So the time is timeouts in series. A node waits 0.9 s before it gives up on the shard, and then
each of the relay's four levels has to find its dead neighbours, on the way to the reader and again in its wave. On these machines a first packet to a new peer is also delayed.

The second part was varied on 3,000 witnesses in memory (`examples/traffic.rs`, with a step of 8 ms), by changing the relay's constants:

| Change | First read | The next |
|---|---:|---:|
| None | 3.3 s | 0.6 s |
| Ping after 50 ms and suspect after 100 more, not 100 and 300 | 2.0 s | 0.9 s |
| Radix 15, so three levels | 3.4 s | 0.9 s |
| 256 calls to stand-ins at once, not 64 | 3.3 s | 0.6 s |

Only shorter timeouts help. They were not adopted, since a storm delays a busy node by more than that, and false suspicion opens connections. That needs a fleet to judge.

A first try at this measurement is void. Its readers had not yet finished the reads from before the freeze, and ended after 14.7 s.

## Three seconds after a fault

No request waited 2 s, but the p99 of a second reached 389 ms three seconds after dead machines returned, and 242 ms five seconds after a zone was healed. At both, the logs
show shards going back to their preferred leaders, which happens 2 s after one is fit again. **No remedy was tried.** Spreading those handovers over a longer time is the obvious one.

## Thirty MiB a node

A node of a 3,000-node roster takes 25 MiB before it has a peer. 17 of them are pages of the program, which all nodes share and each is charged for.

| Build | Code, MB | Resident, MiB | Of that, the program |
|---|---:|---:|---:|
| Release | 30.4 | 25.4 | 17.1 |
| With one code generation unit | 25.4 | 24.2 | 16.2 |
| That, optimised for size (at a later commit, where release had 24.7 and 17.0) | 18.6 | 23.5 | 15.5 |

Two fifths less code saves 1.5 MiB, presumably since the kernel maps the neighbours of every page that is touched. Neither was adopted, and no third way was tried. 600 nodes passed `pileup.toml` at an earlier commit
with 24 MiB at the median and 32 at most. On a starved machine, where requests waited 10 s and more, they took up to 59, and only two of the three rounds executed a proposal, with no violation.
3,000 nodes have not run it with this build.

## Wrong guesses

- **That 3,000 nodes would boot badly.** They had their leaders in 2 s. The slow boots on one machine are its load.
- **That the hot committee needs several logs, or fewer copies.** On two cores one leader carries it. What it lacked was fewer packets.
- **That witnessing was settled, since 300 nodes took a storm at 99 ms.** Its cost to a machine goes by the nodes on it; see [witness-cost.md](witness-cost.md).
