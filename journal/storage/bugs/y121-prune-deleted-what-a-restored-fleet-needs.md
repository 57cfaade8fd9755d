# Y121: prune deleted packs that a restored fleet needed

**Found by** a model, testing the operator's tools (3 runs of 3). A short retention was ordered by mistake, and undone by restoring an earlier backup. The oldest backup that was still kept was then one of the lost fleet. Pruning by it deleted 11 packs, and 20 of 20 certificates read `interrupted`.

**Cause.** The command took the backup's word that the fleet had come at least as far. Both timelines share every pack from before the restored backup.

**Fix.** `--delete` asks the running fleet. Its orders must begin with the backup's, and the fleet committee's shard must report no loss that ended after the backup. A restore is such a loss in every shard.

The report would have compared each shard's first needed entry with the live one. No request gives that, and it would not protect the restored fleet's own backups.

**Test.** `old_certificates_come_from_two_directories` prunes against a restored fleet.

**Cost.** Deleting now needs the fleet, and a backup from after its last restore. A rollback of every disk that undoes no order was not seen. That was thought harmless, and it was not: see [Y144](y144-prune-after-a-rollback.md).
