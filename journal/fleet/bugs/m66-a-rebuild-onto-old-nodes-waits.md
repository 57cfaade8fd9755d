# M66: A shard that is rebuilt onto nodes of 0.8.0 does not start

**Found by** a model tester, on real processes. It came with the second fix of [M29](m29-disks-mounted-one-by-one.md).

**How it shows.** Two of three replicas die during an upgrade, and `rebuild --lost` picks nodes that still run 0.8.0. The shard waits until they are upgraded. The status says that they do not answer, and wrongly advises a write-off.

**Cause.** A voter of 0.8.0 cannot say whether its disk may be unmounted, so one that claims nothing counts as blank. The new replicas of a rebuilt shard claim nothing.

**Why M29's fix stays.** Without that rule a half-upgraded fleet loses approvals, which is worse.

**Fix.** The host names the replicas that a rebuild has added, for as long as its ledger has no placement of that lineage. The shard has not served with them, so they have no disk to wait for.
A winner's own ledger may lag. So the host names them again after the sweep, and a winner that was wrong steps down.

To refuse such a rebuild would not have done, since the order can enter at a node of 0.8.0.

**Cost.** Below level 7, a rebuilt shard can hold one more election.

**Tests.** `empty_voters_of_the_last_release_that_miss_no_disk_hold_nothing_up` in [`disks.rs`](../../../crates/consensus/tests/group/disks.rs) was expected to fail. It now names the newcomers, as a host does. `a_winner_that_took_blank_voters_for_newcomers_stands_again` has the other side.
