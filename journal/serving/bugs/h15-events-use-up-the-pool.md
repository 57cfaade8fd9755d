# H15: the events of past rotations used up the memory

**Found by** a tester, a model that did not write the code, on real processes.

**How it showed.** With `memory_mib = 256`, a tenant rotated ten committees of 100 about 220 times each, and left. Until a restart, every other committee could hold five open decisions.

**Cause.** Each shard's events could hold 8 MiB of epochs, whatever the budget, and nobody was charged for them. An epoch also counted once for each event that shared it, three times a rotation.

**Fix.** An epoch counts once. Together they may hold a fifth of the shard's even part of the memory, from 256 KiB to 8 MiB. Since J18 that bound applies at checkpoints.

**Test.** `shares::the_events_of_past_rotations_hold_only_a_part_of_the_memory` failed before. The tester's script passes too, though the fix of H14 now refuses most of its rotations.

**Cost.** Under 160 MiB of memory for each shard, cursors expire after fewer rotations than they would on a large node. A node with 1 MiB of memory for each shard, such as 128 shards in 128 MiB, can still lose its pool to the least of 256 KiB.

**What I dropped.** I first let old events go at checkpoints. That needed checkpoints on idle shards, and bounded nothing while a tenant kept rotating.
