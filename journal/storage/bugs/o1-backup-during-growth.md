# O1: a backup made during growth restored without a shard

**Found by** a tester, a model that did not write the code, on 0.3.0.

**How it showed.** A backup ran while `cluster grow` moved shards, exited with 0 and verified. The restored fleet was `healthy`, and 189 of 221 approvals were gone.

**Cause.** The restore gave each node the files of one source, chosen by a survey from another moment than the cut. A shard that had left its source
was on no node that its log named. Its voters elected a leader with an empty log, and salvaged the shard from the witnesses.

**Fix.** An earlier change had begun to copy each shard to every node that its log or ledger names. That left the shard wherever the cut had caught it: joint,
with learners, or on removed nodes that have no stand-in. Now the restore appends a membership of exactly the planned nodes, and a record of the newest roster,
and gives each of those nodes the log. It fails if a copy lacks history that its source has; before, the copy's loop simply ended.
So a backup no longer needs most of a shard's voters in the roster, and that check is gone.

**Tests.** `a_shard_that_named_a_removed_node_is_restored_onto_as_many_nodes_as_it_has_replicas` failed before: with two disks of five lost, no shard served.
`backups_of_a_fleet_in_motion_restore_whole_and_outlast_the_loss_of_any_node` makes backups through a change of leader, growth, removals and healing,
restores them on 5, 6, 7, 8 and 11 nodes, and loses each node in turn, before its first start. Nodes that share no shard go together, which takes fewer restores and asks more. Where a cut falls in a move is left to chance there, and it passed once on the code before this fix, which had the earlier change.
The simulator's `a_shard_that_was_backed_up_from_a_learner_is_restored_whole` fixes the moment. No test reaches the new check of the copy.

**Cost.** Two more entries in each restored log. A shard that was healed away from its plan is put back on it.

**Wrong guess.** The long test first failed with epoch 1, before and after the fix, and we took that for O3. Its own rotation lacked a vote.
