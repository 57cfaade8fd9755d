# D1: an upgrade filled the disk with twins

**Found by** a tester of the work towards 0.4.0, a model that did not write the code. It came with the fix of [B11](b11-one-bad-sector.md), and was in no release.

**How it showed.** A healthy 0.3.0 fleet, with 3.5 times its reserve free, was upgraded. Within 20 s every disk had 0 bytes free. Nothing was trimmed, and no shard served until room was made by hand.

**Cause.** 0.3.0 has no twins. The scrubber and recovery wrote the missing ones until the disk refused, since the store knew nothing of the reserve. Then no batch fitted, not even a trim.

## Fix

Twins only borrow their room. Both stores are told the reserve, and keep 2.5 times that free, since at twice a node begins to refuse work.

- A twin on which no acknowledgement waits is written only if so much stays free. That goes for the scrubber, for rewritten and copied segments, and for the record of a seal, which can be 512 KiB.
- With less free, the store deletes twins of sealed segments until it has that much. Those of damaged segments stay.
- The open segment cannot do without: its twin's length is what shows that the last batch is not torn. With no room to spare, recovery writes only the last record, at its
  proper place. The hole before it takes no room. As the disk fills that segment is sealed, and then its twin goes too.

**A wrong guess.** The first fix only held new twins back, as if twice the reserve were all that a node needs. But under a retention the log grows by a whole segment before any of it
goes, and the twins had that room.

## Measured

Three real nodes of 0.3.0 on small disks: 4 shards, a retention of 120 s, 60 decisions a second, a reserve of 1 MiB and 3.8 MiB free. One run each.

| Restarted as | Twins after 20 s, and 100 s | Free after 20 s, and 100 s | Opens were refused for |
|---|---|---|---|
| 0.3.0 | | 3.4 and 1.3 MiB | 35 s |
| 0.4.0 with the first fix | 2.4 and 2.4 MiB | 1.1 and 0.9 MiB | 120 s |
| **0.4.0** | 0.5 and 0.02 MiB | 2.8 and 1.1 MiB | 50 s |

Checkpoints and the archive stayed under 1 MiB together in all three. At this load a twin is half the size of its segment.
The last column depends on when a checkpoint falls: a second run of 0.4.0 gave 65 s. With 20 shards, 60 s and 40 decisions a second, 0.3.0 and 0.4.0 refused nothing, and the first fix refused for 50 s.
The tester's script was not at hand, and none of these runs came to 0 bytes free, even with the first fix.

## Tests

- `sim`: `full_disks::missing_twins_wait_until_there_is_room_for_them` and `twins_give_back_the_room_that_a_node_needs`. Each fails without its part of the fix.
- `store`: `a_tail_with_no_room_for_its_twin_gets_only_the_last_record`. The simulated disk charges for holes, so it checks the bytes and not the room.

## What it cost

On a disk with little room, sealed segments have no twin, as in 0.3.0. No metric says so. A twin that has lost a whole sector waits for room too. A hole that the scrubber fills counts as one repair.
The open segment's twin cannot be given back, so a disk reaches its reserve a little sooner than under 0.3.0. A file system without holes gives that twin its full size at once, a few megabytes.
