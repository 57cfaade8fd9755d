# O3: a restore left its last steps to the running fleet

**Found by** a tester, a model that did not write the code, on 0.3.0.

**How it showed.** Seven nodes were restored, and one never came up. After its write-off 15 of 60 approvals and five epochs of `--chain` were gone.
Where `--chain` had replaced the fleet committee's key, the retired key could give that write-off, and the live one was refused.

**Cause.** Some shards were on one disk until the fleet had copied them, as in [O1](o1-backup-during-growth.md). And the witnesses' ledgers were cut where the backup's logs
ended, before the proofs were appended. A write-off is judged by the witnesses, and no shard could publish the proved links while it waited for the missing node.

**Fix.** Every restored witness gets the records that the restore adds, as witnessed. That is true, since the restore writes them to every node.

**Test.** `a_restored_fleet_takes_its_first_order_from_the_fleet_committee_of_its_chain` showed epoch 1 before.

**Cost.** None.
