# M41: a prepared node's key is trusted before any vote

**Found by** a tester of 0.8.0, a model that did not write the code, by reading. It is open.

**How it shows.** `cluster prepare` writes the new keys into the operator's `cluster.toml`. If a node is never added, its receipts go on counting for whoever has that file, and `fleet trust --prune` keeps them.

**Cause.** An entry of that file gives both an address and trust.

**A fix that has not been tried.** Write the entries only once the order is accepted, as a revival does.

**Test.** `a_prepared_key_is_not_trusted_before_any_vote` is expected to fail.
