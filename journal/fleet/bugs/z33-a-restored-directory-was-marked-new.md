# Z33: a restored fleet could start empty and healthy

**Found by** a model that tested the operator's tools of 0.10.0 on real processes. Each of its three scripts showed its case in 3 runs of 3.

**How it showed.**

- Each machine mounted a disk on `data/` and moved the file `new` onto it, as the manual says of new nodes. The fleet began as an empty network with the old id. It was `healthy`, closed proving, and answered `no_such_committee` for all that the backup held. A copy without `witness/` did the same, and one without `log/` was healthy while its approvals read `interrupted`.
- The first start missed the mounts. Once mounted, the whole disks counted as `empty`, and `--trust-disk` was refused.
- The restore's `data/` was deployed again over three replicas. The verdict was `first`, and 91 of 125 approvals read `interrupted`.

**Cause.** A restore made its nodes with the code that makes founders. So each directory had the marks `new` and `blank` beside its data, and each list said that its node had never run. That pair gets the verdict `first`, whatever the directory holds.

**Fix.** A restore ends by doing what a stop does. It removes both marks, leaves a token in the directory, names it in the list and records the sweep. The rule has no case for restores any more. The list still says that the node has not started, so a first start that cannot write it is refused as before.
The missing `log/` is noticed by [the record in each store](z35-an-old-copy-passed-for-the-disk.md).

0.10.0 may have written a restore that has yet to start. For a node that `stand-ins.json` lists, the mark `new` therefore counts only if both stores have files and no sweep is recorded. (A node without a replica has no log, which was Y145.) A start now removes the marks before it sweeps, so that a crash between the two is still a first start.

| Option, weighed by reading | Verdict |
|---|---|
| Never give `first` to a node that has `stand-ins.json`, as the report advised | A node that is added to a restored fleet has that file too, and so has a whole restore of 0.10.0 |
| A third kind of contents, for restores | It needs five more rows in the rule, for a state that only old restores have |
| Tell old restores by their files alone | A half-refilled directory into which `new` is deployed again looks the same |

**Left.** If 0.10.0 wrote the restore and its first start missed the mounts, the disks still count as empty. That fleet has confirmed nothing, so it can be restored again.

**Cost.** A restore makes about 15 more syncs for each node.

**Tests.** `users/backup/disks.rs` has the three cases on processes, and both of its tests fail with the earlier program. `a_restore_of_the_last_release_counts_only_whole_and_only_once` has the old marks.
Four tests of `users/restores.rs` had leant on the bug. They played a restore of 0.3.0 by deleting the file `owner`, which the mark `new` forgave. They now rewrite that file.
