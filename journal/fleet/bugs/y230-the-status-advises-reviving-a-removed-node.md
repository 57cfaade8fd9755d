# Y230: the status advised reviving a node that was removed

> The advised command was refused. The status now advises only the write-off if an awaited node was removed.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0. Release 0.10.0 has it too.

**To reproduce it.** Run seven nodes with three shards of three replicas. Kill one replica, and order its removal. Kill the other six, start them again, and run `quorate fleet status` after six seconds.

**How it showed.** The status advised `quorate cluster revive --dir DIR 6`, which failed with "node 6 is not in the roster". That showed in 2 runs of 2, and not without the removal. The runbook promises that the status gives the next step.

**Cause.** `commands/fleet/health.rs` named every awaited node, and a removed node is awaited until it has handed over. Only a node of the roster can be revived. The review in `fleet recover` gave the same advice.

**Fix.** Both offer a revival only if every awaited node is in the roster. We first meant to advise a revival for some and a write-off for the rest. But after a power cut an order waits for every dead node that it does not name, so each of the two would wait for the other.

**Tests.** `the_status_advises_no_revival_of_a_removed_node` in `users/short_of_nodes.rs`, and `a_removed_node_cannot_be_revived` in the `cluster` crate. The first checks no advice if the shard has already left the node, so a unit test in the command line's `fleet/health.rs` checks its words.

**Cost.** If a removed node and a listed one are both dead after a power cut, both must be written off.
