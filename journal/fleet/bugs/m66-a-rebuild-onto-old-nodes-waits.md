# M66: A shard that is rebuilt onto nodes of 0.8.0 does not start

This bug is open.

**Found by** a model tester, on real processes. It came with the second fix of [M29](m29-disks-mounted-one-by-one.md).

**How it shows.** Two of three replicas die during an upgrade, and `rebuild --lost` picks nodes that still run 0.8.0. The shard waits until they are upgraded. The status says that they do not answer, and wrongly advises a write-off.

**Cause.** A voter of 0.8.0 cannot say whether its disk may be unmounted, so one that claims nothing counts as blank. The new replicas of a rebuilt shard claim nothing.

**Why M29's fix stays.** Without that rule a half-upgraded fleet loses approvals, which is worse. A cure could exempt the replicas that the rebuild's order added, until the shard has first served. That has not been tried.

**Test.** `empty_voters_of_the_last_release_that_miss_no_disk_hold_nothing_up` in [`disks.rs`](../../../crates/consensus/tests/group/disks.rs) is expected to fail.
