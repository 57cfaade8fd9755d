# What 3,000 nodes on one machine still pay

> The boot's goals are met, once links give their buffers back. The pileup's is missed because of the one disk.

All runs had a quiet 32-core machine, and the 50 shards of [the new default](shards-by-load.md). [Scale](../../docs/scale.md) has the three last runs, of `db03f51b`.
Three earlier runs of `a7c05ded` founded in 32, 29 and 30 s, and restarted in 38, 27 and 26. Their pileups had a p99 of 1,835, 2,179 and 1,769 ms for votes, and over 10 s each time for opens.

## Rests

A loop on a crowded machine rested between its turns, which had made a boot with many shards quicker. One build had a switch for that, and ran once with each setting.

| Rests | Founding, s | Restart, s | GB | Pileup: votes' p99, ms | Opens' p99, ms | Seconds with a p99 over 250 ms |
|---|---:|---:|---:|---:|---:|---:|
| Always | 29 | 31 | 35.5 | 1,630 | 10,551 | 12 |
| Until the node is ready | 30 | 26 | 35.3 | 3,031 | 10,289 | 8 |
| Never | 31 | 31 | 36.5 | 1,417 | 1,704 | 7 |

I had guessed that the rests caused the pileup's tail. They only seem to draw out the recovery from it, and single runs say little, since one build's p99 varies threefold.
They now end once a node is ready. They stay for the boot, where they saved 1 GB and six connections a node, and because a fleet may still ask for 600 shards.

## Memory

A lone node with a roster of 3,000 holds 7.9 MB, and one in the fleet held 11. A node sends 1.6 MB over 37 links while it boots, and each link kept two buffers of up to 64 KiB for good.
A link that is not busy now gives a large buffer back at once (`a9468256`). Together with one read buffer for all links and one list of peers for its three holders, that took the idle fleet from 33.0 GB to 28.6.
The three were not measured apart. The peak fell only from 35.3 to 33.6, so most of the peak is something else. With the kernel's part the machine still lacks 35.1 to 36.4 GB.

Each process also holds 1.07 MB of relocated constants, or 3.2 GB in all. A binary at a fixed address would share them, but would give up the random layout of its code, so I did not try it.

## The pileup

Calm seconds have a p99 of about 30 ms. Each of the three rotations then takes 1.2 s or more, and the busiest committee waits for it.

To find the floor, 3,000 bare processes each appended to two files and synced them in turn, all at one instant. The 1,501st finished after 262, 282 and 292 ms. So **a rotation that all witness at once cannot take under 250 ms on this disk.**
Writing over old blocks, or directly, was no quicker among 600 writers on a busy machine.

The nodes take over four times that floor. I had suspected their CPU, since the load takes 15 to 18 cores, and the handovers of leaders that are short of it.
`ae4f8a65` has switches to tell those from the disk, and `207fb965` takes them out. Each row is one run, and each pair of rows shared a fleet. Waits are in milliseconds.

| Data on | Switch | Votes' p99 | Opens' p99 | Rotations' median | Elections | Cores |
|---|---|---:|---:|---:|---:|---:|
| The disk | None | 2,572 | 3,424 | 1,393 | 101 | 18 |
| The disk | No handover for lack of CPU | 2,179 | 10,355 | 1,278 | 66 | 16 |
| The disk | That, and 41% of the witnesses sync 0.3 to 1.6 s late | 537 | 819 | 975 | 13 | 15 |
| The disk | Those, and the other witnesses spread over 0.2 s | 440 | 930 | 1,016 | 21 | 15 |
| Memory | None | **24** | **27** | **83** | 25 | 10 |
| Memory | No handover for lack of CPU | 33 | 33 | 80 | 20 | 10 |

**The cause is the disk.** Where a sync is free, the same nodes on the same cores meet the goal nine times over. So both suspicions were wrong.

The floor had been measured on an idle disk, but the logs of the 250 replicas already give it 41,000 to 46,000 writes a second. When 3,000 witnesses join in, its rate *falls* to between 20,000 and 25,000.
Every log then waits with them. About 35 times in a run a node takes its own disk for slow, and each handover or election needs more syncs. Peers also suspect each other, and connections are opened at up to 2,200 a second in place of 200.

Late syncs cut the tail fourfold, and still miss the goal. They would slow every rotation once a tenth of the fleet is down, and they help only where thousands of nodes share a disk. So nothing was kept.
I did not try a slower beat for the logs of such a machine, which would leave the disk to the witnesses.

Where opens wait 10 s, they end as `too_late`. That fits those [whose signer was removed while a copy was in doubt](bugs/needless-doubt.md), and runs with more elections had more of them.

### Counting the syncs

A trace of one witness shows **four syncs for a lone rotation,** and so 12,000 in this fleet. The record's batch is synced in the segment, and then in [its twin](../storage/bugs/b11-one-bad-sector.md).
Between 0.3 and 0.7 s later the idle store adds an empty batch, with two more. A pileup of 40 proposals makes one wave, so none is wasted.

These runs had `dc884280`, and a switch that put the empty batch off by 2 to 10 s, differently for each store ("Try a later empty batch, and a switch for the relays' early reports"). The five on the disk shared a fleet, and took turns. Time ran out before the sixth.

| Data on | Empty batch | Votes' p99, ms | Opens' p99, ms | Rotations' median, ms | Mean job of a witness's disk, ms | Writes of all logs, thousands | Elections |
|---|---|---|---|---|---|---|---|
| The disk | After 0.3 s | 2,998; 1,106; 1,450 | 3,473; 1,212; 1,827 | 1,835; 1,204; 1,098 | 516; 328; 457 | 132; 131; 150 | 122; 34; 46 |
| The disk | Later | 522; 1,139 | 565; 1,663 | 623; 655 | 210; 284 | 132; 142 | 27; 32 |
| Memory, only as a diagnosis | After 0.3 s | 27 | 34 | 69 | 0.1 | 180 | 14 |

So it is the disk again. The empty batches of the quick witnesses compete with the first writes of the slow ones, and putting them off about halves a rotation. The goal of 250 ms is still missed at least twofold.

**No sync was removed.** The twin's tells a damaged last batch from a torn one. The empty batch does the same once the twin is lost too, and a later one would leave that case open for seconds. I would not pay that for a gain
that needs thousands of nodes on one disk.

## A light load

60 nodes in 20 shards played a tenth of `peak.toml` for 18 s. The two builds ran in turn.

| Build | Nodes' cores | Writes' p99, ms |
|---|---|---|
| 0.7.0 | 11.2; 11.4; 11.4 | 27; 22; 25 |
| `78c85762` | 4.8; 4.7; 4.9 | 34; 34; 34 |

## Witnessing

`measure/witnessing.py` counts frames by a metric of their own, since the bench's probes go to random nodes. With the probes, a node's writes rose from 91 to 168 a second between the two rates.

These are three runs of `78c85762`, with `--rates 100 2500 --size 5 9`. They are means for a second, over the nodes that hold no shard in a fleet of 64. The collector sends up to 600 frames.

| Rotations offered | Executed | Frames | Synced writes | Rotations' p99, ms |
|---:|---|---|---|---|
| 100 | 99; 99; 99 | 82; 86; 83 | 41; 43; 42 | 69; 68; 76 |
| 2,500 | 2,194; 2,253; 2,252 | 67; 58; 55 | 34; 29; 28 | 214; 144; 150 |

With committees of 5 to 31, one run of an earlier build reached only 1,462, and was void. That run gave these:

| Rotations a second | Frames | Synced writes | Millicores | Rotations' median, ms |
|---:|---:|---:|---:|---:|
| 5 | 9 | 6 | 6 | 11 |
| 99 | 80 | 40 | 49 | 51 |
| 493 | 89 | 46 | 81 | 70 |
| 1,462 | 103 | 33 | 156 | 680 |

So a turn costs about 1 ms, and a record about 80 µs.

At five rotations a second, three pairs gave 0.7.0 a median of 10, 10 and 10 ms, and this build 11, 12 and 10. But the slowest of about 30 took 14, 17 and 19 ms against **26, 21 and 38.**

The likely cause is the light nodes' pace. Each of those rotations brings about 40 votes within 100 ms, which can start its leader's beat, and the last vote then waits up to 16 ms for a seal.
On a busy machine, 69, 94 and 98 of about 2,100 batches were queued for over 5 ms, against 4, 1 and 0 with `QUORATE_PACE_MS=4`. The waits themselves were too noisy there to compare.
That pace is what halves the cost of a light load, so it stays.

## A collector that has died

Every wave of a storm waited behind the dead collector until it was suspected, after 400 ms. The node before it now stands in as soon as it has to ping, after 100 ms (`46b67949`).
If the collector was only slow, two trees run for a moment, and relays merge the waves that meet.
