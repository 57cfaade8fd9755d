# D1: an upgrade filled the disk with twins

**Found by** a tester of the work towards 0.4.0, a model that did not write the code. It came with the fix of [B11](bug-b11-one-bad-sector.md), and was in no release.

**How it showed.** A healthy 0.3.0 fleet, with 3.5 times its reserve free, was upgraded. Within 20 s every disk had 0 bytes free. Nothing was trimmed, and no shard served until room was made by hand.

**Cause.** 0.3.0 has no twins. The scrubber and recovery wrote the missing ones until the disk refused, since the store knew nothing of the reserve. Then no batch fitted, not even a trim.

## A partial fix

Both stores are told the reserve. A twin on which no acknowledgement waits is written only if twice the reserve stays free, since below that a node begins to refuse work.
That goes for the scrubber, and for the twin of a rewritten or copied segment.

The open segment cannot do without: its twin's length is what shows that the last batch is not torn. So with no room to spare, recovery writes only the last record, at its
proper place. The hole before it takes no room, and is filled later.

## Tests

- `sim`: `full_disks::missing_twins_wait_until_there_is_room_for_them`. It failed before the fix, with "twins took the reserve".
- `store`: `a_tail_with_no_room_for_its_twin_gets_only_the_last_record`. It was written with the fix. The simulated disk charges for holes, so it checks the bytes and not the room.

## What it cost

On a disk with little room, old segments stay without a twin, as they were in 0.3.0. No metric says so. A twin that has lost a whole sector waits for room too.
Twins may still take a disk down to twice its reserve. A hole that the scrubber fills counts as one repair.

## What is left

**The bug is still open: the tester's script fails with this change** (one run). Each disk had 3.8 MiB free and a reserve of 1 MiB. After 20 s the twins had taken 1.4 MiB, and
2.4 MiB was free, as intended. After 220 s nothing was free, and no shard served. What took the rest was not measured. The log grew by only 0.4 MiB, so checkpoints
and the archive are the suspects. My wrong guess was that twice the reserve is all that a node needs. The likely cure is to give the twins of sealed segments back when a write finds the disk full.
`full_disks::twins_give_back_the_room_that_a_node_needs` in the simulator is expected to fail: the disk fills after the twins are written, and they keep their room.

A file system without holes gives the open segment's twin its full size at once, a few megabytes.
