# What a wake costs, and which ones can go

> A witness's loop now wakes two and a half times for a wave, and an idle witness six times a second. A light follower syncs once for a batch. What is left is about 140 µs of cold code for each wake, in which nothing is large.

## The problem

On [100 machines of four cores](../fleet/slow-turns.md), 3,000 nodes took 91 cores at the peak. The 2,750 plain witnesses took 56 of them, and each woke 244 times a second. The 250 replicas took 34.
Other entries cut the number of waves. This one is about the price of each wave, each batch and each idle second.

**The limit.** A wave needs three wakes of a witness's loop: the wave comes, the disk has finished, and on average one report comes from below. It needs two frames and one write.
A follower needs two and a half wakes for a batch: the entries, the disk, and a question for its clock at every second beat. It needs one write. An idle witness needs two ticks, one answer to its lookout, and one round of gossip a second.

## How it was measured

The machine had about four runnable threads for each core, so only counts and runs side by side say anything.

- Real fleets had 150 nodes in five groups of 30, and each group had four cores. Wakes are each thread's voluntary switches, and CPU is its `schedstat`.
- The simulator now counts each machine's steps, frames and syncs. [`wakes.rs`](../../crates/sim/tests/wakes.rs) pins the counts.
- A profile and traces of system calls came from the run of 3,000 nodes.

## A witness

`e6825039` and a build with the five changes below ran at the same time, on the same cores. Each had 50 shards and 100 plain witnesses. This is one pair.

| For each plain witness, in a second | Before | After |
|---|---:|---:|
| Idle: wakes | 10.9 | 6.2 |
| Idle: µs | 1,271 | 965 |
| With 3.3 rotations: the loop's wakes, and its µs | 29.4 and 4,939 | 26.3 and 4,437 |
| The front's | 4.9 and 323 | 2.1 and 220 |
| The disk thread's, for each write | 9.8 and 352 | 8.8 and 316 |

The front's figures under load include a client that keeps a connection alive.

| Change | What it gains by itself |
|---|---|
| **The scrubber rests in a large fleet.** That was [Y189](bugs/y189-every-witness-reread-its-store-twice-a-minute.md) | Ten cores of 3,000 nodes while a pass lasts, and passes are a fifteenth as frequent |
| **A write does not end the doze.** It had brought a refresh of the metrics, and a round of housekeeping if any step fell within it | Up to eight of each a second, which are about 280 µs a pair. By subtraction it is most of the loop's tenth above |
| **Only the ledger that changed is looked at again.** Each record had made a node read all 50, for its homes, for gossip's digest, and for who may connect | About 7% of the loops' time outside the kernel, by the profile of 3,000 nodes. It grew with the shards |
| **The watch on the loop looks when its patience is nearly over,** and not twice a second. Tokio's wheel wakes twice for each long sleep | The front's 4.1 wakes became 1.2, which saves 134 µs a second |
| **The verifier's period ends at a tick,** and a dozing loop puts off a timer that it no longer needs | One wake a second, and one for each wave that the node relays |

A node's wait for a core is still summed over 100 ms, and one that stretches its timeouts brings the next tick forward. So a doze does not hide starvation.

A loop that stands still is found after 2.5 to 3 s, as before. After a pause of the whole process that ends just before a look, the loop now has half a second to step, where it had two and a half.

### After the second run

With these changes and fewer waves, the 2,750 witnesses took 32 cores on quieter hosts, and each woke 142 times a second. Its counts and its profile showed three more things. None of the three was timed on real processes.

| Change | What it gains by itself |
|---|---|
| **A relayed call brings its own ping to a quiet hop.** A hop has no answer of its own, so the witness pinged it 100 ms later. That was 4.5 pings and pongs a second for each witness, on noisy and quiet hosts alike, and nearly as many as twice its relayed calls | Thirty relayed reads cause 6 such messages, where they caused 200. Each hop saves one frame and two wakes. By calculation that is 1.3 cores. A dead hop is suspected as soon as before |
| **A dozing node without replicas computes its status when a survey comes,** and not twice a second. The status is so also newer | The round trips in it alone were 2.6% of the loops' time outside the kernel |
| **A reading of the load is compared with the peers' only if it could show starvation.** Each of about 20 readings a second had sorted all the peers four times | Part of the 4.6% that went on collecting lists. It changes no verdict |

## A follower

The 200 followers wrote 88 times a second, for 62 batches. An entry is stable at once only if all five replicas accept it. If the slowest missed the next beat, that beat's question for clocks told two followers of the commit.
They synced for it at once, and the entries that came a round trip later waited behind that sync. The early record could not even complete a majority, since the leader and the other two write only with those entries.

So a heartbeat now tells a sure follower only of what is stable, unless the leader wants the commit recorded. To name a lower commit is always safe. A follower that is being admitted is told all, since it must record what its leader knew.

These are simulated, with journeys of up to 2 ms. Each cell has a follower's syncs a second, and a write's mean wait and p99 in ms. Like runs differ by about 2 ms.

| Setup | Before | After |
|---|---|---|
| 50 nodes, syncs of up to 1 ms | 63; 14.7; 22 | 62; 16.6; 24 |
| Up to 8 ms, and one in ten stalls | 84; 24.3; 36 | 62; 23.3; 33 |
| Up to 14 ms | 90; 29.0; 42 | 62; 25.8; 35 |
| Up to 20 ms | 75; 36.0; 54 | 62; 32.8; 45 |
| Up to 1 ms, and a follower is down | 106; 26.8; 34 | 62; **30.9; 38** |
| Up to 8 ms, and a follower is down | 108; 31.4; 40 | 62; **33.6; 43** |
| 5 nodes, up to 1 ms | 256; 9.2; 13 | 246; 9.2; 13 |
| 5 nodes, up to 14 ms | 136; 23.7; 32 | 133; 24.6; 33 |
| 5 nodes, up to 1 ms, and a follower is down | 268; 13.1; 18 | 242; 13.4; 19 |

**The price** is up to a round trip for a write of a light shard that lacks a follower.

## Five nodes

Each of the 22 files of `workloads/` ran against `6d96dea4` and `bfb5c89f` at the same time, for at most 16 s and at up to 3,000 decisions a second. No run had a violation.
The new build's nodes took 0.82 to 1.14 times the old one's cores, with a median of 1.00. The six highest ran four times more, and gave 0.68 to 1.41, with a median of 1.04.

**That shows no difference, and could not show one under about 15%.** The machine had up to twelve runnable threads for each core, and most of the repeated runs fell far behind their load. Whether a file costs more is still to be measured on a quiet machine, by `measure/compare.py`.

## Tried, and not kept

| Try | Result | Why not |
|---|---|---|
| No heartbeat to a follower that has just had an append and has answered. It is in the commit "Try sparing a follower the heartbeats that fall among its batches" | 7% fewer frames, and 3% fewer steps | Frames would be up to 125 ms apart, where a clock is fresh for 150 |
| The program's code in huge pages, which all nodes of a machine share. The file was aligned by hand, and half of one fleet ran it | The loop took 8% less when idle, and about as much less for each step under load | Each node's resident size would grow by 45 MB, so every sum over nodes would mislead. It also needs a very new kernel. **It is the largest gain that is left** |
| The segment is filled with zeros in advance, so that its sync needs no commit of the file system's journal. A throwaway program had 30 writers on ext4 | 6.0 sleeps for a write in place of 7.2, 15% less CPU, and as many flushes. Without a journal it gained nothing | It writes each byte twice, and changes what recovery finds after the last batch |
| The twin too | 4.3 to 5.0 sleeps | Its length would no longer prove that a batch was whole. A filler that damage cannot imitate, in both files, might do instead. That is a new format |

These were priced by the profile, and not built.

| Idea | At most |
|---|---|
| Frames go straight to their links, and not through the switchboard's task | 1.3% of the loop |
| A node without replicas ticks once a second | 0.6 cores of 3,000 nodes. A loop that was a second late would then call itself paused |
| The loop writes the witness's store itself | Two wakes a write. A slow disk would then hold up the relay |

## What stands in the way

A loop's wake costs 140 to 190 µs, where a wake that finds nothing costs about 45. The kernel's sleeping and waking is 16% of the loop, and its sending 14%. The core's step is 25%, of which the witness is 11.
The rest is spread over some hundreds of functions that each miss the caches once. The allocator's share is the largest, at 7% of the time outside the kernel, since each block that it hands out is cold.
A write sleeps seven times, for [its two syncs](../storage/bugs/b11-one-bad-sector.md). So a further halving needs fewer waves for each node, or one witness for each machine.

## Wrong guesses

- **That followers beat, and so woke for nothing.** They did on the crowded machine, where leaders kept changing. None of the 200 did at full size.
- **That most of a witness's time was the kernel's.** Of the loops' 42 cores, 30 were outside it.
- **That the witnesses' pings came from slow disks.** Their number was the same on quiet hosts.
- **That the disk thread only wrote.** In one run, by subtraction, nearly half of its time was the scrubber's.
