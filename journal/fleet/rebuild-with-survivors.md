# A rebuild keeps its survivors' log

> A lost shard that has a live replica stays the same consensus group, and an order forces new voters on it (Y5).

Three of a shard's five machines were lost. Two live replicas held every approved decision, and after the runbook's rebuild none of those certificates could be read.
A rebuild began a new consensus group with an empty log, and left the old one on the survivors' disks, unopened.
Starting the three again with their keys and empty disks kept every certificate. So the restart protocol could already do the work, and only the dead nodes' keys were missing.

| Option | Verdict |
|---|---|
| Tell operators to revive the dead nodes | It needs their keys, and leaves a documented step that loses data |
| Read the old group beside the new one | Two archives in every lookup, feed, refill and backup, for ever |
| Rename the survivors' group in the store | The group's id is in each sealed segment's directory, and seeds each entry's checksum |
| Let a write-off alone end the wait, with the survivors as voters | No ballot would outrank the lost majority's, and survivors whose logs name different voters could each go on |
| **Keep the group, and force its voters** | Chosen |

Only the last was built. The others fell to reading.

## How it works

The order `resume` names the new voters, the next lineage, and the lineage in which the log began. Its placement's version is the number of such rebuilds times 2^32.
That outranks any membership that the lost replicas may have logged, and tells a replay the lineage of each entry, so no stored structure changed.
No log has those voters, so they hold a unanimous election, which the best survivor wins. It sweeps under a ballot of the new lineage.

If the witnesses hold more than its log, it salvages as after any loss, and keeps its archive. Otherwise it keeps its whole state, as after a power cut.
But here the loss of most disks is known, and they may have approved more. So the shard records a loss and holds references, as every rebuild did.

The old order had to keep its meaning, since shards that earlier releases rebuilt are stored under their own lineage. It is now taken only if no node holds any of the log.

## What the tests found

- **Rival orders** for one lineage now share a log, so the loser's replica cannot be dropped. A known membership gives way to a rival of its version instead.
- **Rivals of different kinds** arise if the survivors are wiped between the two. A late message from the loser's new group then replaced the winner's replica, and the election waited for that node for ever. A node now hosts no group that the fleet's record has passed over.
- **Survivors of both ends of a move** can be a sure majority of the new voters. They waited three seconds for an ordinary election that no log allowed. By reading, they would also have passed for an intact quorum. Both rules now ask that the log names the voters.

The scripts are in `rebuilds.rs`, and the simulator's operator gives whichever order is due.

## More survivors than places

A review found by reading that a shard which is lost in a move can have more holders of its log than it has replicas. The command took the old voters, and then the other holders by number.
If those were all empty, it left out the only full copy. None of 300 seeds drew that. It now takes the other holders by how much they have applied, and a unit test holds that order.
Until 0.9.0 the service only counted the survivors in an order, so it took one that named three learners with no history, and left out the only whole copy.
It now demands a replica that has applied most, and one that has applied most among those with the whole history. The command puts those two first. That costs a command of 0.8.0 a refusal where it chooses worse. The test is `rebuilds::no_rebuild_leaves_out_the_only_whole_copy_for_learners`.
A learner that has stored more than it has applied can still rank too low.
