# J13: damage that a node never got over

**Found by** a tester, a model that did not write the code.

## An unreadable last block

**How it showed.** The last block of a checkpoint or of a seal gave `EIO`. The node exited at every start.

**Cause.** The repair wrote part of that block through the page cache, which reads the block first. The write failed, and a failed write stops the node.

**Fix.** `RealFile::write_at` zeroes an unreadable first or last block whole, and writes again. Checksums then find what else lay in it. `append` and the copy that is set aside had the same mistake in their reads.

**Tests.** The simulated disk's `lose_block` covers the store's side. The change to `RealFile` has no test in the project, which has no drive that fails: only the tester's script, on a FUSE file system, ran it. It passes for both kinds of file.

## A damaged base

**How it showed.** A refilled node keeps other checkpoints than its peers. Its oldest was damaged, and it was never ready again.

**Cause.** No peer had that checkpoint, and there is none before it to replay from.

**Fix.** It takes the way that a damaged entry takes when peers have trimmed it. Once a sure peer with a sound, whole history has answered and nobody lends, the node sets its store aside, makes its next checkpoint the base, and copies the older history.

**Test.** `a_damaged_base_that_no_peer_keeps_is_replaced_by_their_history`, which fails without the fix. `a_leader_whose_base_is_past_repair_still_refills_a_follower` used to end by demanding that the damage stay. It now demands the repair.

**That test was wrong at first.** It waited for a refilled node to have a base that no peer kept. After other changes it failed on every run: the node was merely late to trim, and its next trim rightly
dropped the damaged base, with nothing to repair or set aside. Waiting for a base that would stay never ended, since the refilled node kept the same checkpoints as its peers. The test now trims the node's store ahead of theirs
and lifts the retention. It keeps every assertion, and adds that the older history comes back. I did not find out which change moved the timing.

**Cost.** A copy in `log.aside-N`, and the disk counts as lost until the history is back. If the base is also the newest checkpoint, the node waits for the next one, or for an operator if the replica cannot start.
