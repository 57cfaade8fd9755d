# M43: an accepted disk ends the wait for the others

**Found by** a model tester, while it tried to break the fix of [M29](m29-disks-mounted-one-by-one.md).

**How it shows.** After a power cut, no disk of three is mounted, and one is dead. The operator runs `--accept-empty` on that node, and then mounts the other two in turn. The shards go on once the first is mounted, and 3 of 12 approvals read `open`. On 0.8.0 it was 6. Only a minority of the disks was lost, so that breaks promise D.

**Cause,** by reading. M29's wait counts blank voters, and the accepted node is no longer one.

One disk of three does not prove that the last entry was committed until it records that, a second later. So the election dropped the entry.

**Fix.** M29's second fix counts every voter that lacks its disk: the accepted, the revived, the written off and those whose logs were given up. The shard waits while they and the blank ones are half, and any is blank.
An accepted node marks its logs as lost at each start until it has caught up. Otherwise an old copy that was accepted would pass for a whole disk.

**Cost.** If half a shard's disks are dead, each must be accepted, and not just enough of them to leave a majority.

**Tests.** `a_dead_disk_may_be_accepted_before_the_others_are_mounted` was expected to fail. It took up to three rounds to meet that second. It now requires the wait itself, so one round is enough.
`a_blank_voter_is_waited_for_beside_a_lost_one` cuts the power at the exact moment.
