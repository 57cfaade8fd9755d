# M47: a leader whose drive failed reads kept its shard, and a takeover executed

**Found by** a model tester, on real processes, with one fault. Release 0.8.0 has it too.

**How it showed.** One node's drive failed every read, and still took writes. It stayed leader, and every chain and certificate was `busy`. `rotation veto` reads the chain first, so it failed while the lock ran out.

**Cause.** [M6](../../serving/bugs/m6-a-leader-that-reads-slowly-stays.md) timed the reads, and one that fails is quick. Failed reads made the node unready, which has no bearing on who leads. [K1](k1-stalled-repair.md) had left the same gap for a repair that waits.

**Fix.** A node *fails its readers* while its drive has blocks that it does not read, or if it awaits a repair and has turned a reader away within ten seconds.
It then hands its shards to any fit replica, and no lock runs while it leads. A node with failed reads or awaited repairs tells its peers that it is catching up, and so is handed no shard unless the leader must go or is slow.

The tester proposed to count a failed read as a slow one. But only one node at a time may call itself slow, and it gets its shards back after a rest. With every drive failing, the lock would still have run.

**What failed.** The first version gave only 19 of the test's 30 certificates. A repair replaces the file, so by our reading the drive seemed sound and its node got the shard back. A drive that has failed is now distrusted for a minute.

**Tests.** `a_node_whose_reads_keep_failing_says_that_it_is_damaged` had demanded a seventh `busy`, and now demands the whole feed at that point. In `scripts/lost_entries.rs`: `a_leader_whose_drive_fails_reads_hands_over`, `so_does_one_whose_repair_waits_for_a_replica_that_is_away` and `no_lock_runs_while_every_replicas_drive_fails_reads`.

**Cost.** One failed read can move all of a node's shards. If no replica is fit, rotations and recoveries wait until the drives are mended or the record is given up.
