# A25: `cluster remove` left a prepared node trusted, and failed on its number later

**Found by** a tester, a model that did not write the code, on 0.6.0.

**How it showed.** After `cluster prepare` and `cluster remove 3`, `cluster.toml` still listed node 3. The next growth used that number again, and removing that node ended in "Directory not empty".

**Cause.** The command took every node for one that had joined. Such a node has signed receipts, and its number is never used again.

**Fix.** A node that never joined is taken out of `cluster.toml`, as after a refused growth. If `removed/3` is taken, the files go to `removed/3.2`.

**Test.** `a_prepared_node_that_is_removed_is_not_trusted_and_leaves_its_number_free` runs the case on processes, and failed before with the tester's error.

**Cost.** One more read of the roster. Copies of `cluster.toml` that were handed out meanwhile keep the key, and `joining.json` lists the node until the next `prepare`.
