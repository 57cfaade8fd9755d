# A21: A refused growth deleted nodes that a running node waited for

**Found by** a tester, a model that did not write the code, in the fix of [A12](bug-a12-a-refused-growth-leaves-its-nodes.md). No release had it.

**How it showed.** An old node started while `cluster grow` ran. The order was refused, and the new nodes were deleted. After the next crash of two nodes, every shard waited for them, until all nodes were restarted.

**Cause.** A node reads `contacts.json` at its start, and remembers those numbers as nodes that may have joined.

**Fix.** `grow` deletes its nodes only if no older node's process has changed since before it wrote their files.

**Test.** `a_refused_growth_keeps_its_nodes_if_an_old_one_has_read_of_them` failed before. The tester's script now passes, but it needs a race, and passed once without the fix too.

**Cost.** In that case the nodes stay, as in 0.5.0, and the status names them as prepared and not added.
