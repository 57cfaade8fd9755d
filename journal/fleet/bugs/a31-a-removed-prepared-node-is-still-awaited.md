# A31: Shards can wait for a prepared node that was removed

**Found by** a tester, a model that did not write the code, on 0.6.0.

**How it shows.** Node 2 restarts while node 3 is prepared. `cluster remove 3` succeeds. Later two other nodes crash and restart, and every shard waits for node 3 until node 2 is restarted too. Nothing is lost.

**Cause.** As in [A21](a21-a-refused-growth-deletes-awaited-nodes.md), a node keeps the contacts that it read at its start.

**Fix.** While its contacts name a node that has not joined, a node reads that file again whenever it changes. It forgets such a node once the file drops it, unless a roster or a caller has shown that it did join.
A restart forgot as much, so the guard against a missed growth is no weaker. `cluster remove` waits until the status agrees.

**Test.** `no_node_counts_on_a_prepared_one_that_was_removed` was expected to fail. It still failed with the first half of the fix alone, since the command returned before any node had read the file.
