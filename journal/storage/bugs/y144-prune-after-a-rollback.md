# Y144: prune deleted what a fleet kept after a rollback

**Found by** a model that tested the fix of [Y121](y121-prune-deleted-what-a-restored-fleet-needs.md) on real processes, in 2 runs of 2.

**How it showed.** Every disk went back to a snapshot, and the fleet committee then ordered the retention `forever`. `prune --delete` by a backup from between the snapshot and the rollback deleted 7 packs. 20 of 20 certificates read `interrupted`.

**Cause.** The command inferred that the fleet followed from the backup, since it had the backup's orders and reported no later loss. A rollback of every disk looks like a restart, and need undo no order.

**Fix.** The command asks. For each shard with packs to delete, it reads the shard's progress through the leader. It then asks the replicas in turn for the first entry that they need, and believes one only if it has reached that progress in the same life, as a backup does. If any pack reaches that entry, or no replica can say, nothing is deleted in any shard.
Entries' numbers may be compared across a fork. A pack that is in the live list has the same numbers there, and one that is not in it is of no use to the live fleet.

| Option, weighed by reading | Verdict |
|---|---|
| Refuse if a gap of a restart contains the backup's time, as the report advised | It is another inference, from clocks. The report's gaps were 45 s wide, so a sound backup just before a plain restart would be refused |
| Add the entry to the reply `Progress` | Nodes pass that reply to one another, so it would need a level |
| Delete only what both have let expire, and succeed | The operator would not learn that the backup is from an abandoned time |
| Drop the older check of orders and losses | That check also protects a restored fleet's own backups |

**Left.** The fleet cannot speak for backups. Once the live retention has passed those packs too, a prune by the abandoned backup succeeds, although a backup from just after the rollback may list them. The manual says which backup to name.

**Test.** `a_backup_from_a_time_that_was_rolled_back_prunes_nothing_that_the_fleet_keeps`.

**Cost.** Each shard with expired packs costs two requests for each replica that is asked, one after another. With 48 shards, 3 replicas and 100 ms for a request, that is at most 29 s. Each such shard must serve, and its leader must run this release.
