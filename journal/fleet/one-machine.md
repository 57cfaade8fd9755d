# What 3,000 nodes on one machine still pay

> The boot's goals are met, once links give their buffers back. The pileup's is missed, and lies below what the one disk can do.

All runs had a quiet 32-core machine, and the 50 shards of [the new default](shards-by-load.md). [Scale](../../docs/scale.md) has the three last runs.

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

The nodes take over four times that floor, and I have not traced why. What is known:

- The load takes 14.5 to 17.5 cores, for only 500 decisions a second. Among 500 nodes the profile was flat, with 45% in the kernel.
- A lone wave costs a node about 1 ms, so 3 core-seconds in all, and probably more with cold caches.
- Each run had 38 to 129 elections. Among 500 nodes most were handovers by leaders that were short of CPU, which cannot help where all share one machine.
- Where opens waited 10 s, that is the life of a decision. I guess that they were sent across a rotation, and stayed in doubt until their time was over.

Try first to make no handover for load to a node on the same machine. Then let the last 40% of the fleet sync later, which could take the floor to about 170 ms.

## Witnessing

`measure/witnessing.py` counts frames by a metric of their own, since the bench's probes go to random nodes. With the probes, a node's writes rose from 91 to 168 a second between the two rates.

Committees of 5 to 9 reached 2,250 rotations a second of the 2,500 offered. With 5 to 31, one run of an earlier build reached only 1,462, and was void. That run gave these:

| Rotations a second | Frames | Synced writes | Millicores | Rotations' median, ms |
|---:|---:|---:|---:|---:|
| 5 | 9 | 6 | 6 | 11 |
| 99 | 80 | 40 | 49 | 51 |
| 493 | 89 | 46 | 81 | 70 |
| 1,462 | 103 | 33 | 156 | 680 |

So a turn costs about 1 ms, and a record about 80 µs.

At five rotations a second, three pairs gave 0.7.0 a median of 10, 10 and 10 ms, and this build 11, 12 and 10. But the slowest of about 30 took 14, 17 and 19 ms against **26, 21 and 38.** I have not traced that.

## A collector that has died

Every wave of a storm waited behind the dead collector until it was suspected, after 400 ms. The node before it now stands in as soon as it has to ping, after 100 ms (`46b67949`).
If the collector was only slow, two trees run for a moment, and relays merge the waves that meet.
