# E32: a removal gave one zone most of a shard

**Found by** a tester of 0.8.0, a model that did not write the code, on real processes.

**How it showed.** In three zones of two nodes, one node of a zone was stopped and the other was removed, and kept running. Shards dropped their copies on it for second ones in the other zones, which both became fatal.

**Cause.** The guarded chooser is offered only nodes of the roster. The places that it left empty were filled from the present voters by number, so the voter that it had just refused came before the removed one.

**Fix.** Removed voters get those places first. If the present voters are spread, and there is a place for each removed one, the result is spread too: the chooser stopped only because every listed voter would crowd something. If there are fewer places than removed voters, the shard does not move, since the roster no longer says which of them is in the missing zone.

Keeping each removed node's last entry would let the shard move in that case too. It would take a second list of nodes in every replica's context, to gain only an earlier move.

**Cost.** A removed node is needed until its zone has another that runs, and the status says so. A node that is written off is replaced as before, even if that crowds a zone.

**Test.** `a_removed_node_keeps_its_replicas_rather_than_crowd_a_zone`, in the simulator. Before the fix a shard went to nodes 4, 0 and 3, of which two share a zone.
