# A6: A data directory that was copied in did not survive a power cut

**Found by** a tester of the core, a model that did not write the code, on drives in FUSE that keep only what was synced.

**How it showed.** A restored fleet's directories were copied to their disks with `cp`. It approved ten decisions, and the power failed three seconds later. `owner`, the checkpoints and the
archive were empty on every node, and none started. Where the log began at a checkpoint, no shard could ever serve again. 3 runs of 3; a `sync` after the copy avoided it.

**Cause.** A start synced its configuration, the directory itself and the open segment. The store took any other file for durable, since it had once synced it, on another disk.

**Fix.** A start syncs every file of the directory before the stores open, in the walk that already made them private. A failure stops the start.

**Test.** `starts::a_node_syncs_a_directory_that_was_copied_in_before_it_answers` logs a node's syncs, and failed before the fix. The tester's script passes in both its forms.

**Cost.** One sync for each file at each start. After a copy, the start waits until all of it is on the disk.
