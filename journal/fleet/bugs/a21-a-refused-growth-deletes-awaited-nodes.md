# A21: A refused growth deleted nodes that a running node waited for

**Found by** a tester, a model that did not write the code, in the fix of [A12](a12-a-refused-growth-leaves-its-nodes.md). No release had it.

**How it showed.** An old node started while `cluster grow` ran. The order was refused, and the new nodes were deleted. After the next crash of two nodes, every shard waited for them, until all nodes were restarted.

**Cause.** A node reads `contacts.json` at its start, and remembers those numbers as nodes that may have joined.

**Fix.** `grow` deletes its nodes only if no older node's process has changed since before it wrote their files.

**Test.** `a_refused_growth_keeps_its_nodes_if_an_old_one_has_read_of_them` failed before. The tester's script now passes, but it needs a race, and passed once without the fix too.

**What that missed.** Another tester, a model, restarted a node under a service manager. Such a node has no pid here, before or after, so nothing seemed to change.
Now every older node must have a pid, and the same one. `a_refused_growth_keeps_its_nodes_if_one_under_a_service_manager_has_read_of_them` failed before.

**Not chosen.** The lock of the data directory, as in [A19](a19-stop-exits-0-beside-a-service.md), would tell a stopped node from a service. But a node reads its contacts before it takes that lock, and a service may be between two starts.

**Cost.** If an older node restarted, is stopped or runs as a service, the nodes stay, as in 0.5.0, and the status names them as prepared and not added.
