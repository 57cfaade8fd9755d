# M29: mounting the disks one by one lost approvals

**Found by** a model tester, on real processes. Release 0.8.0 has it too.

**How it showed.** After a power cut no disk was mounted, and the fleet waited. The operator stopped, mounted and started one node after another, as each log advised. The fleet started at five of nine.
A shard on the other four began again on their bare mount points, and that life outranked its true disks. The fleet was `healthy`, and 9 of 27 approvals read `interrupted`.
Where one replica had its disk, only the last approval went, and read `open`.

**Cause.** Blank nodes were weighed against the fleet's majority, and never against a shard's.

**Fix.** A node says in each roll call whether disks may come back. It knows so if its own disk's mount is missing, or if it was blank at its last start and an operator has since mounted or accepted it.
A sweep that hears this waits while half of its shard's voters are blank or written off. A node now stays blank until every ledger is stored and each of its replicas counts. Before, the fleet committee's ledger was enough, which would have ended the wait at once.

| Option | Verdict |
|---|---|
| Tell the operator to stop all the nodes first | It is only a warning |
| A mostly blank shard always waits | A shard whose disks are truly gone would no longer recover by itself |
| A node that has seen the fleet wait stays out | One that boots late, or restarts, has not seen it |
| A node exits if its mount is missing | The status could not list it. And in a container the volume is a mount, whether or not the host's disk is under it |
| **Both kinds of evidence travel with the roll call** | Chosen. A half-blank fleet starts only once a node has been helped, and that node has to answer |

I ran only the last, and judged the others by reading.

**What I had missed.** To hold the sweep is not enough. The election comes before it, and its winner has by then chosen to drop the entries that no voter proved to be committed. It would do so as soon as a second disk was back.
So such a sweep ends only if it heard the same starts of its voters before the election. Otherwise the winner steps down, and they vote again.

The news travels as a reserved number in the set of blank nodes, so no message changes its form. A node of 0.8.0 relays it, but does not heed it.

**Cost.** Each shard that starts after such a wait holds at least one more election. A shard that waits asks every node for a new promise each second.
If a disk is dead and its node is meant to run without that mount, and so is half a shard, it takes `--accept-empty`.

**Left.** A node cannot know if its mounts look as they did, as in a container, and less than half the fleet is blank. That is the same in every way as new disks, and the shard recovers as from their loss.
A voter that was removed from the roster is not waited for.

**Tests.** On real processes: `a_shard_whose_disks_are_mounted_last_does_not_begin_again_without_them`, `an_election_by_blank_nodes_is_held_again_once_they_have_their_disks` and `a_shard_of_a_running_fleet_waits_for_disks_that_are_not_mounted`.
`a_shard_waits_for_disks_whose_missing_mounts_no_node_can_see` shows what is left, and is expected to fail.
