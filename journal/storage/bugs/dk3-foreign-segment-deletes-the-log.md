# DK3: another store's segment made a node delete its log

**Found by** a tester of the work towards 0.4.0, a model that did not write the code.

**How it showed.** A peer's open segment, or only its twin, was copied under its own name into a stopped node's `log/`. The node took it for its log and deleted its own files.
With one other disk wiped, 70 approvals were lost and a reference was approved twice.

**Cause.** The highest number is the end of the log, and what its catalog does not name is garbage. Since [B23](b23-another-nodes-file.md) stores draw their numbers, so a peer's is higher half of the time.

**Fix.** Before it writes anything, a store looks at each gap of over 65,536 in its segments' numbers. If the segment below has no seal, in itself or in its twin, it is the end of another log, and opening fails with `Error::TwoLogs`.
The message names a file of each. It is not reported as damage, whose advice is to replace the disk.

| Option | Verdict |
|---|---|
| Refuse any wide gap | An old segment can outlive that many later ones |
| Refuse any second unsealed segment | Damage to one seal of a store without twins would stop the node |
| **A wide gap above an unsealed segment** | Chosen |

**Test.** `a_file_of_another_store_under_its_own_name_never_displaces_the_log` adds each file of another store, with higher and with lower numbers. It fails without the fix.

**Cost.** A foreign open segment with a lower number, which used to be deleted, now stops the node too. So would a segment of its own that lost its seal in both files, if the next 65,536 are all gone.

**What that left.** Two stores draw numbers within 65,536 of each other about twice in a million, or three times in 100,000 if both were upgraded or restored. [B23](b23-another-nodes-file.md#stores-that-were-upgraded-or-restored) says how those get numbers of their own.

## Numbers that lie close together

The test `nor_does_the_open_segment_of_a_store_that_drew_a_number_close_by` showed that loss for 0.9.0. Between drawn numbers, any gap now counts as a wide one.
A peer's segment must therefore have the very next number, which is 65,536 times less likely.

A node now also stops if a segment that it no longer needs has lost its seal in both files, and the next one is gone. The message names that file, which can be moved out.

We leave the very next number, and the same one. Two new stores draw from 2^36 numbers and two upgraded ones from 2^32, so either is about as likely as damage that passes an entry's checksum of 32 bits.
