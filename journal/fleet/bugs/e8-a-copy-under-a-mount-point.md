# E8: copies under bare mount points undid a revocation

**Found by** a tester of 0.8.0, a model that did not write the code, on real processes.

**How it showed.** In a rolling restart each node once started without its disk, refilled into the mount point, and was then given its disk. A key was revoked. After a power cut no disk was mounted, and the fleet was `healthy` with that key seated.

**Cause.** Any directory with ledgers counted as the node's disk. [The earlier entry](../empty-fleet.md) saw that hole for a node that only waited, and not for one that refilled.

**Fix.** Each data directory has a random id, and `node.peers.json` names the one on which the node last *caught up*. On any other it is blank until it has caught up again, so a fleet that is half on such copies waits.
`--accept-empty` moves that name too.

| Option | Verdict |
|---|---|
| Never refill into an empty directory | A node cannot tell a bare mount point from a new disk |
| Name the directory of the last *start* | A fleet that had only waited on its mount points would then wait on its disks too |
| A new id at each start | It would also catch a copy that an operator left behind. But every disk that is put back would be blank, and a fleet that is rolled back would no longer start as documented |
| **Name the directory on which it last caught up** | Chosen |

The id is in the name of an empty file, so it needs no free block and no read that could fail.

**Cost.** If most nodes have really run on their mount points, and all get their disks back at once, the fleet waits. That is right, since the disks lack what was confirmed meanwhile. The same goes for most disks being put back to before they were replaced.

**Left.** A directory that an operator copied has the id of its original, so the one left behind is a rollback like any other. Copies that 0.8.0 left have no id, and are told apart only once the node has run on its disk under this release.
The name is saved just after the node has caught up, so a crash within that write leaves the earlier directory counting.

**Test.** `starts::the_copies_that_refills_left_under_mount_points_never_pass_for_the_disks`, on real processes.
