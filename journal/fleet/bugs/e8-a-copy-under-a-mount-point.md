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

## A third case: the list of peers was lost

A missing or damaged `node.peers.json` named no directory, so the next start took whichever it found.

**Fix.** No directory counts then, and the node is blank until it has caught up. The new list says so, since a second start would otherwise trust it.

I weighed a mark on every directory that began as a refill. But the refill may be the true disk, and the first directory the leftover.

**Cost.** If half the nodes of a shard lose that file at once, it takes `--accept-empty`, and the shard records a loss though it may have had none. That now includes the manual's way of forgetting later nodes.
A node that has no such file, and cannot write one, is blank at every start, so a fleet of such nodes needs a lasting `peers_file` before it can come back from a power cut.

**Test.** `copies_under_mount_points_do_not_count_once_the_lists_of_peers_are_gone` was expected to fail.

**What that broke.** At first a fresh copy of the founding's list trusted no directory that had an id either. A model tester showed that a node with a read-only list then exited at its second start, and that a fleet whose lists are deployed anew waited after every restart. Release 0.8.0 runs both, so I took that part back.
Such nodes could therefore still take old copies for their disks, until the last fix below.

## A fourth case: the first start after 0.8.0

A list that 0.8.0 wrote names no directory. To count every such node as blank would stop each upgrade that restarts the whole fleet, as one from 0.7.0 must.

I first wrote here that nothing could tell a copy from the disk then. That was wrong. A start of 0.8.0 writes to both stores, as one run of a node without its peers showed, and the list has that start's date.

**Fix.** With such a list, a directory is marked blank if no file of its stores was written since two seconds before that start. A wrong date can then only cause a wait, or leave things as in 0.8.0.

**Cost.** An upgrade that also puts back old copies of half a shard's disks, with their dates, takes `--accept-empty`.

**Left at that time.** A copy still passes if its files are dated after that start, as when the clock has been set back since. So does one of a node that was blank at its last start under 0.8.0.
The node then has the same files as one on its true disk, which was stopped just after that start. Waiting is no way out, since it would stop every such upgrade, and the operator's way on would record a loss in every shard.

**Tests.** `nor_do_they_count_in_the_first_start_after_the_last_release`.

## The last fix: refuse a list that does not last, and take an operator's word

A second reader, a model, did not accept that the third and fourth cases had no fix. What had blocked both was that the only way on from a wait, `--accept-empty`, records a loss.

**Fix.**

- A first start must be able to write the list. A list that says that the node has never run is refused beside a used directory.
- A list of 0.8.0 says whether the node has ever started empty, and only such a start leaves a copy. If it has, no directory counts, whatever its dates. If it has not, the node has had one directory, and an upgrade that stops the whole fleet needs no operator.
- `--trust-disk` is the operator's word that a directory is the disk. It holds for one start, and is refused for a directory that is empty or that the list knows to be another.
- A blank replica no longer marks its log as lost. It wins no election while that could matter, and the mark would have outlived the word.

| Option, weighed by reading | Verdict |
|---|---|
| Count a node with a fresh list as blank | It is safe, but the operator would first learn of it in a power cut. A refusal shows at the first restart |
| Every node waits in its first start after 0.8.0 | It closes what is left below. But every fleet of one or two replicas, every local cluster and every upgrade from 0.7.0 would need the word, as would a power cut during any upgrade |
| Match a file that only a start writes to the start's number | A run of 0.8.0 showed that there is no such file |
| Put the word into the list, under the directory's lock | A pod cannot be entered while its node is stopped. So it is a file in the directory |

**Cost.** A node whose list is read-only or deployed anew, which 0.8.0 ran, no longer starts. If half a shard's nodes have ever been refilled or revived, and all make their first start after 0.8.0 together, they need `--trust-disk`.

**Left.** A list that was deleted or deployed anew under 0.8.0 has forgotten the refill. In the first start after that release, only the dates then tell, so a copy that is dated after the last start passes. Such a node has the same files as one on its only disk. Deleting its list in its upgrade makes it wait.

**Tests.** `nor_do_they_count_then_if_their_dates_are_wrong` and `nodes_that_keep_no_list_of_peers_do_not_take_old_copies` were expected to fail. Both now also take the way out. `nor_do_they_count_if_the_last_release_had_also_lost_its_lists` is expected to fail.

## A fifth case: the original of a copy

A move to a new disk copies the directory, and mounts the copy over it. Both had one id, so after a power cut the originals passed for the disks. I found that by reading.

**Fix.** The list also notes when the file of the id was made, which no copy keeps. A copy still counts, so a rollback starts as documented. But its original then no longer does.

**Cost.** To go back to the originals of half a shard, after running on copies, takes `--accept-empty`, unless their timeline is given up.

Where a file system records no births, that file's last change of status stands in, which no copy keeps either. `a_copy_has_another_birth_also_where_none_is_recorded` shows that, but no node was run on such a file system.

**Left.** There, a `chown` or `chmod` of the original makes it pass for a new copy. And no node can tell a copy on which it has never run from a rollback.

**Test.** `the_originals_that_a_move_to_new_disks_left_under_mount_points_do_not_count`.

## Since 0.10.0

[A token that each start renews](../a-token-names-the-disk.md) has replaced the rules about dates, births and moves, and ended what they left.

## The migration had dropped a check

A list of 0.8.0 names no directory, so `cluster migrate --yes` took the operator's word for it. But that list dates the last start, and 0.9.0 had refused the word for stores that were older than that. A second reader, a model, saw that two tests of this had been deleted with the rules about dates.

**Fix.** The migration alone keeps that check. Its review warns of such a directory, and with `--yes` the directory counts as an empty disk. If a directory does not count, the date is kept in the list, in 0.9.0's own field, since a start on a bare mount point would overwrite it.

| Option, weighed by reading | Verdict |
|---|---|
| Only warn in the review | A script passes `--yes`, and a warning is no fix |
| Refuse to migrate the directory | If the newest data is really gone, the old copy is better than none, and `--accept-empty` needs it migrated |
| **Migrate it as an empty disk** | Chosen. It is what 0.9.0 did |

**Left.** A copy whose files are dated after the last start passes on a false word, as it did in 0.9.0. A plain `cp -r` that is made after that start gives such dates.

**Tests.** The two tests are back in `last_release/floor.rs`, on three real nodes that 0.9.0 ran at level 6. A third, in `upgrade/migration.rs`, uses a list that 0.8.0 itself wrote.
