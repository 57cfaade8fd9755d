# Z74: a power cut just after `fleet add` stops every shard (open)

**Found by** a model that tried the known suspects of 0.10.0 (K66) on real processes. It showed with a kill right after the order, and not 0.3 s later. [M29](m29-disks-mounted-one-by-one.md#leads-that-changed-nothing) had measured the window at 1.3 s.

**How it shows.** The newcomers' disks hide `data/new`, and the newcomers are half the fleet or more. If the founders restart before those have caught up, every shard waits. The status names the nodes and `--accept-empty`, and nothing is lost. The window has no end while the newcomers have yet to start. Three real nodes that grew to seven showed that at the first try, and served with the file in place.

**Cause.** A newcomer without that file is blank, and a majority of the newest roster must not be blank.

**Why it is open.** Each option was weighed by reading, and none was built.

| Option | Verdict |
|---|---|
| Let a list that has never run make an empty directory `first` | A node that has joined, has lost its disk and is given its first list again would count as a witness that has lost nothing. That trades a wait for a forgotten revocation |
| Let a newcomer count once its peers have told it that it is not in the roster | Wiped or rolled-back founders say the same. And it does not help a node that starts after the order |
| Have `fleet add` refuse while a newcomer is blank | It cannot see one that has yet to start |
| Excuse blank newcomers while an intact majority of the old roster shows that no shard has begun to move to the new one | This is the likeliest cure. It changes the poll of the witnesses, and leaves a window between that step and the newcomers' catching up, unless the step waits for them too. It needs a model and a level |

**Test.** `users/short_of_nodes.rs` has one that is expected to fail.
