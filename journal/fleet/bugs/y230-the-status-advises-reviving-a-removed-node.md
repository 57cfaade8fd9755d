# Y230: the status advises reviving a node that was removed

> Open. The advised command is refused, and so revives none of the nodes that it names.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0. Release 0.10.0 has it too.

**To reproduce it.** Run seven nodes with three shards of three replicas. Kill one replica, and order its removal. Kill the other six, start them again, and run `quorate fleet status` after six seconds.

**How it showed.** The status advised `quorate cluster revive --dir DIR 6`, which failed with "node 6 is not in the roster". That showed in 2 runs of 2, and not without the removal. The runbook promises that the status gives the next step.

**Cause.** `commands/fleet/health.rs` names every awaited node, and a removed node is awaited until it has handed over. The `cluster` crate's `revival.rs` refuses a node that is not in the roster.

**Cure.** None was tried. The status could advise a revival only for the nodes of the roster, and a write-off for the rest.

**Test.** None.
