# What holds a storm back

> The leader's window capped a storm's votes just below their rate once commits took 30 ms, whatever the CPU. That is mended, though few real runs show it. Four attempts to cut the loop's work gained too little to show. The loops are still full, so the goal of 250 ms is missed.

## The problem

In `rivals.toml` and `newcomers.toml`, rotations had a p99 of [1.5 to 2.7 s](the-figures-of-0100.md#against-090), against a goal of 250 ms. The loops were over 90% busy, and their profile by leaf was flat.

## The limit

`rivals.toml` brings 7,500 proposals, about 140,000 votes and 1,500 links a second. The figures are from the quiet runs below, with five nodes.

| | Requests a second | CPU of all five loops, for each | Part of each loop |
|---|---:|---:|---:|
| The decisions beside it | About 357,000 | 4.5 µs | 32% |
| The storm, at that price | 147,500 | 4.5 µs | 13% |
| The storm, as measured | 147,500 | About 32 µs | 94% |

The last row is what the loops used from the storm's start, less their calm rate: about 24 s for 740,000 requests. So a storm's request costs seven times a decision's, and the storm asks for a quarter more than the loops have.
That price has the proposals and links in it. Every node stores each link twice, in its replica and its witness, and a decision has nothing like that.

## By callers

These are 2,316 stacks of a lone node under a tenth of the storm, on a busy machine. A lone node forwards nothing, and has no transport. The last column says how often a fleet of five does that work.

| Work on the loop | Samples | Times |
|---|---:|---|
| Taking and pricing requests | 217 | Once |
| Preparing them, apart from the decisions' own checks | 311 | Once |
| Encoding entries | 85 | Once |
| Answering lone requests, of which 40 build the list of votes | 314 | Once |
| Applying commands | 218 | Five |
| The witness | 227 | Once in full, and four times in part |

So the leader's part looks largest in any one profile, and is about a third of the storm's cost to the fleet. To find a proposal eight times cost far less than we had thought, since only the first search waits for memory.

## The window

A shard has at most 512 KiB of [cost](rival-storms.md#the-window) behind its barriers. A vote costs 4,400, and counted for a quarter of that once sealed, though it has 200 bytes.
At a beat of 8 ms and a commit of *c* ms, a shard so takes 14,900 / (1 + *c*/32) votes a second. Its part of the storm is worth 7,900, which meets that at 28 ms. **In the storm, a commit took 32.**

We came to it when one shard with a twentieth of the storm built a backlog on loops that were 15% busy. The simulator has free CPU, so it shows the window alone. Each cell is the p99 of that shard's storm, in ms.

| The log's sync | 10 | 20 | 30 | 40 |
|---|---:|---:|---:|---:|
| Before | 50 | 85 | 761 | 933 |
| A vote on an ended proposal pays for no signature | 50 | 85 | 290 | 766 |
| **A sealed vote counts for a sixteenth** | 50 | 85 | 124 | 161 |
| Both | 50 | 85 | 124 | 161 |

A backlog also makes each request dearer, since those that wait take turns. On a lone node in a backlog, turns were 10% of the loop. So the window cost CPU too.
One entry still holds no more than before, which bounds a step. But while commits stall, a shard can now have 1,900 votes in flight, where it had 480.

## The attempts

The samples are of two runs side by side, each of a lone node with one shard and a twentieth of the storm, on a busy machine. A run has 3,300 to 4,100. The attempts touch different callers, so each has its own samples.

| Attempt | Commit | Samples before | After | Verdict |
|---|---|---|---|---|
| The leader's witness hashes a link once, and not again at each publication until the log marks it | `3f20298a` | 144; 167 | 61; 56 | Kept. It is 2.5% of that loop |
| A vote's proposal is found once as it is prepared, and answering it copies no signatures | `0e479ed7` | 158; 207 | 99; 76 | Kept, though the whole rows of preparing and answering show no gain |
| The votes and proposals that another thread has decoded are prefetched | `96bc4b44` | 187; 236 | 249; 247 | Lost, and reverted. With three nodes, four pairs gave 224 to 276 before and 304 to 339 after, while the decisions' own rose by a fifth |
| A backlog is searched for late requests only once one can be late | `42ef7bbc` | 128; 80 | 3; 1 | Kept. It had been up to 7% |
| A late vote pays for no signature | `75714c14` | | | Lost. It adds nothing to the next |
| A sealed vote counts for a sixteenth | `c7ffbaae` | | | Kept |

## On a quiet machine

These builds have no LTO, and the host was busy during the first row. Each row is one run of `rivals.toml`, and waits are in ms. All 7,500 rotations executed, and nothing was refused or wrong.

| Build | Loops' CPU, s | Mean commit | Bystanders' worst second | Rotations' p99 |
|---|---:|---:|---:|---:|
| Before, at `8a175d41` | 48.9 | 32.5 | 177 | 3,097 |
| The first three attempts | 46.7 | 31.6 | 111 | 2,408 |
| And a late vote's price | 46.8 | 32.7 | 128 | 2,802 |
| And the sixteenth | 42.9 | 29.0 | 113 | 1,221 |
| Before, with another seed and under `perf` | 44.0 | | 116 | 1,843 |
| The first three attempts, likewise | 44.4 | | 127 | 1,819 |
| `c7ffbaae`, in a later sitting | | | 137; 110 | 1,999; 1,139 |

**So the first three attempts are within the noise, and the window's gain on real processes is not established.** It gave 1.1 to 2.0 s in three runs, against 1.8 to 3.1 in five without it.
The later sitting's runs without it were lost. Its one pair of `newcomers.toml`, on a busy host, went the other way: 2,023 with it, and 1,565 without.

That sitting also took 2,691 stacks of the five loops among rivals. They are the better profile, since the machine was quiet and the storm whole.

| Work | Part of the loops |
|---|---:|
| Applying commands: votes 6%, executions 3%, proposals 3%, and prefetching and the rest 9% | 21% |
| Taking, pricing, preparing, encoding and answering requests of all kinds | 26% |
| The witness | 11% |
| Applying decisions | 8% |
| Sockets, frames and handing out answers | 10% |
| The store and ticks | 3% |
| Not sorted | 20% |

## Not built

| Step | The most that it could save | Why not |
|---|---|---|
| Answer with a tally | 2% of a lone node's loop, and under 1% of a fleet's loops. Where votes are forwarded, 8% goes on decoding the replies' epochs | The API of 0.9.0 promises the proposal and its votes, so it takes a new field in three clients |
| Carry the votes in sheaves | The first row by callers, which is under a tenth of the storm's cost | Rows take no turns, and turns are what lets a removal through a flood |
| Let followers fall seconds behind in a storm | Four fifths of the applying, while it lasts | A failover would then wait for all that |

## What stands in the way

With the wider window, the loops still ran for 89 to 96% of five seconds, and the fronts' meters held up to 42,000 requests. That backlog is the rotations' p99, and the full loops are the bystanders' wait.
To meet both goals the storm must cost about half of what it does. No part has much over a quarter of the loops, and each is spread over many small steps. So we expect no further cut of this kind to do it.

The work has to leave the loop. The witness shares no state with the replicas, and could have its own thread. Followers could apply on others too, or a node could have a loop for each few shards.
`perf record --call-graph dwarf,48000` on the nodes' main threads gives the stacks. The scripts that fold them are in `75714c14`.
