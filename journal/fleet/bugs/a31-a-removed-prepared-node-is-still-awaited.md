# A31: Shards can wait for a prepared node that was removed (open)

**Found by** a tester, a model that did not write the code, on 0.6.0.

**How it shows.** Node 2 restarts while node 3 is prepared. `cluster remove 3` succeeds. Later two other nodes crash and restart, and every shard waits for node 3 until node 2 is restarted too. Nothing is lost.

**Cause.** As in [A21](a21-a-refused-growth-deletes-awaited-nodes.md), a node keeps the contacts that it read at its start.

**Why it is open.** It was found too late for a fix to be tested, and none was tried. A running witness would have to forget a contact, which touches its guard against a growth that it missed. Or `remove` would have to restart nodes, which it cannot do under a service manager.

**The way out.** While the status says `prepared and not added`, restart each node that has started since the preparation.

**Test.** `no_node_counts_on_a_prepared_one_that_was_removed` is expected to fail. It reads from the status that the node is still counted, and crashes none.
