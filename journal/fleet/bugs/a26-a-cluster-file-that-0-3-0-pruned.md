# A26: A cluster file that 0.3.0 had pruned refuses a live node's receipts

**Found by** a tester, a model that did not write the code, in an upgrade from 0.3.0 to 0.6.0.

**How it showed.** On a fleet that 0.3.0 had restored and pruned, `audit export` failed with "the receipt is not signed by a trusted node" for shards that a stand-in led.

**Cause.** It is what [O5](../../clients/bugs/o5-trust-drops-own-nodes.md) left behind: that release's `fleet trust --prune` put the stand-ins among the `distrusted_keys`. On processes, the same steps under 0.6.0 leave a good file.

**No change to the code, and no new test.** The refusal is right for that file. No command may trust a distrusted key again on the word of an unsigned map, and nothing tells this key from one that an operator distrusted on purpose.

**The way out.** Put back a `cluster.toml` from before that prune, and run `fleet trust --prune` with today's release. Exports then passed through every node.
