# A distant link that loses packets moves to BBR

> At 1% loss, CUBIC held each link between regions to ten packets in flight, and heartbeats waited behind entries. Moving such a connection to BBR cut the elections from 104 and 231 to under 10, which is what the same busy machine gives with no loss.

## The problem

With [leading zones](leading-zones.md), 1% of packets lost and 10 ms of jitter, the peak's mix at only 250 decisions a second caused 104 and 208 elections, and waits of up to 10 s.

## How we measured

We ran `measure/regions.py BINARY --phases peak --seconds 20 --scale 0.005` with five nodes at 12/65/75 ms, and read `ss -tin` in each namespace once a second. Each figure is one run. The machine was very busy, with a load of 70 to 120 on 32 cores, and up to five fleets shared 12 of them. All but 0.9.0 were development builds. So compare the rows with each other, and take no median from them.

Elections are counted from the bench's start to its end, which includes its foundings and its check. The waits are those of the rig's own light load over that time.

| Build | Loss | Jitter | Elections | p99 vote, ms | Longest vote, ms |
|---|---|---|---:|---:|---:|
| 0.9.0, which has no leading zones | 1% | 10 ms | 102 | 3,342 | 7,143 |
| CUBIC | 1% | 10 ms | 231 and 104 | 3,281 and 1,796 | 5,137 and 3,513 |
| CUBIC | 1% | None | 39 | 1,277 | 1,763 |
| CUBIC | None | 10 ms | 9 | 202 | 237 |
| Always BBR | 1% | 10 ms | 8 and 6 | 205 and 198 | 297 and 459 |
| **BBR after loss** | 1% | 10 ms | 9, 8 and 7 | 241, 265 and 478 | 353, 386 and 623 |
| BBR after loss | None | 10 ms | 8 | 283 | 583 |

The checker found no violation in any run. The bench's own longest vote was 0.6 to 0.8 s in the three runs in bold, against 2.3 and 2.6 s with CUBIC.

## The cause

Nodes [ask for CUBIC](failure-detection.md#at-a-distance), which takes each lost packet for congestion. These figures are of one connection from a leader, with loss and jitter:

| | To B, 21 ms | To C, 74 ms |
|---|---:|---:|
| CUBIC's window while bytes waited, in packets | 8 to 11 | 10 or 11 |
| What it then carried, kB/s | 500 to 620 | 180 to 210 |
| What Mathis's formula allows, kB/s | 840 | 240 |
| What the load sends in a median second with no loss, kB/s | 130 to 200 | 120 to 200 |
| The same in its busiest second | 3,600 to 4,600 | 3,700 to 4,600 |
| BBR's busiest second, with the loss | 4,200 to 4,600 | 4,100 to 4,400 |

So the link to C was full at the steady rate, and the burst at the start, when the bench founds its committees, filled every link. The kernel held up to 130 kB unsent, which is 0.65 s of the link to C. Behind that is the node's own queue, which takes up to 16 MiB, and each shard may have 4 MiB on its way. Heartbeats wait in the same line, and a follower stands after 0.5 to 0.7 s. We measured the kernel's queue, and did not time single heartbeats. Every link between regions was that slow, so moving the leaders could not help.

The rig is not at fault. It keeps packets in order, and TCP saw no reordering. Jitter alone does no harm, and with loss it only lengthens the round trip that divides the window. Nor is the fault new, since 0.9.0 has it.

## The options

| Option | For | Against |
|---|---|---|
| Always BBR, or the machine's default | It is the least code, and did as well here | Its probe stalls a clean link for 200 ms of every 10 s, which is why nodes left it. Most machines default to CUBIC anyway |
| **BBR once a connection proves distant and lossy** | Clean links and single data centres stay as they were | It takes one `unsafe` call for `TCP_INFO`, and the kernel must have BBR |
| A second connection for heartbeats | It would spare elections on any full link | Entries would still wait for seconds. Not built |
| Several connections to each peer | It needs nothing of the kernel | Each adds only 0.2 MB/s to C, and frames lose their order. Not built |

`transport/congestion.rs` looks at a connection after each 32 KiB that it writes. It moves it if the least round trip is 2 ms or more, three packets were sent again, and the slow-start threshold is under 32 packets. We chose those numbers by reasoning, and tried no others. In the first two lossy runs all 16 ends of the connections between regions moved, within about 15 s of the start in the run whose log we read. None moved in the run with no loss.

The move lasts as long as the connection. A short outage can cause it on a good link, which then pays for BBR's probes until it reconnects.

## Wrong guesses

- We first expected the rig's jitter to reorder packets, but it does not.
- Our first run "with BBR" preloaded a `setsockopt` of its own, and had 104 elections. `ss` showed that it still ran CUBIC, since rustix does not call the C library. It is the second CUBIC run above.

## What is open

- **The goal of 5,000 decisions a second with no election and no refusal is not shown.** No run here was free of elections, with or without loss. In the one log that we read through, the nine were six handovers by nodes short of CPU, and three returns. A quiet machine must tell whether any remain.
- At 1,000 a second with loss and jitter, there were 11 elections, 8 handovers for want of CPU, and a longest vote of 1.2 s. Of 19,853 opens 28 were refused, and the bench counted 27 `too_late`. The same load with no loss, beside a build, had 37 elections and 4,778 refusals, so this machine could not judge that rate.
- At 70/140/200 ms and 250 a second with loss and jitter, there were 27 elections, 16 handovers for want of CPU, no refusal, and a longest vote of 1.4 s.
- No test in the suite loses real packets. Unit tests cover the rule, and only the rig covers the move.
- A link that is full for any other reason still holds heartbeats behind entries. The next step would be to bound what a leader sends by what the link has lately carried.
- Clients' connections are not moved. We did not try a kernel without BBR, or a node that is not root.
