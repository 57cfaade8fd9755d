# J18: on a small node, one rotation ended other tenants' inbox streams

**Found by** a tester, a model that did not write the code, on real processes. The fix of H15 brought it in.

**How it showed.** With `memory_mib = 256`, a committee of 1,000 executed one of five proposals. Another credential's streams ended on all three nodes.

**Cause.** The entry's events held six large epochs, more than the shard's events could hold. So some were dropped before anyone could read them, and every cursor expired.

**Fix.** Until a checkpoint, the proposals hold the same epochs and are charged for them, so dropping the events freed nothing. The bound of H15 now applies at checkpoints, and only what the events held then counts against the pools.
It never drops the events of the last entry that had any, unless an earlier checkpoint has seen them.

**Test.** `a_rotation_with_many_rivals_expires_no_recent_cursor_on_a_small_node` failed before. The test of H15 is unchanged, and the tester's script passes.

**Cost.** One entry's epochs may outlast the bound by one checkpoint. They are about a third of what their proposals were charged.

## With 70 rivals, on any node

The first fix kept a bound of 8 MiB between checkpoints. The next tester, a model too, passed it with 70 rivals among 1,000 members, and all 600 streams of another credential ended at each rotation.
A node with many streams asks once a round, so it is always a few events behind.

That bound is gone, for the same reason as the other: it freed nothing. `a_rotation_whose_rivals_hold_many_megabytes_expires_no_cursor_that_is_a_few_events_behind` failed before. The tester's script now ends no stream in three rotations.

**Cost.** The epochs that outlast a checkpoint go at the next one, and no longer at the next event.

**What is left.** If another event and then a checkpoint follow such a rotation before a node has read it, that node's streams still end, and say so. That takes a checkpoint within one round of 16 ms.
Keeping all events since the last checkpoint would close it, but an idle shard would then hold them for good, which is H15.
