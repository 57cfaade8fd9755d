# E36: disks that were full to the last byte

**Found by** a tester of 0.8.0, a model that did not write the code, on real processes. [J3](j3-full-disk-after-a-power-cut.md) and [full-disks](../full-disks.md) had left both.

**How it showed.** Another program filled one disk of five. After a power cut no shard served, since that node could not store its promise. With all disks filled, a retention never freed them, since the records by which history expires did not fit.

**Cause.** The headroom was only room that the node did not use. Anybody else could.

**Fix.** The node holds room in `spare/`, in files of length zero with blocks allocated ahead (`node/src/ballast.rs`).
One file is twice the headroom, and goes when the disk is down to the headroom. Followers then take entries again, so the shard can age and trim.
Four small ones go only while the witness has not caught up after a start, one at a time. A running node never gets them, since its ledgers would use up any amount in time.

| Option | Verdict |
|---|---|
| Reserve blocks ahead in the open segment, as the report proposed | A batch needs room in the twin too, a trim needs a checkpoint and a new segment, and the records that are queued before the promise would use it up |
| Count the node without its promise | A later sweep could pick a ballot that was used |
| **Files that hold room** | Chosen. The earlier entry refused this because a batch of any size eats it. Followers now refuse such batches, so the two work together |

**Cost.** 20 MiB on each node, by default. No format changes, and a copy of the directory does not grow.

**Left.** A program that goes on taking whatever is freed still wins. So does a file system that cannot allocate ahead, and a disk that never had 2.5 times its reserve free. A node that missed more of the ledgers than its small files hold, 4 MiB by default,
still keeps a start waiting. Nodes that share a machine with more than 32 hold nothing. The simulator does not run this code.

**Tests.** `full_disks::a_fleet_starts_again_beside_a_disk_that_is_full_to_the_last_byte` and `disks_that_are_full_to_the_last_byte_free_themselves_under_a_retention` run real nodes on small file systems.
The tester's second script took 52 s of the 60 that it allows, and its control about 50.
