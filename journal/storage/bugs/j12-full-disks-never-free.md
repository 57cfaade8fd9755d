# J12: full disks that never freed themselves

**Found by** a tester, a model that did not write the code, who also tried the three cures.

Under a retention, opens were refused with `disk_full` for good, in three ways.

| How | Cause | Fix | Test in `full_disks.rs` |
|---|---|---|---|
| No fault: disks with less room than their reserve | All that had expired lay in the open segment, which could grow as long as the free space, reserve included | It may be as long as the space above the reserve, and at least 1 MiB | `disks_with_less_room_than_their_reserve_free_themselves` |
| A smaller disk refilled | The low leader handed over to it while it had room. It then filled, lacked the history, and so let nothing expire. No low disk could take the shard back | A low leader without the history may choose a low follower that has it | `full_disks_free_themselves_though_one_has_no_room_for_its_refill` |
| The index was missing everywhere | A replica without its index did not count as whole, so nothing expired, so there was no room for an index | A low disk counts as whole without it. Opens with a reference still wait | `full_disks_free_themselves_without_an_index` |

Each test fails without its fix.

**Cost.** More and smaller segments on a disk near its reserve.

**A wrong guess.** My first test of the refill passed without the fix. It added decisions until one was refused, and no disk was low by then. It now sets the room outright.
