# M105: data that was synced back onto its first disk counted as empty

**Found by** a model that tested the fix of [E8's fifth case](e8-a-copy-under-a-mount-point.md) on real processes. That fix, `b6fd2218`, caused it. No release had it.

**How it showed.** With the fleet stopped, each node's data was copied to a spare disk, and the fleet ran there. Later `rsync -a --delete` brought the first disks up to date, and no shard started on them. `--trust-disk` was refused, and `--accept-empty` recorded a loss that had not happened.

**Cause.** The list of peers tells an original from its copy by when the file of the id was made. That file never changes, so `rsync` skips it, and the first disk still looked like the original that was left behind. The wrong guess was that newer data always comes in new files.

**Fix.** The list counts the node's moves. A node that has moved leaves an empty file in its new directory, named for the number of the move and that directory's birth. An original that holds the mark of the last move has been copied from there since, and counts. The mark is written before the list names it, and none is removed, so a power cut in between changes nothing.

| Option, weighed by reading | Verdict |
|---|---|
| Draw a new id in the copy | Every backup of the directory from before the move would count as empty, and a rollback is documented to start |
| A mark that names the births that it supersedes | After a move there and back, both disks hold both marks, so the stale one would count |
| Let `--trust-disk` outrank a birth | The fleet would still wait on its only data, and a mistaken word would undo decisions |

**Cost.** Each move leaves one empty file.

**Left.** No node can tell a copy on which it has never run from a rollback. That now holds for a copy onto the first disk too, so one that was interrupted, or after which the node ran on the spare disk again, counts like any other copy. If the spare disk had no room for the mark at any start, the first disk must be emptied before the copy.

**Test.** `data_that_is_synced_back_onto_its_first_disk_counts_and_what_it_leaves_does_not`, in `crates/quorate/tests/cluster/mounts.rs`.
