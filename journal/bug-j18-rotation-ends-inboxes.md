# J18: on a small node, one rotation ended other tenants' inbox streams

**Found by** a tester, a model that did not write the code, on real processes. The fix of H15 brought it in.

**How it showed.** With `memory_mib = 256`, a committee of 1,000 executed one of five proposals. Another credential's streams ended on all three nodes.

**Cause.** The entry's events held six large epochs, more than the shard's events could hold. So some were dropped before anyone could read them, and every cursor expired.

**Fix.** Until a checkpoint, the proposals hold the same epochs and are charged for them, so dropping the events freed nothing. The bound of H15 now applies at checkpoints, and only what the events held then counts against the pools.
Between checkpoints the bound is 8 MiB. Neither drops the events of the last entry that had any, unless an earlier checkpoint has seen them.

**Test.** `a_rotation_with_many_rivals_expires_no_recent_cursor_on_a_small_node` failed before. The test of H15 is unchanged, and the tester's script passes.

**Cost.** One entry's epochs may outlast the bound by one checkpoint. They are about a third of what their proposals were charged.

**What is left.** If another event and then a checkpoint follow such a rotation before a node has read it, that node's streams still end, and say so.
