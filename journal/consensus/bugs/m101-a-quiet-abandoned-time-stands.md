# M101: the approvals of a quiet abandoned time stand

**Found by** a model tester of [M13](m13-a-timeline-with-no-replica.md)'s second fix, on real processes. The code before that fix has it too.

**How it shows.** Disks are copied while the fleet runs, and a shard goes on approving with nothing witnessed. The fleet goes back, and later that shard's replicas start on their abandoned disks. No fork shows, and their archived approvals stand.

**Cause.** A salvage makes no cut if the ledger that its log has marked is on record.

**Fix,** at level 7. Such a log is compared with the kept ledger's end of its generation too. If it has archived more outcomes, or others by their hashes, the salvage cuts those off. That needs no operator.
Its proposals stay, since none is archived before its ending is witnessed, and the fleet has all that this log had marked.

| Option, weighed by reading | Verdict |
|---|---|
| Drop the early return, and judge the log as one of a fork | A log that merely lags is shorter than the ledger's end, which that rule takes for resumed machines. An ordinary salvage would hide its whole generation, and all proposals |
| Wait for an archive that cannot be read, as after a fork | An ordinary salvage from one damaged survivor would stall. So an unread hash proves nothing here, and the counts decide |

**Cost.** Say that only one shard's disks go back, it serves, and its true disks then return. The nodes see just the same, so the decisions in between now stay `interrupted`. Those that were archived used to come back.
A salvage may also read a part of the archive on the loop, which was not measured.

**Left.** If the kept ledger has no end of that generation, what the abandoned log had archived still stands. That is so if the kept side resumed with its memory, or began with a salvage or below level 7. It is [M13's twin](m13-a-timeline-with-no-replica.md#why-the-rest-has-no-fix).

**Tests.** `no_approval_stands_of_an_abandoned_time_that_had_nothing_witnessed` was expected to fail. `a_quiet_abandoned_time_is_cut_off_with_no_operator_and_all_before_it_stays` adds the hashes, the feed and the proposals. The tester's script was not kept.
