# J6: Every backup failed while a shard named a removed node

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** Of six nodes, two were written off and one removed, as the status advised. Every backup failed. On five nodes the runbook's `fleet remove` was refused.

**Cause.** Four nodes cannot take five replicas, so shards went on naming the removed one. A restored fleet would have waited for it.

**Fix.** A restore counts every removed node as written off: [backup-floor](../backup-floor.md#removed-nodes). A fleet of five adds a node before it removes one.

**A planted bug that was retired.** `restore-waits-for-removed-nodes` emptied the list of removed nodes, and survived. We first blamed the tests, whose removed node was written off.
But a restore now puts each shard on the newest roster and marks that record as witnessed, so no poll asks an older one. With the list emptied by hand, a fleet came up healthy
though a removed node had held and witnessed all its shards. The third test has that case. The list is still written and read, and decides nothing.

**Tests.** The record does not say whether each was seen to fail without the fix. The tester's script passes, unchanged.

- [`a_fleet_that_is_short_of_nodes_is_backed_up_and_restored`](../../../crates/quorate/tests/users/short_of_nodes.rs)
- [`a_fleet_of_five_adds_a_node_before_it_removes_one`](../../../crates/quorate/tests/users/short_of_nodes.rs)
- [`a_restored_fleet_waits_for_no_removed_node_that_was_still_holding_and_witnessing_its_shards`](../../../crates/quorate/tests/users/short_of_nodes.rs)
