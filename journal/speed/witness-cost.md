# What witnessing costs

> The price of witnessing a rotation before it is reported.

A rotation is reported only once a majority of the whole fleet holds it. The alternative is to report
it when its own shard has committed it. That is faster, and loses the epoch if those five machines are
lost. This page prices the difference on real processes.

## Method

Both sides are `687ba7a`. The shard-only side has two lines changed, and breaks P1:

- `Gate::pass` releases every answer at once, as in `mutants/shard/leader/replica-no-gate.patch`.
- `Tenure::advance` publishes only at the start of a tenure, by the added guard
  `published.is_none() || !ledger.is_established()`. Rotations are then neither relayed nor stored by
  witnesses. They stay in the shard's unwitnessed tail. Sweeps and idle gossip remain.

```sh
quorate bench WORKLOAD --nodes N --scale S --patience 5 --json
```

The scale is 0.2 at 5 and 15 nodes (10,000 decisions a second) and 0.1 at 301. Both workloads were cut
short and given a warm-up of 3 s: `peak.toml` to 13 s, and `storm.toml` to 10 s with its storm at 4 s.
Scaling leaves the storm whole: 1,000 rotations in two seconds.

All nodes and the generator shared one machine with 32 virtual CPUs (AMD EPYC, no AVX-512 IFMA) and one
disk. **Each row is one run.** A peak run measures only 31 to 45 rotations, so their p99 is their maximum.

## Peak

| Nodes | Commit | Rotation p50, ms | Rotation p99, ms | Outcome p99, ms | Node cores |
| --- | --- | --- | --- | --- | --- |
| 5 | shard only | 10.4 | 14.2 | 16.1 | 4.43 |
| 5 | witnessed | 21.6 | 28.4 | 17.2 | 4.55 |
| 15 | shard only | 11.9 | 18.6 | 19.6 | 8.54 |
| 15 | witnessed | 25.7 | 31.6 | 20.2 | 9.02 |
| 301 | shard only | 47.1 | 120.8 | 98.8 | 21.19 |
| 301 | witnessed | 122.9 | 207.9 | 119.3 | 21.89 |

## Storm

The outcome p99 is that of the storm's own window. CPU is averaged over the seven measured seconds.

| Nodes | Commit | Rotation p50, ms | Rotation p99, ms | Outcome p99, ms | Node cores |
| --- | --- | --- | --- | --- | --- |
| 5 | shard only | 19.2 | 36.4 | 30.3 | 4.52 |
| 5 | witnessed | 35.3 | 59.6 | 31.0 | 4.45 |
| 15 | shard only | 13.8 | 21.5 | 19.6 | 8.42 |
| 15 | witnessed | 34.6 | 57.6 | 20.6 | 8.74 |
| 301 | shard only | 241.7 | 438.3 | 387.1 | 21.89 |
| 301 | witnessed | 2,048.0 | 3,096.6 | 2,965.5 | 23.84 |

Every storm executed its 1,000 rotations. No run had a violation or an unanswered request; no faults
were injected, so the shard-only side was never put to the test.

## Reading it

At 5 and 15 nodes a rotation waits about twice as long, 11 to 21 ms more at the median. The p99 of
outcomes moves by about a millisecond and CPU by at most 6%, which single runs cannot tell from noise.

At 301 nodes a storm takes three seconds to clear, against 0.4 s without witnesses. I had meant to pick
a scale that holds, and for the storm this one did not: the nodes used 21 of the 32 CPUs before any
storm, and during it the generator itself ran 530 ms late. The machine's CPUs also waited 89 s in all
for their host during these four runs, against under 2 s for each smaller size. Every node must store
every rotation, and here each had a tenth of a core and a share of one disk to do it with. That is the
likely cause; I took no profile. These rows therefore do not show that decisions are unaffected in a
large fleet, nor what 301 separate machines would do.

Witnessing stays on, since P1 needs it. Not run: repeats, a lower rate at 301 nodes,
and a split of decision waits by whether the committee was rotating.

## On separate machines

These are later builds, at the full rate of `storm.toml`, with witnessing on. The waits are the p99 of the storm's own window, in ms.

| Fleet | Nodes for each core | Writes | Rotations |
| --- | --- | --- | --- |
| 300 nodes on 100 machines | 1.5 | 41 | 99 |
| 3,000 nodes on 500 machines, at `5062d02` | 3 | 881 | 1,376 |

So the cliff at 301 nodes was the shared machine. But there is one at three nodes a core, and the goals of 100 and 500 ms are missed there. Every node's work in a storm is the same at any fleet size:
a message in and a message out for each rotation, and a sync for each few. The median machine went from 4,200 packets a second to 11,600, and from 40% busy to 95%. Its loops then waited
for a core 60% of the time. Leaders took that for a crowded machine of their own, and at least half of the storm's 260 changes of leader were made for it, to machines that were no better off.

Packets are what can be saved. They were counted on 3,000 witnesses in memory (`examples/traffic.rs`), for 500 rotations in a second:

| Change | Packets a node | One rotation | Half cut off, first read |
| --- | --- | --- | --- |
| None, with a step of 8 ms | 645 | 79 ms | 3.3 s |
| A step of 32 ms | 431 | 248 ms | 4.5 s |
| Radix 4, not 8 | 542 | 110 ms | 6.0 s |
| Reports linger 128 ms, not 16 | 620 | 74 ms | 3.3 s |
| Every wave enters a block at its first node | 244 | 73 ms | 4.6 s |

Only the last is large enough to matter. It makes one tree of all, so the few nodes near its root carry every rotation, and the count above is a mean that hides them. It also slows the read
that P1 depends on. None was adopted, or tried on machines. The next thing to try is that shared tree only while a node is starting many waves, and no handovers while every peer is as crowded.
