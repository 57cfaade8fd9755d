# Y189: every witness read its whole store back twice a minute

> Mended. In a fleet of over 64 nodes, passes over the witness's store now lie up to ten minutes apart.

**Found by** a model, in a profile of 3,000 unchanged nodes at the peak.

**How it showed.** The witnesses' disk threads took 23 cores in one run, and 13 in another. The profile of the first had reads, checksums and fresh pages, where the threads should only have written. Their jobs rose from 43,600 a second to 52,200.

**Cause.** The scrubber began a pass over each store every 30 s, at 16 MiB a second. That suits a log, of which there are five copies. But all 3,000 nodes hold the same ledgers, and 30 of them share a disk.
Nodes that had started together also read together, since only the log's scrubber had a random interval. A pass drops the file from the page cache, and its steps share a thread with the writes for which waves wait.

The stores had 9 MB. By calculation, at the peak's rate of rotations they reach 500 MB within a day. Every witness would then have read without pause, which is 480 MiB a second on each machine.

**Fix.** The interval grows with the roster, so that the fleet as a whole reads each record about as often as 64 nodes would. It is at most ten minutes, and each start draws its own from the upper half of the range.
So the manual's 22 minutes for a store of 10 GiB still hold.

**Test.** `the_witnesses_of_a_large_fleet_read_their_stores_back_less_often_and_not_together` in [`wakes.rs`](../../../crates/sim/tests/wakes.rs). Without the fix, every node of 192 has made three passes in 70 s.

**Cost.** In a fleet of 1,280 nodes or more, damage to a small witness's store lies unseen for up to ten minutes, and not for 30 s.

**Left.** The first pass still begins at the start. A store of over 5 GB is still read without pause, which 3,000 nodes would reach after about a week at the peak.
