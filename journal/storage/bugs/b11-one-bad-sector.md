# B11: one bad sector dropped everything after it

**Found by** a tester, a model that did not write the code.

**How it showed.** Five nodes were stopped, and one sector of the open segment was zeroed on each, each at another place. The fleet came back `healthy` without 50 of 50 approvals,
and approved a reference twice. With a sector of `witness/` too, the epoch went back and a removed key approved. Promise D had been given an exception for this.

**Cause.** Two things. A batch's header and changes differ from node to node, so they existed once. And recovery took a batch that it could not read for the end of the log: it set
the rest aside and went on as a node that had never held it.

## The fix

- Each segment has a twin, `N.twin`, with a second copy of all but its entries (`store/src/log/twin.rs`). Recovery and the scrubber restore either file from the other. Entries then come from peers, by checksum.
- A store that still cannot reach its end does not open, and the node exits with `Stop::PastRepair`. The code that opened it shorter is gone, and so is the exception.
- The twin is synced after the segment and before anything is acknowledged. So any trace of a batch there, even the twin's mere length, proves that the batch is not torn.

| Option | Verdict |
|---|---|
| Only refuse to open | Safe, but this fault then stops every node for good |
| Skip the bad batch | It may have held a truncation or a vote |
| Sync the twin now and then | Cheap. But a batch that a power cut tore, and one that was acknowledged and then damaged, leave the same disk. The exception would have stayed |
| Sync both files side by side | The twin could then have a batch that the segment never got, and a mere power cut would leave nodes waiting for entries that nobody has |
| **A second sync, after the first** | Chosen |

A twin is not believed over a segment whose own frame passes its checksum. One of the two is then another store's, and an open segment in that state does not open.

## Tests

- `store`: `a_lost_cut_zeroed_or_unreadable_file_is_replaced` used to leave out the open segment, and now takes it too. `a_batch_that_was_just_made_durable_is_not_taken_for_torn` needs the second sync.
  `a_log_whose_changes_are_past_repair_does_not_open` and its neighbours cover the refusals.
- `sim`: `a_lost_block_in_the_open_segments_of_every_node_costs_nothing_that_follows_it`. Seeds draw `ZeroedSector` and `UnreadableBlock` on the last holder of a record, and judge by the bytes
  whether every entry keeps a copy. The older judge asked the store, which would have excused it. Bit rot no longer counts any disk as lost.
- Processes: `sectors::damaged_framing_on_every_node_costs_nothing_that_follows_it` and `sectors::a_node_whose_log_is_past_repair_stops_until_its_disk_is_replaced`.

## What it cost

Two syncs in a row for each batch, in both stores, where there was one. About 70 bytes of disk for each batch and 30 for each entry.
A node that has lost a record in both files now needs an operator, where it used to refill by itself.

## What is left

If both files lose their ends without a trace, the disk is the same as one that was rolled back, and counts as that.

## A store with no twin

A store from before 0.4.0 has no twin until its first start, so damage to its last batch read as a crash. We had called that impossible to fix, since a power cut in that write leaves the same bytes.
That was wrong: it shows only that the store cannot know, and a store that cannot know can refuse.

**Fix.** If the open segment has no twin, and anything but zeros follows its last good batch, the store does not open and changes nothing. The message gives the length to which an operator can cut the file.
We also thought of keeping such a batch and fetching its entries. That works only if its list of changes is intact.

**Tests.** `damage_to_the_last_batch_of_a_store_without_twins_is_noticed` was expected to fail. The test before it had demanded that such a batch be dropped. It now demands the refusal, twice, and then follows the advice.

**Cost.** A node of 0.3.0 whose last write was torn by a power cut must be started once on that release, or have its file cut. So must any node that loses its open segment's twin and has a torn write too.
A last batch that has become all zeros, with no twin, still reads as a disk that was rolled back. That is now [past the bounds](../../../docs/promises.md#others).

A second model checked the argument. The refusal above works because a torn batch leaves a trace. Zeros leave none, so a store that refused them would refuse every sound store without a twin.
A peer cannot tell either, since an acknowledgement is kept only in the leader's memory, and no migration can record what was gone before it ran.
`without_twins_a_last_batch_of_zeros_is_the_same_as_one_that_was_never_written` runs both executions and compares every file. It replaces a test that was expected to fail, and that built only the second.

## A wrong guess

My first check for an erased segment came after the head had been rebuilt from the segment before. The first start refused, and the second found a sound, empty segment and opened.
The tests of refusals now start twice.

We later weighed counting every disk whose open segment has no twin as lost. That is not safe in both executions. If most nodes have lost only that file, each record has a good copy, and promise D demands that nothing is given up. The shard would instead record a loss, and hold its references.
