# Where the time goes

> With 3,000 nodes at the peak, a write takes five times what the hardware needs and the nodes use ten times the CPU. Half of that CPU is witnessing, the machines mostly wait, and the last ones are those whose hosts withheld their cores.

## Before and after level 9

This is the second round of [the last runs](../fleet/three-thousand-at-level-9.md#the-third), which had the most theft: 3,000 nodes on 100 machines of four cores, with `6d96dea4` and then `ddb3f712`. Waits are in ms, and are the typical one and the slowest 1%. *Machines* gives half of them, 90% and the last: for a boot when they had finished, and for a stage what it took on them on average.

| Phase | Limit | 0.10.0 | Its machines | Level 9 | Its machines |
|---|---:|---|---|---|---|
| **A first boot** | The last start, and 100 | | 11,300; 11,500; 12,000 | | 7,500; 7,800; 8,000 |
| The processes start | | | 1,300; 2,000; 3,900 | | 1,500; 2,000; 3,400 |
| **A write** | 9.6 | 70; 2,507 | | 51; 285 | |
| The front reads and verifies | 0.01 | 0.8; 14 | 1.5; 2.3; 4.8 | 0.8; 12 | 1.2; 2.8; 9.4 |
| Queued for the beat and the clocks | 2.9 | 13; 238 | 27; 115; 395 | 9; 96 | 14; 29; 159 |
| Commit | 3.7 | 35; 218 | 36; 73; 217 | 30; 143 | 26; 47; 544 |
| Of that, one write of a log | 0.8 | 5.0; 79 | 8; 24; 77 | 4.5; 70 | 7; 18; 70 |
| **A rotation** | 40 | 401; 2,474 | | 189; 528 | |
| Of that, one write of a witness | 0.8 | 8.7; 171 | 12; 43; 86 | 8.4; 181 | 11; 36; 111 |
| Answers held at the gate | 15 | 186; 777, and 357 times | 177; 266; 619 | 168; 494, and 107 times | 133; 197; 393 |
| **The nodes' cores** | 6 | 100 | | 62 | |

| Percent of all cores' time | Computing | Sending and waking | Working for the disk | Other programs | Waiting for the disk | Waiting for the host | Idle |
|---|---:|---:|---:|---:|---:|---:|---:|
| The peak, 0.10.0 | 14 | 6 | 13 | 12 | 10 | 22 | 24 |
| The peak, level 9 | 9 | 4 | 11 | 9 | 9 | 20 | 40 |
| The peak, 300 nodes | 5 | 2 | 8 | 8 | 8 | 14 | 56 |
| A first boot up to its 90%, 0.10.0 | 15 | 5 | 6 | 19 | 3 | 15 | 38 |
| A first boot, level 9 | 18 | 6 | 8 | 21 | 4 | 17 | 26 |
| A start under load after a power cut | 18 | 7 | 11 | 28 | 3 | 13 | 20 |

The limits are counted [as before](#how-the-limits-were-counted), from a bystander's round trip of 2.9 ms and its sync of 0.8 beside 300 nodes. A rotation now needs two waves. The six cores are the tester's count: 1.5 for the decisions, and one wake and sync of each node for each rotation.

**The last machines were the robbed ones.** The three slowest commits were on machines that lost 48 to 51% of their time, and a machine's write of its log follows its theft with a correlation of 0.87. In a boot all wait for the slowest.

## What stands in the way

| Goal that is missed | The obstacle | The measurement |
|---|---|---|
| 40% of 0.10.0's cores | The replicas alone take 30 of the 40, and each wake of a witness runs cold code | 300 nodes take 35 cores. With no rotations, the witnesses of 3,000 still take 16, at 48 wakes a second each. [No part of a wake is large](what-a-wake-costs.md#what-stands-in-the-way), so only one witness for each machine would halve it |
| Seven syncs a second, and two without rotations | [A rotation needs two synced rounds](../consensus/two-rounds-are-needed.md), and a lease reaches only a second ahead | 8.2 and 2.3, where the design gives 5.3 and 1.3. A new leader's first mark is a wave of its own, and there was an election every two seconds. The rest is not counted by cause |
| Ten elections a minute, and a p99 of 50 | The hosts, and [verdicts that still follow noise](lasting-loads.md) | 300 nodes had 10 to 22 a minute on these machines. A bare round trip had a p99 of 24 ms beside them, and a sync of 21. No run had quiet machines |
| No write waits a second in a storm | Every node stores each of 1,000 epochs | The nodes still send 12 GB, and a rotation waits 4 s at the collector. Sending only an epoch's changes is not built |
| Nothing refused at twice the peak | Not traced | One run of three refused 22,021 opens. Its hosts took the most, 19% |
| Two seconds when a zone is lost | Its return, which is not traced | It held requests for 2.5 to 11.4 s, and the loss for 1.4 to 3.5. In the second cluster, the machines were 75% busy for 2 s with about 10,000 new connections |
| Ready 5 s after the last start | The slowest node's opening of its data, and perhaps the clients' fallback reads | [An opening took up to 6 s](bugs/z84-a-large-fleet-is-slow-to-be-ready.md#on-100-machines). Under load the machines were 64% busy until they were ready, though the meter's polling is part of that |
| Calm rotations within 1.3 times those of 0.9.0 | The commit that activates a seal | [1.4 times](the-mark-in-the-second-wave.md#five-real-nodes-against-090) on five nodes |

## At level 8, on machines of eight cores

This is the code of 0.10.0, shortly before its freeze, carrying `peak.toml` and `storm.toml` at 50,000 decisions a second. It ran as 3,000 nodes on 100 virtual machines of eight AMD EPYC cores, and is the second of [two runs](../fleet/slow-turns.md#on-100-machines). `measure/fleet.py` recorded it, and `measure/phases.py` counted it.
Commit `387d1988` has the table from before [slow turns](../fleet/slow-turns.md), with 107 cores, and [the other runs](../fleet/many-machines-again.md) push the fleet further.

Waits are in ms. *Machines* gives half of them, 90% and the last: for the boot when they had finished, and for a stage what it took on them on average. *Shares* are percentages of all 800 cores' time, in this order: computing, sending, working for the disk, other programs, waiting for the disk, waiting for the host, and idle.

| Phase | Limit | Typical; slowest 1% | Machines | Shares, or what it waits for | Why the last were last |
|---|---:|---|---|---|---|
| **Boot,** until every node is ready | 750 | | 8,000; 8,300; 8,800 | 8, 3, 5, 15, 3, 14, **53** | They waited for others, with all the rest. Theft explains nothing, at a correlation of 0.03 |
| The processes start | 700 | | 700; 1,300; 1,900 | | Slower machines: four of the last five lost 43 to 51% of their time to the host |
| **A write at the peak** | 7.3 | 35; 142 | | 6, 2, 8, 7, 7, 14, **56** | |
| The front reads and verifies | 0.01 | 0.7; 8 | 0.7; 1.6; 2.4 | Computing | |
| Queued for the beat and the clocks | 2.2 | 9.6; 84 | 12; 19; 31 | A beat of 8 or 16 ms, and a round trip | |
| Commit | 2.9 | 18; 88 | 21; 28; 36 | The replicas' logs, and round trips | Slower machines: the last five lost 20 to 36% |
| Of that, one write of a log | 0.7 | 3.2; 45 | 4.4; 13; 30 | The disk, which 30 witnesses share | The same. The correlation is 0.95 with theft, and 0.31 with work |
| The client's round trip, and the wait for the front's turn | 2.2 | About 7, by subtraction | | | |
| **A read at the peak** | 4.4 | 37; 138 | | It waits with its batch | |
| **A rotation at the peak** | 42 | 189; 485 | | | |
| From its seal to its activation | 23 | 167; 308 | 140; 174; 216 | Two majorities of 3,000 nodes | |
| Of that, one write of a witness | 0.7 | 6.6; 79 | 7.5; 22; 52 | The disk and a core, since 30 sync at once | |
| Answers held at the gate, most behind an expiry | 12 | 194; 656 | 195; 242; 324 | A slow turn, and a majority | |
| **A write, over a storm's run** | 7.3 | 44; 1,204 | | 10, 4, 8, 8, 6, 16, **47**. In its worst second, 56% was busy and 18% stolen | |
| Its commit | 2.9 | 25; 206 | 28; 54; 267 | | Not theft, at 0.11. Four of the last five had round trips of over 20 ms in one try of ten |
| **A rotation in the storm** | 42 | 1,278; 2,769 | 815; 1,169; 1,778 for the seal | The witnesses, whose loops waited for a core twice as long as they ran | Work that was done again: the fleet sent 21 GB, and 12 in a smooth storm |
| **The nodes' cores at the peak** | 2.8 | 87 | | The 2,750 nodes that only witness take 55, followers 20 and leaders 13 | |

### How the limits were counted

A bystander on each machine timed a datagram to its neighbour and a sync of one block. The best medians under load were **2.2 ms** and **0.7 ms**, with 300 nodes. In this run they were 2.8 and 0.9, with p99s of 29 and 19. So the bare machines alone would give a write a p99 of several tens of ms.

- **A write** needs the client's round trip, one for the clocks, and one with a sync for the commit. Its signature takes under 0.01 ms. A read needs two round trips.
- **A wave** goes down and up five levels, which is five round trips and a sync. That takes the tree as given.
- **A rotation** is a write, two synced waves and one for its mark.
- **The boot** is the measured start of 30 processes, and four waves.
- **The cores** are 50,000 decisions at [the roofline](roofline.md) of 29 µs, and 2.7 rotations a second at the 160 µs that a witness takes for one on a quiet machine.

### How the shares were measured

`/proc/stat` gives the waiting, and each thread's own counters the rest. *Sending* is the loops' and fronts' time in the kernel, so it includes their sleeping and waking. The disk's work is that of the nodes' disk threads and the kernel's workers.
*Other programs* are the machines' tunnels and their agent, and in the boot also the meter's polling, which took 8%. The boot's shares end at its 90%.

The nodes count a stage once for each batch, in coarse buckets, so its quantiles are interpolated and do not add up exactly. The rows in bold are the clients' own, for each request.

The cores were idle for half of the time, and yet the nodes' threads waited for one about as long as they ran: 93 cores' worth against 87. A wave wakes all 30 nodes of a machine in the same instant.

### What stood in the way

| Obstacle | The measurement | What to try |
|---|---|---|
| Every node stores every record, and 30 share a machine | On the same machines, 300 nodes took 39 cores and had a p99 of 60, where 3,000 took 107 and had 136 | One witness for each machine, or a witness's syncs spread in time |
| The hosts | The bystander's round trip and sync above | Machines of our own. Until then no tail here is ours alone |
| A rotation takes three waves | Its median was 170 to 202, against 83 to 107 in 0.9.0, with the same witnesses' syncs of 6 to 7 ms | [The sweep that records its orphans](../consensus/storing-the-passage.md#options) would save one |
| A storm sends whole epochs, and then some of them again | 12 GB when smooth, and 21 to 32 in six others | Count frames by kind, and send only what an epoch changes |
| A boot waits for a timer | All nodes become sure within a second of each other, after seven in which half of the time is idle | Repeat a roll call when a late node is first heard |
