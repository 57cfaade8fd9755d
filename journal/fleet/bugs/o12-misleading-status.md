# O12: the status misled

**Found by** testers, models that did not write the code, with four scripts.

| How it showed | Cause | Fix |
|---|---|---|
| A shard on removed nodes served, and the status advised a write-off. After a power cut it did not name a missing removed node | No survey asked removed nodes | [They report](o2-write-off-of-running-nodes.md), and count for the shards that are placed on them |
| Even then it withheld the advice, beside nodes on a slow link. Elsewhere it advised an order that could not be given | It guessed whether the order would pass | It advises exactly when the status has the epoch for that order |
| `healthy`, and a yes from `can-stop`, with four certificates of five expired | Only `/readyz` knew | Each report says so. The fleet is not healthy, and the last good node may not stop |
| `healthy` with `reply_bytes = 0`, under which a node answers nobody | No check | The node does not start |
| Only `serving; moving`, while a shard waited for the stopped majority of an older roster (a later tester) | It knew only the newest roster | It names the nodes to start |

**Tests.** In `cluster/health/tests.rs`: `a_shard_on_removed_nodes_is_judged_by_their_reports`, `the_last_node_that_clients_accept_may_not_stop` and
`the_nodes_that_an_older_roster_lacks_for_its_majority_are_named`. On real processes: `a_fleet_is_not_healthy_while_a_node_has_an_expired_certificate` and
`a_node_does_not_start_with_a_limit_that_would_serve_nobody`. Most use fields that the old code lacks, and none was run on it. Three of the four scripts failed there, and all pass now.

**Wrong guess.** I expected the removed nodes' reports to be enough. `status-omits-a-missing-removed-node` still failed, for the reason in the second row.

**Not done.** The console does not show a bad certificate.
