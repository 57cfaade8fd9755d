# Crowding: a hot committee on a small, shared machine

> A node that waits for a core gets larger batches and fewer shards.

## The problem

`peak.toml` puts 11% of its decisions on one committee, and picks another every 10 s. That is 5,500 decisions and up to 125,000
requests a second through one leader, on a machine that also holds two to five other nodes. Release 0.1.0 had a p99 of 6 s on 976
one-core machines, and of 44 ms on 100 two-core ones, where the busiest were 98% busy and the median 41%.

A profile of a follower that checked a quarter of those signatures had them at 6% of its core. The rest was flat, and half of the machine's
time was outside the process: packets, syncs and wake-ups. A node costs 0.15 to 0.2 of such a core at any rate at which it beats.
So the design has to save packets, and hardly anything else counts.

## The design

Nothing is central. Each node reads from the scheduler how long its loop ran and how long it *waited* for a core, and every frame and
every batch of answers carries that. Waiting is how a node sees its machine: other nodes, the kernel and strangers. In order of strength:

| From | What happens |
|---|---|
| The plan | A machine leads as few shards as it can. With over two nodes a core, the beat is 8 ms and not 4 |
| 9% waiting | Clients leave gaps between batches, of up to 8 ms. So do nodes that forward, unless a frame is going anyway |
| 25% and 45%, at a leader or at its follower | The beat becomes 8 ms, and then 16 |
| 25% to 45%, drawn by each client | A client sends a busy shard's writes to a follower for 2 to 6 s. That checks them, and passes them on in one stream |
| 30% for 0.5 to 0.9 s | A light shard is handed to a replica with room. A heavy one stays, since it would crowd any machine |

Replicas never move for load. A move copies a shard's history, which takes longer than a committee stays hot.

## What was measured

A cell shares five machines with other cells, and with nothing else. So ten machines can stand for the hot part of any fleet. They got one committee at
5,500 decisions a second, moving every 10 s, and light traffic on every shard from another client. Each row is one run of about 30 s, with waits of votes in
ms. Hosts differ by the hour, and like runs by a third, so compare within a table. In the real workload the hot committee's p90 or so sets the overall p99.

Ten one-core machines with three nodes each, and 24 clients of the hot committee. The first five rows have only the light traffic's figure.

| Build | Hot p50 | Hot p99 | Light p99 | Handovers |
|---|---:|---:|---:|---:|
| Gaps from 20%; detours from 40%, forwarded packet by packet | | | 1,368 | 35 |
| Forwarders leave gaps too; detours from 25% | | | 80 | 32 |
| The same with no handovers, as are all below | | | 57 | 0 |
| Detours from 8% | | | 91 | 0 |
| No detours | | | 483, and 14,680 for opens | 0 |
| Gaps from 10%, some minutes later | 55 | 852 | 283 | |
| Gaps twice as long | 57 | 3,080 | 227 | |
| A beat of 8 ms | 31 | 210 | 90 | |
| Both, and checkpoints at a low priority | 31 | 299 | 203 | |
| That with detours from 15%, at the usual priority | 32 | 240 | 118 | |

**One core is not enough.** In every row the hot cell's machines were about 70% busy, and their host withheld another 20 to 25%. All of the last five
refused opens as too late, from 96 to 6,848. These runs came before connections stopped using BBR, which may have added stalls, and were not repeated.

Ten two-core machines with six nodes each:

| Build | Clients | Hot p50 | Hot p99 | Light p99 | Cores used |
|---|---:|---:|---:|---:|---:|
| Gaps of a sixth of the waiting, no handovers | 24 | 32 | 430 | 64 | 12.4 |
| With handovers | 24 | 31 | 117 | 51 | 12.2 |
| No detours | 24 | It finished 2,617 a second | | | 11.1 |
| Gaps of a third | 24 | 30 | 84 | 47 | 12.1 |
| The same | 12 | 24 | 71 | 38 | 11.6 |
| A beat of 8 ms, doubled from 25% (two runs) | 12 | 24; 22 | 63; 57 | 39; 36 | 8.9; 9.9 |
| Cells out of phase (two runs) | 12 | 27; 25 | 79; 54 | 41; 38 | 9.6; 10.0 |
| **That, with the beat kept at 8 ms** | 12 | 19 | 44 | 28 | 9.8 |

The first six runs had a bug, since fixed, that could space syncs on a sound disk. Five four-core machines with twelve nodes each ran beside the last five. Their hot p99
was 51 to 71 ms in all seven runs, whatever was changed.

Two losers are in "Try cells that beat out of phase, and checkpoints at a low priority". Neither gained more than the noise, and both were taken out.
The switches for the other rows are in the parent of "Remove the switches of the experiments on crowding".

## Wrong guesses

- **That a detour spares the leader.** At first it only moved the signatures. The follower had time, so its clients left no gaps, and it passed on each packet as it came.
  The leader got more packets than before.
- **That the hot shard should move.** It made 79 handovers in 30 s, and opens waited for up to 19 s. It takes its own packets wherever it goes.
- **That `/proc/stat` shows a machine's load.** It samples at each kernel tick, and the beat keeps step with those.
- **That nodes which all seal at one instant collide.** They do, but setting each cell's beat apart from the next changed nothing.
- **That a longer beat always helps a crowded machine.** From 4 to 8 ms saved a fifth of the CPU. Going on to 16 at the same waiting only added to the tail.
- **That the worst second was the hot committee's move.** It came 30 s after the nodes had started, which is when all their scrubbers began their second
  pass. Each node now draws its own interval. Single bad seconds remain, at other times, so that cause is likely but not proven.
