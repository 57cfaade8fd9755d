# A32: `fleet rebuild` denied or passed over shards that might be lost

**Found by** a tester, a model that did not write the code, in the fix of [L4](l4-a-write-off-strands-shards.md).

**How it showed.** Most replicas of seven shards were written off, and four of those shards lacked a majority of witnesses. `fleet rebuild 0` said that shard 0 was not lost. `fleet rebuild --lost` rebuilt three, and exited with 0.

**Cause.** The command looked for shards in doubt only if none was named and none was known to be lost.

**Fix.** Naming such a shard exits with 6. `--lost` orders the rebuilds that it can, names the shards that it left out, and exits with 6.

**Test.** `a_shard_in_doubt_beside_a_lost_one_is_neither_denied_nor_passed_over` fails without the fix. The tester's script and its control pass on processes.

**Cost.** `--lost` can exit with 6 after its orders ran, or after `--out` wrote them.
