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
A start under 0.8.0 drops the name from the file, and so does damage to the file or its deletion. The next start then takes whichever directory it finds.

**Test.** `starts::the_copies_that_refills_left_under_mount_points_never_pass_for_the_disks`, on real processes.

## A second case: the name was not saved

**Found by** a model tester of this fix, on real processes. Each node got its disk back while its root file system was full. It caught up, logged a warning, and was ready, while the file still named the copy.
After a power cut the fleet waited on its true disks, and started on the copies with a revoked key.

**Cause.** The loop only asked for the save, and nothing waited for it. I had the tester's two leads as well: the name moved once the fleet committee's ledger alone was restored, and a failed read of the file dropped it.

**Fix.** A start on another directory must be able to write the file. The name moves when every ledger is stored and every replica counts, and the loop saves it before it sends anything from that step. If it cannot, the node exits.
A start that gets `EIO` from the file is refused. A node that has never been able to write the file runs as before.

**Cost.** The loop waits for two small writes, once in each refill. A bad sector under `node.peers.json` keeps its node down until the file is deleted. To count as blank in place of that would have made one failed read on most nodes stop the fleet for good.
Until the name has moved the old directory still counts, though the node may have confirmed things on the new one. That is a rollback of a disk that was lost throughout, since the node was never ready.

**Tests.** `a_node_that_cannot_note_its_directory_never_becomes_ready`, on real mounts, and `a_list_that_the_drive_fails_to_read_is_not_passed_over`.
`copies_under_mount_points_do_not_count_once_the_lists_of_peers_are_gone` shows what is left, and is expected to fail.
