# N5: backups failed under a rate below the number of shards

**Found by** a tester, a model that did not write the code, before 0.4.0 was released.

**How it showed.** With 20 shards and `requests_per_s = 10`, every backup failed with a 429. Release 0.3.0 had made them.

**Cause.** The fix for a deposed leader's floor reads each shard, back to back. A 429 was taken for the node's failure, and each attempt began again at the first shard.

**Fix.** A request that is over the rate is sent again every 250 ms, for up to 30 s. Our first try did that only for the reads of shards, and the survey after them was then refused.

**Test.** `a_backup_keeps_to_a_rate_that_is_below_the_number_of_shards`.

**Cost.** Such a backup takes a second for each `requests_per_s` shards.
