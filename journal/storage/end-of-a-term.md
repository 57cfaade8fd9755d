# A segment that ended with its term

> How a lost segment that ended with its term is proved, and when a retention cannot explain a hole.

## The problem

Seed 20401859 lost an acknowledged decision with two wiped disks of five. The last holder had also lost a segment, entries 244 to 275. The old leader had
them all, and never lent them. A lender must show that it has the same log, and the holder could name only entry 276: the *next* leader's first, which the old one had
never seen. The shard waited for 28 s, until the simulator's operator gave the log up. That was the third lost disk.

## Options

None was raced.

| Option | Verdict |
|---|---|
| Count every log that is given up as a lost disk | True to the docs, but the seeds would then excuse any repair that fails |
| Take the entries that follow the last good one at the lender | A deposed leader has other entries there |
| Have each leader's first entry name the term before it | Exact. But entries have had one format since 0.1.0, and old logs would still lack it |
| **Work the term out** | Chosen. If the entry after the hole opens term T, and one before the hole is of T − 1, the hole is of T − 1 |

With that change alone, the seed's own commit mends the segment and passes. `sim/tests/scripts/lost_segments.rs` has the schedule, and the one in which the old leader must not lend.

## What is left

If the election skipped a term, as after a split vote or a power cut, a leader of the skipped term may have written the hole. The holder's disk is the same either way,
so it waits, and giving up counts as a lost disk. The simulator counts it in that one case. The third option would end it.

## Two more suspects

**Seed 9100707** refused the retry of a proposal that had executed. The fleet committee rotated while three nodes of seven were cut off. Three of the four holders were wiped, and
the fourth was cut off. The retired key then wrote that one off, which made four lost disks of seven. That is a [twin](../consensus/twins.md), and the simulator now lets a retired key name
only a disk that can be spared.

**A retention could hide a missing outcome.** Once anything had been dropped, the feed called every hole the retention's gap, and the node did not count it as damage.
It takes another fault to make such a hole, but [0.3.0 had one](parts.md).

| Option | Verdict |
|---|---|
| Keep the last dropped number in the state | Exact. But replicas that upgrade from different checkpoints would have to agree on it |
| Any earlier outcome in the archive shows that this one is due | A stray copy of a dropped outcome would keep a sound node unready |
| **An earlier outcome whose submit-by time is later than all that were dropped** | Chosen. The state has that time already, and no dropped outcome passes |

A hole among the very oldest outcomes that are kept, with no such outcome before it, still reads as the retention's gap. `feed::nor_does_it_excuse_the_oldest_outcome_that_it_keeps` is expected to fail.

## A segment that holds a whole term

A reviewer lost a segment in which a term both began and ended. No earlier entry of that term is left, so the holder cannot name the lost ones, and the old leader lends nothing
although it has them all. The shard waits, and giving the log up would be one more lost disk. The simulator takes this for a skipped term, so seeds cannot find it.
An `Elected` entry that names its predecessor's term would close both cases. [Twins](bugs/j16-segment-with-a-whole-term.md) later closed them, unless the twin is lost too.
