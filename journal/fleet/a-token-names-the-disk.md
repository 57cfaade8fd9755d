# A token names the disk

> A data directory counts only if it holds the token that the node's list names, and each start renews that token. One pure function judges this, and the rules about dates, births and moves are gone (E8, M84).

## The problem

[E8](bugs/e8-a-copy-under-a-mount-point.md) was fixed five times, and [M84](bugs/m84-the-advice-to-trust-a-disk-undid-a-removal.md) and [M105](bugs/m105-data-synced-back-counted-as-empty.md) were caused by those fixes. Each fix guessed from the file system which directory the node had last run on.
One compared the stores' dates with the last start. One compared the birth time of a file, or its change time where no birth is recorded. One counted moves. `KnownPeers` had grown to 25 fields, 13 of them about the directory.

Two cases were left. A copy that was dated after the last start passed in the first start after 0.8.0. And where no births are recorded, a `chmod` made the original of a moved directory pass for a new copy.
The cause of both is that a directory's id never changed, so a copy and its original were equal for ever.

## Options

All but the chosen one were weighed by reading.

| Option | Verdict |
|---|---|
| Add a rule for each case that is left | It refines the guess. The last three such rules caused two bugs |
| Tell a copy by its device and inode numbers | It is the birth by another name, and device numbers change at a reboot |
| Keep the id, and add a token in a new file and a new field | Release 0.9.0 drops unknown fields when it writes the list. So going back would forget every move that was made meanwhile |
| Rename the id's file in one step | The list must then name two tokens for a while, which takes two writes of the list, and 0.9.0 reads only one |
| Renew at a clean stop too | It would catch a copy that was taken during a run and never brought up to date, but only if the run ended cleanly. It adds two writes to a stop that must not hang. Not built |
| **Renew 0.9.0's own id at each start** | Chosen. The token is the name of the file `id-*` and the field `own_directory`, so 0.9.0 compares it as it compared its ids, and no level is needed |

A renewal leaves the new token beside the old one, names it in the list, and then removes the old one. The directory holds the list's token after every step.
A token also has a line and a number. They never make a directory count. They tell an older copy, for which `--trust-disk` is refused, from a directory that is newer than its list, for which the word is the only way on that records no loss.

**The first start after 0.9.0** would have been E8 once more, since a copy and its original share that release's id. But 0.9.0 left a mark in the copy to which a node had moved, and its list names that mark. So the mark is demanded until the first renewal. Only names are compared.
A list of 0.8.0 names no directory, so it takes the operator's word, which the migration gives.

## What it costs

E8's entry had rejected this design, because a fleet that is rolled back no longer starts by itself. That cost is real, and no design avoids it without dates: a copy that is put back has the same bytes as an original that was left behind.
So a copy from before the node's last start now counts as an empty disk. A minority of those catches up with no operator. Half of a shard waits for `--accept-empty`, which records the loss that it is. I count that as a gain, since such a rollback used to undo revocations in silence.
A snapshot from the node's last run, or a copy that comes back with its list, still passes.

About twenty tests played a rollback with an old copy of `data/`. They test what the protocols do when a node does *not* know of its loss, so each now gives the copy the present token. So does the bench's `rollback`. The fault rig of the last review needs the same line.

A start takes three more small synced writes. A list that goes back alone now needs `--trust-disk` if half a shard is like it, where 0.9.0 believed the id.
The dates also let 0.9.0 refuse some false words beside a list of 0.8.0 (M84). [The migration keeps that check](bugs/e8-a-copy-under-a-mount-point.md#the-migration-had-dropped-a-check).

## The attack on paper

Another model attacked the design before it was built, and found no crash that loses the directory.

| Its schedule | Result |
|---|---|
| A node is moved while its list cannot be written. The original goes on counting | True, as in 0.9.0. To refuse would keep a fleet with full root file systems from coming back after a power cut. The node now tries again each second, and the promises name the case |
| A copy is taken during a run, and is started after a clean stop | It is a rollback within one run. See the options |
| A sync without `--delete` leaves two tokens | It counts, and is tested. One that is interrupted after the token counts too, so the runbook says to let a copy finish |
| Starts that cannot write the list pile up tokens | One empty file for each, and the first renewal that succeeds removes them |
| Under 0.9.0 a node catches up on an old copy. The stale disk then has the higher number | It does not count. Only a false word makes it, and the advice says to find the directory of the last run first |

One window is left on the safe side. Release 0.9.0 reads only a directory's first token. If a start crashes between naming the new token and removing the old, and 0.9.0 runs next, that node counts as empty and catches up. One start of this release also mends it.

## An old copy that is unpacked over the disk

[A tester found](../testing/trying-the-token-and-the-timelines.md#what-was-found) that `cp -a old/. data/` leaves the list's token in place, so the directory counted and a revocation was undone.
Three histories leave the same two tokens: that one, a crash before the old token is removed, and a sync of the newest data onto an old disk (M105). Only the first must not count.

| Option | Verdict |
|---|---|
| Refuse any directory with a token below the list's | A crash between the second and third steps would lose the directory |
| Record that the sweep ended, in the list or in a file's name, and refuse a token that comes back | This was my first design. It cannot tell which copy was written last, so it brings M105 back. I saw that only on reading M105's test |
| Record the token inside a file of a fixed name | An old record is also what a crash before that write leaves |
| **Record it in both** | Chosen. A fourth step writes the token into `swept`, and then leaves the empty file `swept-TOKEN`. Unpacking overwrites the first and cannot remove the second |

The verdict is `mixed` if the list's token has its mark, another token lies beside it, and `swept` names anything else. No crash leaves that state, since the mark is made after `swept` is written, and `swept` next changes only after the list has.
A copy from 0.9.0 has no such file, so nothing shows which was written last. Its token beside the mark is therefore always `mixed`. That is safe, but it makes a sync of new data onto a disk that 0.9.0 last used count as empty. A start takes three more synced changes, and no level is needed.

Four cases still pass. The copy is from the same run, or only its subfolders are unpacked. A crash or a full disk left the fourth step undone, which the next start mends. Or the list is lost too, and the operator gives a false word.
Tests on real files and real nodes show both directions. The simulator keeps the marks through its crashes, but draws no unpacking.

### A second model's trial of `mixed`

A model that had not written the verdict attacked it on paper, and ran these on three real nodes, once each. A key was revoked between the old copy and the trial.

| Schedule | Result |
|---|---|
| The old data is unpacked over all three | `mixed`, also at the second start, and nothing is served |
| The newest copy is then unpacked over that | `own`, with the revocation |
| **The old data is unpacked together with its list,** as from an archive of the node's folder | **It was `own`, and the revoked key had its seat again.** Now it is `mixed` |
| The old data is unpacked over a node that runs | `mixed`. The store does not open, and its error says to replace the disk. The verdict's advice now says so too |
| The old data is unpacked, and the list is lost | `unlisted`, and a false word is believed, as above |

The third looked like a rollback with its list, which has no cure. But unpacking leaves the mark of a later sweep than the list names. No crash leaves that, since a sweep follows the list's write. So the verdict now reads it, and `nor_does_one_that_brings_its_list_of_peers_along` shows that.

Two suspicions come from reading, and were not run. If a node rolls over to a new segment while it waits on an old or mixed directory, and the newest copy is then unpacked over that, the stray segment may end the log. And `rsync --size-only` would skip `swept`, whose size never changes. A copy into an empty directory avoids both.

## A false word has no fix

With no list, a node has the same files whether `--trust-disk` is true or not. In one execution the fleet stops, the lists are lost, and the word is given for its only disks, so it must start. In the other, the fleet went on from copies of those disks, and the word is given for the originals.
`with_no_list_a_true_word_and_a_false_one_leave_the_nodes_the_same_files` runs both, and compares the files with `diff -r`.

## Tests

The table of verdicts is in `crates/core/src/directory.rs`. `crates/node/src/own_disk/tests.rs` cuts a renewal short at each step, on real files. `crates/quorate/tests/cluster/mounts.rs` runs real nodes, and `last_release/disks.rs` has each release judge a move that the other made.
I also killed a real node 300 times as it renewed its token. It had taken one step in 36 of them, two in 8 and all three in 256, and its directory counted each time.

The simulator's stage of unmounted disks now draws moves, refills and crashes in a renewal, and takes its verdicts from the same function. Seeds 74,000,000 to 74,001,999 passed, with 455 verdicts of an older copy and 366 of another directory.
Of seeds 0 to 149, 8 fail if a copy passes for its original (the first is seed 8), and 13 if any directory counts. The stage's first version failed 15 of 400 seeds by its own fault, since it forgot to renew the token of a node that had caught up.
