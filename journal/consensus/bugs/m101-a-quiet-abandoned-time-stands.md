# M101: the approvals of a quiet abandoned time stand

This bug is open.

**Found by** a model tester of [M13](m13-a-timeline-with-no-replica.md)'s second fix, on real processes. The code before that fix has it too.

**How it shows.** Disks are copied while the fleet runs, and a shard goes on approving with nothing witnessed. The fleet goes back, and later that shard's replicas start on their abandoned disks. No fork shows, and their archived approvals stand.

**Cause.** A salvage makes no cut if the ledger that its log has marked is on record.

**A cure that is left to try.** Cut also when the kept ledger's end of that generation has other hashes or fewer outcomes. That changes ordinary salvages too, so it needs many seeds.

**Tests.** `no_approval_stands_of_an_abandoned_time_that_had_nothing_witnessed` is expected to fail. So is `nor_does_one_if_that_time_then_restarted_and_the_kept_one_resumed`, for the like case that M13's file leaves.
