# M41: a prepared node's key was trusted before any vote

**Found by** a tester of 0.8.0, a model that did not write the code, by reading.

**How it showed.** `cluster prepare` wrote the new keys into the operator's `cluster.toml`. If a node was never added, its receipts went on counting for whoever had that file, and `fleet trust --prune` kept them.

**Cause.** An entry of that file gives both an address and trust.

**Fix.** The entries are written once the order is accepted. `fleet add` did that already, and now `cluster grow` does.
`fleet trust --prune` drops those that an older release wrote. It does not distrust them, since they may yet be voted in.

**What it cost.** `--via` cannot name a node before its order. If the order is submitted with another copy of the file, the operator's lists the nodes only after `fleet trust`.
A new machine's own copy still lists that machine's nodes, beside their private keys. No order updates it, so its commands would otherwise reach nobody once the founders had gone.

**Tests.** `a_prepared_key_is_not_trusted_before_any_vote`, which was expected to fail, and `pruning_drops_a_prepared_key_that_an_older_release_listed`.

**A regression.** A model tester had the new nodes voted in with another copy of `cluster.toml`. `cluster remove` of the founders then left the operator's own file with no running node. That command now first lists the running nodes that the confirmed roster has (`a_removal_lists_the_nodes_that_were_voted_in_with_another_cluster_file`).
