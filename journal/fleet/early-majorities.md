# Why a storm held writes for half a second

> The writes waited at the gate, and the gate waited for relays that lingered level by level. A relay now reports as soon as most of its block has answered.

## Which queue

[On 100 machines](many-machines.md), `storm.toml` had a worst second of 569 to 987 ms. I had guessed that the replicas queued for a core behind their machine's witnesses.
The histograms that the nodes kept say otherwise. These are the 50 leaders', over each whole run, of which the storm is about a twelfth. The second includes the founding of its committees.

| Share of | First storm | Second | Third |
|---|---:|---:|---:|
| Steps of the loop that came over 20 ms late | 0.00% | 0.01% | 0.00% |
| Writes of the log over 100 ms | 0.00% | 0.02% | 0.02% |
| Commits over 100 ms | 0.11% | 1.20% | 0.23% |
| Commits over 250 ms | 0.001% | 0.05% | 0 |
| The storm's p99 of proposals, which do not wait for the gate, ms | 174 | 623 | 256 |
| That of opens, ms | 446 | 750 | 399 |
| A rotation's median, ms | 553 | 803 | 481 |

So **the guess was mostly wrong.** An open or a read that reveals a new epoch waits until the fleet has witnessed it, and the 1,000 committees that rotate take half of the load. The tail of the writes is the gate's wait.
The crowded machines do show in the commits, which by themselves would still miss the goal of 100 ms.

The gate was slow without a storm too. At the peak it took 90 ms on average, and **none of 347 took under 50,** though a wave has eight hops of 1 ms and half of the witnesses wrote within 5 ms.

## The cause

A relay reported at once only when its whole block had answered. Otherwise it lingered for 16 to 32 ms, then for 32 to 64, and so on, or for longer where pings had been slow.
But 6% of the witnesses' writes took over 20 ms, so a block of 47 or 375 was hardly ever complete. A relay's first report left before its branches' had come, and the answers that counted went in its second or third.
Those waits add up over the levels, so they grow with the fleet. A storm adds the collector as one more level, and a shard has one gate open at a time, so most of its rotations wait for a part of one wave and all of the next.

Our fleets in memory never showed it, because **every sync there took exactly 2 ms.**

## Options

`cargo run --release -p quorate-witness --example waits -- 1000 10` draws each sync from the times that the witnesses measured, and stalls each machine of 30 nodes for a tenth of the time. CPU and bytes are free there.
These are 1,000 witnesses in 50 shards, with one seed. Waits are the median and the longest, in simulated milliseconds, and packets are one node's in a second.

| A relay also reports | 5 rotations a second | Packets | 500 a second | Packets |
|---|---|---:|---|---:|
| Never, as before | 55; 74 | 13.2 | 126; 283 | 94 |
| Never, but its waits do not double | 53; 63 | 13.2 | 84; 136 | 96 |
| At two thirds of its block | 28; 41 | 13.9 | 57; 101 | 100 |
| **At over half** | 27; 42 | 13.9 | 50; 84 | 100 |
| At over half, and over three quarters | 21; 44 | 14.4 | 46; 83 | 105 |
| At each eighth from the half on | 21; 35 | 14.6 | 44; 83 | 110 |

One report has nearly all of the gain. Majorities of all branches make a majority of their block, so no timer lies on the way of a healthy fleet. Only the time of a report changes: the origin counts the same answers by the same rule.
Roll calls and reads, which may need everyone, are as before.

| Fleet | 5 a second, before | After | 500 a second, before | After |
|---|---|---|---|---|
| 3,000 nodes | 71; 92 | 30; 48 | 162; 321 | 53; 94 |
| 300, stalled for 30% of the time | 41; 68 | 30; 47 | 136; 276 | 53; 101 |
| 300, of which 45% are silently dead | 48; 92 | 40; 58 | 101; 177 | 67; 112 |

Among 3,000 the storm's packets rose from 86 to 94 a second, and its disk jobs from 40 to 42. `a_slow_disk_in_every_block_does_not_slow_a_rotation` fails without the change.

## On real processes it showed no gain, and a cost

300 nodes in 20 shards shared a quiet 32-core machine and its one disk, in three pairs in turn. Committees had 5 to 9 members. The CPUs waited 136 s in all for their host.

| Rotations a second | Early reports | Rotations' median, ms | Their p99, ms | One node's frames in the run |
|---:|---|---|---|---|
| 5 | Off | 46; 43; 45 | 89; 86; 114 | 109; 105; 107 |
| 5 | On | 44; 40; 44 | 85; 87; 103 | 117; 112; 108 |
| 200 | Off | 506; 496; 578 | 713; 713; 1,843 | 622; 667; 726 |
| 200 | On | 498; **688; 659** | 909; 1,393; 1,245 | **855; 898; 890** |

The higher rate overloads that machine. The change then costs 23 to 37% more frames, where the model said 7, and the median was worse in two pairs of three.
My guesses are that syncs on one disk end together, so that there is no straggler to leave behind, and that lingering had gathered the waves into fewer turns. I tested neither.

I kept the change, since a real fleet has many disks, and the histograms of 100 machines show the wait that it removes. But its gain rests on the model alone.

## What this leaves

**The change has not run on many machines, and I do not expect it to meet the storm's goals there.** The model gives 71 ms of the calm gate's 90, but only 162 of the storm's 450 or more. The rest is what the model leaves out.

- **Bytes.** The storm's records come to 2.7 MB, and each node is sent all of them. So a machine takes in 40 MB a second, and the fleet 8 GB in two seconds. The median machine's TCP segments rose from 11,000 a second to between 65,000 and 100,000,
  and 61 to 76% of its CPU was busy or stolen. The relays below the collector sent 52 MB each. A record holds its whole epoch, so sending only what changed would save most of this, at the price of a new message.
- **CPU for each record.** A profile of witnesses at 200 rotations a second is flat. The kernel takes 38%, and no function of ours over 1%.
- **Handovers.** In the seconds of the three storms, nodes gave up a shard or called themselves slow 3, 20 and 4 times. The runs refused 7, 176 and 25 opens.
  That fits [opens whose signer was removed while a copy was in doubt](bugs/needless-doubt.md), which would otherwise have been refused at once and signed by another member. I followed none through the histories.
  I left the handovers alone, since only many machines could show that a change helps.
- **A mass founding.** Between the second peak and the end of the second storm, a node opened about 185 connections, against 0 to 2 around the other storms. So the founding of 12,000 committees just before it probably had nodes suspect live neighbours.

## A test that the new timing tripped

1,500 seeds of the simulator and 1,000 of the witness's own passed. But seed 21 of `a_shard_is_lost_only_with_the_voters_that_the_status_shows` failed: its rebuild was refused.
The status had shown four survivors, and within 13 ms three wiped replicas had heard of a term, and so counted too. The order then left out survivors, and the refusal told the operator to make it again.
The code before this change fails seed 65 in the same way. So the test demanded too much. It now allows that one refusal, only if a survivor has appeared that the order leaves out, and the second order must pass.

A second model read that change, and found it as strict.

Two things are left. An empty replica that only knows a term counts as much as one with the whole log when a rebuild chooses its nodes. That matters only if the holders outnumber the replicas and every live voter is empty.
Sorting the other holders by what they have applied should mend it, and was not done.
And in seeds beyond those that CI runs, the proposal just after a rebuild is refused as `interrupted`: 3 of 400 with this change, and 4 of 1,000 without, of which 367 and 383 fail in both. In those two the test signs for the generation that a fallback read shows before the shard serves, so the refusal is right.
Before 0.9.0, seeds 189 and 383 of the first 400 failed, and a trace showed that cause in both. The test now waits until the rebuilt shard serves.
