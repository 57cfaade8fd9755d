# Z39, Z40 and Z41: The shelf freed no disk, or fell behind unnoticed

**Found by** a model, testing stored data on real processes with small disks. The bucket with Object Lock was found by another, with a proxy that imitates AWS.

| How it showed | Cause | Fix |
|---|---|---|
| After the retention was raised, two nodes of three dropped nothing, and filled disks of 400 MiB | The first pack began where the leader's log did, and a log that began earlier never shelved | Only a retention leaves entries before the packs, so they may go |
| By reading, no pack was made if the leader's log began earliest | No follower had the first entries | A follower says where its log begins, and the pack begins there. This needs level 9 |
| Beside one full follower, no pack was listed | The leader asked any node that it heard, and waited 300 s | It asks only those that hold what was committed some seconds ago, and last the one that failed before |
| A follower that filled in a store's outage stayed full | Only a retention had its leader tell it what may go | A shelf does too. It copies the archive again, like any node that was away for a window |
| Eight full packs were due for 110 s, and the lag read 0 | The lag counted only the hourly pack, and each pack reset it | It counts from when the oldest unlisted pack filled |
| After a restart, a store that was being filled still lacked 39 to 71 of 400 packs | The hurry was only in the leader's memory | A flag in the stores stays raised until a whole pass is clean |
| A bucket with Object Lock took no pack | A put had no checksum | It has SHA-256 |

The report would have put the flag in the shard's state. In the stores it needs no new entry or checkpoint, and a follower can raise it. To fill a store in a fixed order, so that one pack tells whether it is done, fails as soon as anything else mends that pack.

## Z40

In one control run of six, all three nodes dropped entries once and never again, while both stores grew. Their logs stayed at 3650, 3650 and 3312.

That script cancels its load at a random moment. If the moment falls between an open and its vote, the decision stays open, and one open decision keeps all of its shard's later entries on the nodes. Each log then stays at the last checkpoint that its replica keeps before that open. A copy of the control that always leaves one decision open showed the same on `6d96dea4`: all three logs moved once, to 3493, the stores grew from 250 to 491 MiB, and opens got `disk_full` under a healthy status. The data of the first run is gone, so that this was its cause is inferred.

That is by design, since no vote may wait for a store, but nothing said so. The status now names such a log and its cause. Any other log that spans over two windows needs attention after a minute. The disks still filled until [a later fix](z40-an-open-decision-filled-the-disks.md).

**Tests.** The six in `crates/sim/tests/scripts/shelf/stalls.rs`, five of them with a planted bug. Only the tester's script checks the checksum.

**Cost.** The scrubber reads the flag from each store with each pack. One bad copy keeps the fleet unhealthy for a whole pass over that shard's packs, which a change of leader begins again. A packer hashes each pack once more for each S3 store.
