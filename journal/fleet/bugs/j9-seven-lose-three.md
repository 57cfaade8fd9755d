# J9: seven nodes that lost three could never rebuild

**Found by** a tester, a model that did not write the code.

**How it showed.** The three held the fleet committee's shard. A rebuild wanted five live nodes, and an addition wanted that shard.

**Cause.** `check_truth` demanded as many replicas as the charter names.

**Fix.** A rebuild takes all the nodes that are left, and the shard grows once more join. That came with the first work on 0.4.0, and the script passed before this file was written.

**Test.** `seven_nodes_that_lose_three_replicas_of_five_come_back_to_seven` follows the whole way back, to five replicas. It was written after the fix, and was not seen to fail.
