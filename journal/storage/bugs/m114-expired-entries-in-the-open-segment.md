# M114: expired entries stayed in the open segment of a low disk

> Up to 1 MiB that had expired was not freed until the segment had grown to that size.

**Found by** a model, on real processes, in the stress of [M113](m113-the-filler-took-the-spare-room.md).

**How it showed.** A follower was paused during the last opens, and its disk was filled. It sealed its segment, and put those opens into the next. They expired, but stayed on its disk.

**Cause.** Only a sealed segment can be deleted, and [a low disk](j12-full-disks-never-free.md) sealed one at 1 MiB. A shard that refuses opens logs little but its age, so that can take hours or weeks. Disks that lacked less than that of their reserve refused decisions for as long.

**Fix.** A low disk also seals a segment of 64 KiB or more once it holds an entry that is no longer kept. It does so only while nothing else waits to be written, and if there is room, since a batch that does not fit would hold up every trim.

| Option | Verdict |
|---|---|
| Have the test allow 1 MiB | It would hide the refusals |
| Seal at a smaller size | Every low disk would get many tiny segments, and some bytes would still stay |
| **Seal once something in it has gone** | Chosen. The next segment has nothing that can expire for a whole retention |

**Test.** `low_disks_free_what_has_expired_in_a_short_open_segment` in [`full_disks.rs`](../../../crates/sim/tests/scripts/full_disks.rs) fails without the fix.

**Cost.** A low disk can get one more segment for each retention, and for each log that is cut or dropped. No format changes.
