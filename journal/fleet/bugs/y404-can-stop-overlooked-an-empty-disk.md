# Y404: `can-stop --wipe` overlooked a disk that still counted as empty

**Found by** a model tester on unchanged processes. Release 0.10.0 has it too.

**How it showed.** One shard was down. A replica of another shard had its disk replaced, and copied that shard, but stayed blank. `can-stop --wipe` then said yes for the second replica of three. After that wipe and a power cut the shard recorded a loss, although no byte was missing.

**Cause.** The command counted the replicas that were unsure or copying, and not those on a blank node.

**Fix.** With `--wipe`, a blank node's replica is no copy.

**Cost.** The second disk waits until the first node is ready, as the promises require.

**Left.** By reading, a disk that was accepted as empty is not reported as blank, so it counts once its replica is sure and whole.

**Test.** `no_second_disk_may_go_while_a_refilled_one_still_counts_as_empty`. The tester's script now gets a no.
