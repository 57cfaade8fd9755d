# B23: another node's file passed for the node's own

**Found by** a tester, a model that did not write the code.

**How it showed.** An archive file of a stopped node was overwritten by a peer's of the same name. The fleet was `healthy`, approvals read `no_such_item`, and a reference was approved twice.

**Cause.** A checksum is seeded with the file's number and the offset, and every store counted its files from zero.

**Fix.** Stores no longer share numbers. A new one draws its first segment's number from 2^36, and each opening skips up to 2^30 numbers for checkpoints, archives and copied segments. A peer's bytes then
fail every checksum, and are repaired like any damage. No format changed. `witness/` had the same fault, and now gets a seed too.

| Option | Verdict |
|---|---|
| The node's id in each checksum | Backups and restores move files between nodes on purpose, and tools open a store without knowing whose it is |
| An id in each file's preamble | A file of the old format would still pass in its place |
| **Numbers of the store's own** | Chosen |

**Tests.** `a_file_of_another_store_is_damage` swaps each file of a store, and the simulator's `a_peers_file_in_place_of_a_nodes_own_is_repaired` each kind in both stores. Both fail with the numbers from zero.
The script that showed the bug looks for two files of one name, finds none and exits 2. A copy that takes any peer's archive passes.

**Cost.** File names have up to 19 digits. A peer's twin in place of the open segment's stops the node if it is the longer, since it could stand for lost batches.

## Stores that were upgraded or restored

That fix left out the files that an earlier release wrote, and the segments of a store that began before 0.4.0 or was restored. A peer's archive still passed, and a peer's later segment displaced the log.

**Fix.** Such a store shows by a low number, or by an open segment without a twin. At its first start it does two things, in one rollover.

- It notes a *mark* of each file: a hash of a segment's directory, or of the first frame of any other file. The marks follow the catalog in each segment's head, for as long as their files are kept.
  A file with another mark does not open, so it is replaced whole and nothing in it is salvaged. A rewritten segment carries the old mark in its seal, so no record has to change with it.
- Its next segment takes a number of its own, up to 2^32 further on. From there it is like a new store. A marked archive file takes no more runs, since two copies of it would grow apart.

Before that first start the numbers are still close. So among low numbers, a store also refuses to open if a segment ends cleanly without a seal, the next does not go on from it, and the newest names files that are not there.

| Option | Verdict |
|---|---|
| Copy each old file under a new number | Hours in which it still passes, and room that an upgrade [may not have](d1-twins-fill-the-disk.md) |
| The store's id in each preamble | It writes to files that backups share by hard links |
| The sizes and stamps that the catalog has | A shorter foreign file looks like a cut one, and its blocks would be salvaged |
| **Marks, and a leap** | Chosen |

**A wrong guess.** I took any segment that ends cleanly without a seal for an open one. A test cut a sealed one exactly after a batch, and the store refused to open. Hence the third condition.

**Tests.** In `damage.rs`, `a_file_of_another_store_is_damage_even_if_an_earlier_release_wrote_both` and the three after it fail without the marks. The first now starts each store once before it swaps files.
`a_segment_of_another_store_never_displaces_the_log_even_if_an_earlier_release_began_both` failed before the fix. On real nodes upgraded from 0.3.0, a swapped archive file made five approvals read
`interrupted` and opened their references again. With the fix, three runs answered rightly, one of them with both stores' first segments swapped too.

**Cost.** The first start opens every file, and writes a seal. Each head grows by up to 18 bytes for each inherited file, and each opening of one reads its mark. A store that has lost its open segment's twin does all this too.

## A file that was swapped before the upgrade

Its mark would be the peer's. But the catalog has each archive's size, runs and stamps, and each checkpoint's size. So the first start compares what is *intact* in the file with those.
If they disagree, it stores a mark that the file does not have, and the file is replaced whole. A shorter archive shows by ending exactly after a run, which a cut one seldom does.

**Test.** `an_archive_or_a_checkpoint_that_came_before_the_upgrade_is_damage_if_the_log_describes_another` fails without the comparison. The fixtures of `formats` show that no file of an earlier release is taken for a peer's.

**Cost.** The first start reads the header of each archived run, and the last frame of each checkpoint. An archive that was cut exactly after a run is not salvaged.

**What that left,** until [the last section](#old-files-do-prove-their-owner):

| File | Why it passes |
|---|---|
| A checkpoint of exactly the same size | 0.3.0 recorded nothing else of its bytes |
| A segment | Each entry's checksum covers its group and index, so an entry that the peer's lacks reads as damage. But the scrubber finds the file sound, and does not replace it. One that the peer later cut from its log would be believed |
| An archive with the same size, number of runs and range of stamps | The catalog has no more |
| Any, if the frame with its mark is damaged as well | It then has no mark |
| A segment of a node that commit 1b36d3dd restored | Those share their numbers, and look like new stores, so they take no marks |

With too little room for twins, the marks are stored only when the open segment ends.

## Three bugs in that fix

The next tester found them on real processes. None gave a wrong answer.

| It showed | Cause | Fix | Test, which failed before |
|---|---|---|---|
| With no twin, one bad sector in the seal before the leap stopped a shard | A seal is checked against the next segment, which was taken to have the next number | It is the next that exists | `the_seal_before_a_leap_is_rebuilt_without_a_twin_or_a_peer` |
| A node called its own segments different stores | The one after the leap had been rewritten, and had no head to ask | The newest is asked | `a_rewritten_segment_after_a_leap_is_not_taken_for_another_stores` |
| Restored nodes still shared their numbers | The restore leapt once and then copied that store, twins and all. Our test had made its own idea of a restored store | Each copy leaps, as the restore's last step | `no_two_restored_nodes_go_on_with_one_segment` |

The head after a leap cannot be derived from the segment before, which lacks the marks. It is mended from its twin, or the segment is rewritten from its seal.

## Old files do prove their owner

We had concluded that old files hold no such proof, and planned to compare them with a majority of the replicas by hash. That was wrong. Each segment begins with the whole catalog at which the one before it ended,
with every group's last index and hard state. So the open segment vouches for its predecessors, and the scrubber already computed that catalog to check the seal.

| Option | Verdict |
|---|---|
| Compare hashes with the peers | A new protocol, which reads all history on five nodes, and cannot work with one replica |
| At the upgrade, compare each seal's directory with the next head | Cheap, but under a light load all replicas end their segments at the same indexes. It would miss the one case that answers wrongly: an entry that the peer later cut. It also needs a new format to run once more |
| **The scrubber compares a segment's end with the next head** | Chosen. One more frame is read for each segment, and it covers the nodes that 0.4.0 restored, which take no marks |

A break in the chain has two sides. The earlier segment is blamed only if the later fits its own successor, or else a peer's file would hide a good neighbour.
A blamed file is *disowned*: it does not open, so its replacement salvages nothing. If a segment has no head after it, as after a rewrite, it is replaced once a read finds that it lacks an entry.

A checkpoint is opaque to the store, so the core reads each inherited one at the start. It is a peer's if it has another index, or a committee that hashes to another shard. One of the same shard and index has the same bytes.

**Tests.** The expected failure now passes, with two more in `damage.rs` and one in `formats.rs`.

**What we thought nothing could tell.** A peer's segment whose successor has been rewritten, and that has every entry that is asked of it, differs only if the peer cut one of them later. No own byte is left to compare it with.

## A check of that last claim

A model that did not write the argument checked it, and **it fails**. An impossibility needs a harmless case in which the whole fleet has the same bytes, and there is none.

| What is left to compare with | Verdict |
|---|---|
| The first entry of the rewritten successor | Built. A cut takes all later entries too, so the last entry that is read from the peer's segment has a wrong term. A term changes only at a leader's first entry |
| The segment's own head, which must equal the end of the one before | Not built. A mismatch does not say which of the two is foreign, and a wrong guess loses history where a shard has one replica |
| The other replicas' entries | It was [built last](#the-other-replicas-vouch), and [taken out again](#so-can-all-the-others) |

Each start now compares the two entries at every such seam among the inherited segments, and disowns the earlier segment if they clash. That costs one opening of each inherited segment.
`a_peers_cut_entry_is_replaced_even_if_the_next_segment_has_no_head` first reads the cut entry, as the old code did, and then sees it replaced. The node's own segment passes.

**What still passed** is not impossible to tell either, since the peers could. It is the same swap, if a second election falls exactly on the seam, or on a node that commit 1b36d3dd restored, which has no marks.

## The other replicas vouch

This design, `819ac088`, was [reverted](#so-can-all-the-others).
We had turned this down twice, as a new protocol that reads all history. Both were wrong guesses. Two logs that agree on one entry agree on all before it, so each group's last entry stands for the whole segment.
And every lender since 0.7.0 answers `Want::AnyOf`, so no message or stored format changes.

**Fix** (`core/src/repair/seams.rs`). The store names each segment whose successor has no head: at the start if it is marked, and otherwise when the scrubber meets that successor. So it covers restored nodes too.
The node asks the other replicas for the last entry of each group, and for the one after. It disowns the segment only if most of the shard's replicas have the same term for the later entry, and another for the earlier.
No sound log can differ so. With no verdict it keeps the segment and asks again, at last once a minute.

| Option | Verdict |
|---|---|
| Compare the segment's head with the end of the one before | In the test both heads have the same bytes, so nothing on that disk can tell |
| Disown every such segment, or refuse to read it until a peer vouches | A shard with one replica, or whose peers have trimmed, would lose sound history at the upgrade |
| Believe the first peer that differs | The foreign file may be that peer's, and a sound node would give up its own. This is now a planted bug |
| Compare the last entry alone | After a rollback of the others, this node may have the last copy of the truth |
| Look at every segment at each start | It would slow every start, for nodes that one old release restored |
| **Two entries for each group, judged by a majority** | Chosen at first. [A majority proved too few](#a-majority-can-be-wrong) |

**Tests.** In the simulator, `repair::seams` gives all five nodes a rewritten successor, and one a segment that ends in another term. Only that one is replaced, and while just two nodes run neither gives anything up.
Each test fails with its planted bug. `so_it_is_if_that_segment_begins_with_an_election` is an ordinary test now. It had demanded the verdict before any peer was asked, which no design can give, so it now plays the core's part first.

**Cost.** For each rewritten segment, each start reads two entries of each group on every replica, for at most two groups in each tick.

**Limits.** As with the scrubber's comparison, the segment is believed until the verdict. A foreign segment whose entries no majority has any more cannot be judged, or replaced.

## A majority can be wrong

A model that did not write that fix tried to make it replace a sound segment, and **it did**. A foreign segment is lent until its verdict, and a refill draws its lender at random.
In the simulator we gave one node of five the foreign segment, wiped two others and started all five. Where both refills copied the foreign entry, three replicas outvoted the two sound ones.

| Of 36 runs (12 seeds, and three places for the foreign segment) | A majority judges (`819ac088`) | All the others must differ |
|---|---:|---:|
| Every replica ends sound | 15 | 15 |
| Some replica keeps the foreign entry | 21 | 21 |
| Of those, a sound segment was replaced | 5 | 0 |
| Of those, no sound copy was left | 3 | 0 |

In one of the majority's runs, the node replaced its foreign segment ten times in 200 s, each time from the refilled node that had copied it.

| Option | Verdict |
|---|---|
| Count only replicas that did not copy the entry | A replica does not record where an entry came from |
| Believe the higher term | A cut entry can have the higher term |
| Never replace a segment | It loses the usual case, in which all five start and the segment is mended within three seconds |
| **Every other replica must differ, and at least two** | Chosen next, in `cf9e5b0c`. One replica that agrees ends the question. The cost is that one absent replica delays the verdict |

`a_foreign_entry_that_has_spread_does_not_outvote_two_sound_copies` fails with a majority, which is now a planted bug.
Without a foreign file we could not make it replace anything. Another test rewrites all of one node's later segments, and then rolls back two to four peers or wipes two or three.
A peer that has trimmed the entry lends an empty one, which has no term and so no say; that we only read.

## So can all the others

A node that has copied the foreign entry has no reason to doubt it, and it vouches for the foreign segment. So the entry goes on spreading with each refill.
We wiped three of the four sound nodes in turn, each only once all five were ready, which is well within the promises. Then we restarted the last sound node.

| Of 360 seeds at `cf9e5b0c` | Runs |
|---|---:|
| The foreign entry had reached the other four replicas | 25 |
| The last sound node then replaced its segment, and no true copy was left | 15 |

In the other ten, its segment ended at another entry. Every node had a rewritten successor, which is rare in real life. But a release must not gain a way to destroy the last copy of an entry, so **both commits are reverted**, with their tests.

Our wrong guess was that replicas are independent witnesses. They copy from each other, so four can be one. A sound design needs one of two things, and there was no time left to build either:

- A doubted segment is not lent until its verdict. Then a shard whose replicas all doubt their segments must still be able to refill.
- A replaced segment is kept aside, so that a wrong verdict loses nothing.

What we learned is that the foreign entry can spread, with or without this design.

## Withheld until it is vouched for

Every design so far believed a segment until something proved it foreign. So each had a window in which it was read and lent, and needed a verdict strong enough to destroy a file. **This one turns the burden of proof round, and closes B23.**

**What is wrong in such a file.** No offset is: each segment has its own index, and each entry's checksum covers its group and index. A committed entry has the same bytes on every replica.
So only a suffix that the peer later cut can be wrong, and it shows in the term of the group's last entry there.

**What we had overlooked.** Each checkpoint lists the first entry of each of its last 64 terms, for consensus. That is this node's own record of the right term at each index, and it needs no head and no peer.

**Fix** (`store/src/store/vetting.rs`, `core/src/repair/vetting.rs`). A store withholds each group's entries in each segment whose number another store may have had. The core releases them at the start, newest first,
if the checkpoint or the next released entry has the same term. If either shows another, the file is replaced, and kept as `.aside`. That leaves an election or damage right after the segment, outside the checkpoint's list.
Then all other replicas are asked, and the entries pass if none contradicts them. **Peers can release a segment, but never condemn one.** A disputed file stays withheld and unchanged, until an operator moves the copy out.
An empty file notes that all have passed. No format or message changed.

A node that 0.4.0 restored looks like a new store, but its shards' states remember the restore. At its first start on this release it now leaps, takes marks and vets all its segments.

| Option | Verdict |
|---|---|
| Check each entry that is read against the checkpoint's terms | No disk read and no false alarm, but it says nothing after the checkpoint, or 64 elections later |
| Prove each segment when it is first read, in every store | It would add reads and waits to stores that cannot have the fault |
| Take the next head as proof | It needs a read of the whole segment, and two replicas can have equal heads while one has yet to cut its tail |
| Release once a majority agrees | One file may have been copied to two nodes of three |
| Let the peers condemn a file, and keep it aside | No bytes would be lost, but the last sound replica would then answer wrongly too |
| Vet at every start | The list of terms moves on, so more and more segments would need every peer |
| **Withhold, prove locally, and ask only for the rest, once** | Chosen |

**Two more ways in** came to light, and are closed with it. The scrubber's comparison left a foreign segment readable until its pass came by. And a foreign segment that was shorter than the node's own was rewritten when a read failed,
which salvaged its cut entry and put true ones behind it. A rewrite now waits for the verdict.

**A wrong guess.** I first told an earlier release's store by its small terms. The fixture of a node that 0.4.0 restored has terms near 10^15, so nothing was vetted there. The version of the last batch tells it now.

**A hang, found before it landed.** A model that did not write this vetted sound fleets at random. If no peer agreed, the first version waited for a sure witness, so as to know the true replicas.
But the witness needed the shard's leader, and that needed the withheld entries. With one replica, 58 of about 80 seeds hung. A replica that has not started now goes by the replicas that it knows. `repair::sound_fleets` is that test.

**Tests.** `repair::vetting` in the simulator has five scripts, with the election on the seam. They refill the other four nodes three times over beside a foreign segment, put four foreign segments against one sound one,
and start five sound nodes of which none can vouch for itself. Random seeds now end by vetting some or all of their stores, whatever the faults have made of them, and each must pass with nothing set aside.
`so_it_is_if_that_segment_begins_with_an_election` demanded that a store tell two disks apart that hold the same evidence. `a_peers_cut_entry_is_never_read_lent_or_salvaged_even_if_the_next_segment_has_no_head` replaces it, and no longer lets the cut entry be read even once.

One of the first 1,500 seeds failed, 230000520. The stage before had left a replica dead, so another rightly waited for its answer. The new stage now starts every node first.
The second model also swapped sealed segments between the nodes of the fixtures of versions 1 to 4, in 252 ways. Every answer was right. In 14, the sound segment before the foreign one was fetched again too, and kept aside.

**Cost.** The first start reads two entries of each group in each such segment. Every store of an earlier release also replays one shard from its checkpoint, to look for a restore.
If a segment needs the peers and one is absent, its entries wait until that one is back or written off. If they lie after the checkpoint, so does the replica.

**What it does not cover.**

- If no other replica had that entry any more, it passed, until [the next section](#a-last-copy-waits-for-its-operator).
- An entry that an earlier release had already copied out of a foreign segment, by a refill, a repair or a backup, now lies in a file of that store's own. It is found only if it happens to end a vetted segment.
  `a_foreign_entry_that_was_copied_before_the_upgrade_is_not_believed` in `repair::vetting` shows this for a refill. It has passed since 0.10.0, which [audits the terms of old entries](../auditing-old-entries.md).
- A restore appends a few entries in the backup's term. So a term does not tell them from the lost fleet's, if a segment is copied from that fleet into the restored one.
- A foreign segment that ends a shard's log passes, for consensus to cut. It can then have the sound one before it set aside, and in 0.8.0 the replica waited for an operator, which is [J29](j29-a-foreign-segment-ends-the-log.md). To believe both instead would let a log that no leader wrote win an election.

## A last copy waits for its operator

A sound store looks the same as one with a foreign segment, once every peer has lost that entry. We had let both pass, so as not to lose a last copy. But a withheld segment is not lost.

**Fix.** If every other replica answers that it cannot tell, the entries stay withheld. The log names the file, and says how the operator vouches for it, who alone can know whether files were copied.
This applies only if the checkpoint covers the entry, or a peer has the one after it. Any other may be a deposed leader's tail, which no peer ever had and which consensus will cut. A shard with one replica has no peer's segment, and passes.

**Tests.** `a_foreign_segment_is_not_believed_though_no_peer_is_left_to_contradict_it` was expected to fail, and a new test follows the advice with a sound copy.
`four_foreign_segments_do_not_outvote_the_last_sound_one` ends in that very state, so its operator now vouches too.

**Cost.** Such a last copy needs an operator, once, in a store that began before 0.4.0 or that 0.4.0 restored.
