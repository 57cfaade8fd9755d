# A29: A backup of a fleet on hold forgot whose receipts prove

**Found by** a tester, a model that did not write the code, on 0.6.0.

**How it showed.** A restored fleet was backed up at once, as the manual advises, and that backup was restored. `committee prove` then refused a true chain of the first fleet, so a revoked member stayed seated.

**Cause.** A restore trusted only the nodes that ran at its backup. Those of the first fleet were listed in `stand-ins.json`, which no backup holds.

**Fix.** If a shard in the backup still takes proofs, the command asks a node for that list, and keeps it in `backup.json` as `provers`. A restore adds those keys, unless the cluster file of the backup did not trust them, or a file given to `--after` distrusts them.

**Not chosen.** Trusting every retired key needs no new field. But it would bring back nodes that were removed or written off before the first backup.

**Test.** `a_backup_of_a_fleet_on_hold_keeps_whose_receipts_prove` restores three times on processes, and fails without the fix. It also checks that a distrusted key and a closed fleet pass nothing on. The tester's script passes.

**Cost.** Such a backup has version 3, which 0.6.0 refuses. Other backups keep version 2.
The list is missing if the command or the node that it asks is of 0.6.0 or earlier, or if a release before 0.4.0 restored the fleet. Give the chains to `restore --chain` then.
