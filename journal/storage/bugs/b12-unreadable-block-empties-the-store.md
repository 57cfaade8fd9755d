# B12: one unreadable block emptied the store

**Found by** a tester, a model that did not write the code.

**How it showed.** One block of the open segment gave `EIO` on each of three nodes, inside different payloads. Or that segment had length zero. Each node set its whole store aside and
turned ready, and 40 of 40 approvals were lost.

**Cause.** `Opened::open` took any `Damaged` from opening a store for "no catalog is left", and went on with an empty one. A batch was read in one call, so one bad block among its entries failed it whole,
and so did the search for later batches.

**Fix.** The quarantine is gone, with `Disk::move_dir`. A store that does not open stops the node. Entries and the search are read block by block after an `EIO`, with zeros for a bad block, and checksums
say what that cost. An empty or missing open segment is made again from its [twin](b11-one-bad-sector.md). `witness/` is the same store, and had the same fault.

**Tests.** The simulated disk can now lose a block. `a_lost_cut_zeroed_or_unreadable_file_is_replaced` loses each block of each file in turn, and `a_tail_that_is_lost_with_its_twin_is_not_taken_for_an_unused_one` covers the refusal.
The simulator's `a_lost_block_in_the_open_segments_of_every_node_costs_nothing_that_follows_it` damages both stores, and so does the process test `sectors::an_open_segment_that_is_empty_is_filled_again`.

The tester's script for the empty segment empties it on all three nodes, which leaves its entries no copy at all. The shard now waits. A copy of the script that then gives the log up on each node finds all 20 older approvals.

**Cost.** As for B11. If a lost entry was on no other node, as a leader's newest may be, that replica waits until an operator gives its log up. It cannot know that nobody acknowledged it.
