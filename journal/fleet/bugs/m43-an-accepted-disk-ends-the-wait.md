# M43: an accepted disk ends the wait for the others (open)

**Found by** a model tester, while it tried to break the fix of [M29](m29-disks-mounted-one-by-one.md).

**How it shows.** After a power cut, no disk of three is mounted, and one is dead. The operator runs `--accept-empty` on that node, and then mounts the other two in turn. The shards go on once the first is mounted, and 3 of 12 approvals read `open`. On 0.8.0 it was 6. Only a minority of the disks was lost, so that breaks promise D.

**Cause,** by reading. M29's wait counts blank voters, and the accepted node is no longer one.

**Why it is open.** No cure has been built yet. The manual says to mount first, which is a warning and no fix.

**Test.** `a_dead_disk_may_be_accepted_before_the_others_are_mounted` is expected to fail. An approval was lost in 14 of 14 runs with at most a second between it and the cut, and in none of 6 with two seconds or more. So the test does depend on timing, and makes up to three rounds.
