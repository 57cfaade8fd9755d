# D2: after snapshots with memory, the feed skipped outcomes

**Found by** the simulator's readers, in 6 of 261 seeds. Commit 753b8a9e narrowed the draw, and promise O got a caveat. A model that read the history pointed out that a fix exists.

**How it showed.** Every node was resumed from a snapshot with its memory. The shard gave numbers that a reader had passed to other outcomes, and the reader never got those.

**Cause.** A bookmark was judged by its generation, its term and what had been archived. Resumed machines repeat all three. They need not even restart, and then no gap was told at all.

**Fix.** At level 7 a shard keeps a running hash of its outcomes, and each outcome's record has the hash of all before it. A bookmark has a *ladder*: the hashes at the last eight numbers, and at about twenty earlier ones, each twice as far back.
The feed goes on as before if a rung at or after that place agrees. Otherwise it tells of a loss, and goes back to the highest rung that agrees, or to the generation's start.
A reader whose `from_now` is lost within one generation gets a fence by date. A list of what has opened since a bookmark covers the whole generation if a rung disagrees.

| Option | Verdict |
|---|---|
| The last outcome's id in the bookmark | It needs no new format, but two branches can expire the same decision at the same number |
| One hash, and the generation's start on a mismatch | After any restore the shard ends before the reader, and cannot check that hash. Either every restore would repeat a whole generation, or a shorter branch would be skipped |
| Hashes only in the state | The state cannot keep one for every place at which a reader may rest |
| **A hash in each record, and a ladder in the bookmark** | Chosen |

**Tests.** The expected failure in `readers/epilogues.rs` passes, and the draw is as wide as before 753b8a9e. In `rules/lineage.rs`, four tests cover longer and shorter branches, in memory and archived, with and without a restart.

**Cost.** One hash and five bytes for each outcome, and up to about 250 characters in a bookmark. After a loss of eight outcomes or more, a reader can get some again that it had before the loss: up to three times as many as were lost.
If about half a million or more were lost, or the bookmark is one of over 64 in a stream, that can be the whole generation. A reader that is far behind can be told `loss` of a rollback that took nothing of what it saw.

**Limits.** A client of 0.8.0 drops the ladder, and is served as before. So are outcomes from before level 7. A hash has 32 bits. Branches that differ in no outcome look the same, so a watch can still miss what only opened on the other one.
Two tests at the end of `rules/lineage.rs` are expected to fail, for level 6 and for that watch.

## Why the limits stay

This argument is a model's, and has had no second reader. Every machine is copied with its memory, at place 4. In one execution a reader is given X at 5, the copies resume with their clocks, and Y takes place 5. In the other nothing is put back, and the reader is given Y.
The shard is then in one state in both, and must give Y in the first and not in the second. So the reader's place must depend on what it was given.

- **A client of 0.8.0** that parses its bookmark sends the same bytes in both. No node can mend that.
- **Below level 7** a node could hand out a hash, but no record has one to check it by, and 0.8.0 must still read those records. To compute it takes a read of the generation's whole archive, which the retention may have cut. A date in the bookmark helps only if the clocks did not go back too.
- **A cursor** is a generation and a count, which are equal in both. The cures below were weighed by reading.

| Option for cursors | What speaks against it |
|---|---|
| Put a hash or a date into the count | Counts would no longer be consecutive, and the page steps back through them by subtraction |
| Send a hash of the events beside the cursor | It would cure new clients. It needs a hash for each kept event, and a new field in the watches, inboxes and subscriptions of every API and client. We judged that too much for the last change before a release |
| Begin a generation after any long pause | A resumed machine may see no pause. A real one would interrupt items, though nothing was lost |

## The cursor's hash, at level 8

A cursor now has a running hash of the shard's events, and has expired if the shard's own differs at that place. The watch then recovers from the history, as after any expiry.

| Choice | Why |
|---|---|
| The hash is a sum of one term for each event, and not a chain of SHA-256 | Each decision has two events, so a chain would add two hashes to the path of a vote. Ids are hashes already, and nobody lies here. A sum can also be undone, so a checkpoint stores one number, and its events keep their layout |
| Between nodes it lies above the generation, in the same number of variable length | Postcard has no optional fields, and a cursor is inside several kinds of message. One with no hash has just the bytes of level 7 |
| A node at level 7 answers `cursor_expired` to a cursor that has a hash | To pass it on would send a node of 0.9.0 a frame that it cannot read. Any client could have done that on purpose |
| A hash of 0 is not compared | The console steps back through events by subtraction, and clients of 0.9.0 drop the field. They are served as before |

The client core passes cursors on whole, so Rust and TypeScript needed no change, and Python one field.

**Tests.** The expected failure passes, and now also starts from a checkpoint. `timelines::cursors` draws opens, rotations, restarts, snapshots, rollbacks and wipes, and holds every watch that is honoured to the shard's whole list of events. With the hash ignored, 14 of its 20 seeds fail.
Python and TypeScript each show on a real node that the hash is sent, and that the watch recovers.

**Cost.** Four bytes for each kept event, and four multiplications, which were not measured. A program that changes a cursor's `sequence` by hand must drop its `hash`.

## A list trusted a date that resumed machines had settled

Seed 18 of the simulator's readers found this once other changes had moved its schedule. The fault was older than those changes.
If a reader has seen a later term than the shard's log reached, a list begins at the last date that this log settled. A disk that is put back cannot have settled an overwritten tail, but a leader that resumes with its memory commits that tail and settles it.
The hashes differed, but they were compared only through the archived outcomes. So the list told of a loss, and began 1 ms after a decision that the reader had never seen.

Now the hashes must also agree through the last outcome of any item that the date would pass over, and otherwise the whole generation is listed. `rules/lineage.rs` has the case.
Never to trust the settled date would be simpler, but then every rollback across an election would list a whole generation. The price of that choice is that a list can still pass over an item of such a tail if no outcome that both branches number differs, for example if the item has only opened. This limit was found by reading, and has no test.

## The settled date is no longer trusted

That limit got its test, `so_it_has_if_that_tail_has_only_opened_an_item`. The cure is the simpler rule that was turned down above, and it deletes the search of the outcomes' dates. A reader that has seen a later term than the log reached now lists the whole generation.
That happens only after most of a shard has been rolled back across an election, and it costs repeats and never an item. One test no longer demands that such a list begins at the settled date.

Writing the test showed a sibling with no election in it. The machines resume, a reader is served, and then the disks of the first branch come back, with an item that had only opened there. Terms and outcomes agree, so the reader's own date is believed.
`a_list_has_what_only_opened_on_an_earlier_branch_of_the_same_term` is expected to fail. A cure needs a new field in the bookmark. It could name the last item that had opened, with its date: a list would begin there, and cover the whole generation if the shard lacks that item.

That was not the cure in the end. [Hashing the opens](../hashing-the-opens.md) has the one that was built, and the test passes.
