# M48: with a hung disk, `/healthz` gave no answer

**Found by** a model tester, as a lead. The test below is its first case.

**How it showed.** A node's disk hung, and its probes of liveness timed out, although the manual says that they are answered while the process runs.

**Cause.** The loop asks the disk how much is free, and so hangs with it. With one thread, the loop served the clients too.
With more, it asked once while it held the lock of the node's report. A probe of `/readyz` then waited for that lock, and stopped the front that serves `/healthz`.

**Fix.** The loop lets go of the lock first. A node with one thread gets a front too.

**Test.** `full_disks::a_node_whose_disk_hangs_still_says_that_it_runs` lays a FUSE mount that nobody serves over the data directory. It needs `/dev/fuse`, and says so if there is none.

**Cost.** With `threads = 1`, a busy node can use more than one core.

**Left.** With over eight nodes to a core there is still no front, to save memory. Such nodes are for tests, and stop answering while their disk hangs.
