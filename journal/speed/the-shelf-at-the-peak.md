# The shelf at the peak

> Opens stalled because outcomes left memory by a timer, before the index had them. They now stay until it has them, and an open's p99 with a shelf is 66 ms, not 17 s. The shelf's own threads take 4% of the CPU, which is near their limit. The whole cost is 9 to 12%, and a vote's p99 is 20 ms longer, so both goals were missed. With the looks of level 9, a shelf adds 8 to 15% to the CPU, and under a fifth to the p99.

## The problem

In [one quiet pair of runs](the-figures-of-0100.md#the-rest-from-the-second-series) at the peak, a shelf took 37% more CPU. Opens had a p99 of 17 s, and votes of 1 s. The goal is 5% more CPU, and no longer a p99.

We could not reproduce it at a fraction of the peak. The only machine at hand had a load of over 100. At 0.3 of the peak, opens waited 38 s there without a shelf, and at a tenth the p99 was over a second either way. **So we found the cause by reading, and reproduced it only in the simulator.** The evidence from real processes is that the stall was gone with the fix. The old build was not run again beside it, so a busier disk in the first series may have had a part.

## Why opens waited

An open with a reference is screened against the index, which must have every outcome that has left memory. Outcomes left one second after their checkpoint was encoded. The index learns of them by a job on the node's one background thread. All shards take turns for one such job at a time, and each waits behind a checkpoint's syncs or a deletion. So whenever that thread fell a second behind, every such open waited. That was the known issue [J27](../fleet/bugs/j27-a-successor-with-checkpoints-to-store.md). No screen waits for a store or for the shelf's threads. But a shelf adds reads to the disk, and here also the stores' writes, and so slows that thread.

| Option | Verdict |
|---|---|
| **Keep the outcomes in memory until the index has them** | Chosen, in `a01c649f`. It changes no answer, since memory was always asked first, and nothing has to be quick |
| Scan on a thread of its own | A shard's scan would still wait for its last table, and that for its checkpoints |
| Serve all due scans first | It shortens the wait by a constant |
| A longer timer | It costs memory on every healthy node, and only moves the edge |
| Pace the shelf as a refill is paced | Opens would still stall on any other slow disk. A pack would also overdraw the allowance by 16 MiB, and hold up readers of old feeds, who share it |

Each shard may keep a 64th of the node's free memory in this way, which is about 50,000 outcomes for each GiB. Past that, the oldest leave as before, and a leader hands over. A shard whose index is being made again keeps nothing, since its opens wait in any case. A retention still frees all archived outcomes at each of its steps, so that no replica answers what the others have dropped.

J27's test has every replica take 700 ms for each background job. It was expected to fail, and now passes with its limits unchanged. `archived_outcomes_wait_for_the_index_only_while_they_have_room` counts what is kept.

## Where the CPU goes

These are single runs on the quiet machine, of `measure/shelf.py BINARY workloads/peak.toml --duration 20 --settle 5 --window 10s --profile`. The build had this entry's changes, and no LTO. The five nodes share one disk. The host was busy during the last run.

| | No shelf | Stores on that disk | Stores in memory |
|---|---|---|---|
| The nodes' CPU, s | 225 | 252 | 245 |
| Of which the shelf's threads | 0 | 9.4 | 8.2 |
| The loops | 81.8 | 89.3 | 88.2 |
| The fronts | 97 | 100 | 98 |
| An open's p99, ms | 47 | 66 | 65 |
| A vote's | 37 | 59 | 57 |
| A rotation's | 58 | 103 | 96 |
| The logs' threads were busy, s | 55 | 72 | 70 |
| Read from the disk, MB | 1,569 | 4,890 | 5,074 |
| Written | 7,080 | 9,291 | 7,034 |

## The limit

The peak logs about 55 MB a second. Three of five replicas make each pack, one puts it in two stores, and two read both back. We timed each step alone, on the busy machine.

| Step | ns of CPU a byte | Times | In all |
|---|---|---|---|
| Read the log from the disk, 20 KiB at a time | 1.6 | 3 | 4.8 |
| SHA-256 | 1.0 | 3 | 3.0 |
| AES-GCM | 0.4 | 3 | 1.2 |
| Copy into the pack | 0.2 | 3 | 0.6 |
| Put in a directory | 0.45 | 2 | 0.9 |
| Get and compare | 0.3 | 4 | 1.2 |
| | | | 11.7 |

That is 0.64 cores at the peak, or about 6% of a run without a shelf. On the same machine, at a tenth of the peak with a window of a minute, the shelf's threads took 10.4 ns a byte before any change. On the quiet one they took about 8. So they were at the limit of this design already, and most of the 37% was not theirs. We take it for the stall's retries.

`db21c81b` seals a pack where it lies, and scrubs one without decoding it. By the table it saves about 0.6 ns a byte. That is less than our runs can show, and we did not time it alone.

We guess that the loops' 7 s come from the short window, under which each shard logs its age every 0.6 s and makes a pack every 2.5 s. On the busy machine an idle fleet took 0.27 cores with that window, and 0.11 without a shelf. With a window of a minute, the loops there took 31.0 s against 30.4.

**What stands in the way** is the first row. The log is written past the page cache, so each byte is read from the disk three times: the 3.3 GB above. The log's writes are as slow with the stores in memory as with them on the disk, so we blame those reads for the longer p99. A node that has a disk to itself bears a fifth of them. The cure is to pack entries while they are in memory. That takes up to 16 MiB for each shard on each replica, unless the three are chosen before the pack begins, or packs are smaller. It would save two fifths of the threads' CPU too. We did not build it.

## A cost that no short run shows

The scrubber read all packs in four windows, however many there were. After a year at the peak, with a window of a week, that is 750 MB a second from each store, or 14 times what is written. A node now checks at most 32 MiB a second, unless it has just found a bad copy (`97962b35`). At about 2 ns a byte, that is a third of a core on five nodes. The price is that a pass takes over four weeks once there are 80 TB for each node: four months, after a year at the peak. These figures are calculated.

Seed 1100001591 then showed, at `c2334470`, that a pass could last for ever. One node led 12 shards, which made more packs than the ten a second that it checks. Each scrubber chased the end of its list and never came back to the start, so a bad copy behind it was not mended. The limit above would have brought that to real fleets, on a node that leads more than 32 MiB a second. A pass now ends where the list ended when it began. We inferred this from the seed's trace. The seed itself no longer fails even with `shelf-scrubber-chases-the-newest-pack` planted, so a script has the case: with that bug 12 of 12 packs stay missing, and without it none.

## The thread `disk-lookup`

With signers and no shelf, it had taken 23 s of a run's CPU. We profiled that load at 0.06 of the peak. Under load the thread took 1.1 s for 45,000 decisions, or 25 µs each. It collects each decision's signatures for the feed, and signs its receipt, which was the largest part. That makes 19 s in a run of 750,000 decisions. It took another 1.4 s after the load had ended, when the bench read decisions back. The bench reads at most 50,000. Neither is waste, and we changed nothing.

## Wrong guesses

- We first suspected that lookups waited for the shelf's threads, or for a lock. They share neither.
- We expected the stores' syncs on the nodes' disk to be what slowed the log. Moving the stores to memory changed a vote's p99 by 2 ms.
- We expected copies and page faults to be much of the shelf's CPU. Together they were an eighth of the packing threads', beside a fifth for the hash.

## Measured again at level 9

K78 still listed the 17 s, and [each replica now reads every pack once more](../storage/bugs/z31-nodes-dropped-what-both-stores-had-lost.md) before it drops its entries. The goal has become at most half as much again on the p99. These are three rounds of the same command, with the stores in memory, in shuffled order on a quiet machine of 32 cores. Waits are in ms.

| The nodes' data | Shelf | An open's p99 | A vote's | Commits over 20 ms, % | CPU, s |
|---|---|---|---|---|---|
| On the disk | None | 42, 42, 165 | 33, 34, 153 | 0.7, 0.3, 1.9 | 195, 200, 198 |
| | As it is | 48, 47, 47 | 39, 39, 38 | 2.8, 2.1, 1.9 | 223, 223, 214 |
| | The log is read gently | 44, 49, 41 | 35, 40, 33 | 0.6, 1.0, 0.2 | 227, 228, 221 |
| In memory | None | 36, 36, 37 | 28, 27, 28 | 0.0, 0.3, 0.1 | 200, 199, 200 |
| | As it is | 36, 38, 40 | 28, 30, 31 | 0.0, 0.1, 0.2 | 212, 214, 221 |
| | With no looks | 76, 38, 36 | 69, 30, 28 | 12.7, 0.1, 0.1 | 249, 211, 200 |

**The goal is met:** a shelf adds 5 or 6 ms to the p99 of opens and votes. The looks add nothing to it that these runs can show, and about 4 s to the shelf's threads. We did not trace the 165 and the 76. Most of the late commits come from reading the log back, since they go when that is spread out, or when there is no disk.

The gentle reading took 128 KiB at a time, and rested three times as long as each read took, for a job's first second. It is in "Try reading a pack's entries from the log gently". We took it out, since it gains about 3 ms and would give the core a clock and a sleep.

An earlier series ran on a host that withheld about 330 s of CPU from each round, against 4 s above. Its controls spread too far to judge by, but it is the reason to try that commit again if a fleet's disk is near its limit. It had a fixed order, and its gentle reading no limit of a second.

| An open's p99 on the noisy host | Runs |
|---|---|
| On the disk, with no shelf, or with one that made next to no packs | 365, 545, 45, 111, 268, 124 |
| With a shelf | 1,720, 200, 274 |
| And read gently | 47, 44, 94 |
| In memory, with no shelf | 37, 48, 48 |
| With a shelf | 105, 58, 83 |

So on such a host a shelf can still double the p99. The shelf that made next to no packs had a window of an hour. By reading, a leader judges a pack full by the size of the last pack's entries, and those of an idle start are tiny.
