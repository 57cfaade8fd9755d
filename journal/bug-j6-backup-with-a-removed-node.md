# J6: Every backup failed while a shard named a removed node

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** Of six nodes, two were written off and one removed, as the status advised. Every backup failed. On five nodes the runbook's `fleet remove` was refused.

**Cause.** Four nodes cannot take five replicas, so shards went on naming the removed one. A restored fleet would have waited for it.

**Fix.** A restore counts every removed node as written off: [backup-floor](backup-floor.md#removed-nodes). A fleet of five adds a node before it removes one.

**A gap in the tests.** The planted bug `restore-waits-for-removed-nodes` survives them: their removed node was written off first.

**Tests.** The record does not say whether each was seen to fail without the fix. The tester's script passes, unchanged.

- [`a_fleet_that_is_short_of_nodes_is_backed_up_and_restored`](../crates/quorate/tests/users/short_of_nodes.rs)
- [`a_fleet_of_five_adds_a_node_before_it_removes_one`](../crates/quorate/tests/users/short_of_nodes.rs)
