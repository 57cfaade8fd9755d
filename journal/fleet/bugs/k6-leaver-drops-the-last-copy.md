# K6: a replica that its shard had left dropped the last good copy of an entry

**Found by** a tester of the work towards 0.4.0, a model that did not write the code, on real processes.

**How it showed.** A node is away while its shards leave it. One old entry is then damaged on every present replica. The node returns with a good copy, is never asked for it, and drops it.
The outcome stays known, but the certificate reads `interrupted` for good. That broke D.

**Cause.** A voter let a leaver go if its own log had no gap, whatever it knew of damage. Repairs asked only the shard's present replicas.

**Fix.** A voter answers a leaver by asking it for what the group wants, and lets it go only when nothing is left that it might lend: [`leavers.rs`](../../../crates/core/src/repair/leavers.rs).

| The voter wants | The leaver |
|---|---|
| Nothing, or entries that the leaver lacks too | Drops its copy |
| An entry with no checksum, for which the leaver cannot prove its log | Sets its store aside |
| Anything else, or it is still inspecting a file | Is kept, and asked again |

**Tests.** `a_replica_that_the_shard_has_left_lends_the_last_good_copy_before_it_is_dropped` failed before the fix. `an_entry_with_no_good_copy_does_not_keep_a_replica_that_the_shard_has_left` guards against waiting for ever.
No test reaches the second row. The tester's script failed before the fix, and passes unchanged.

**Cost.** A leaver keeps its copy while most voters await repair. It lends each voter eight records a second.

**Not taken.** Counting leavers among the holders. One that is behind, or has a log that the shard lost, would keep a rewrite from passing a dead entry, and a refill from ever calling a history lost.

Damage that the voters had found before a restart was [K7](../../storage/bugs/k7-a-restart-forgets-the-damage.md).
