# Y461: a denial outlives the ledger that made it

> Open. It has shown only in the simulator, and only after an operator had left the runbook.

**Found by** a model that traced seed 2310000476 at `27d4b112`.

**How it showed.** Three nodes had forked in two shards. The operator kept node 1's timeline of the first shard, and node 2's of the second. Node 0 gave up the second shard as documented. Node 1 used `--give-up-ledger`, as a runbook of 0.7.0 has it. Node 2 then stopped with `this disk holds another timeline`. The operator gave its ledger up too, which was the last one, so the shard lost its committees. Their records were set aside on the disks.

**Cause.** A node that has given up only some shards is a [suspect](y205-a-copy-only-extends-the-original.md), and stops once most nodes have denied one of its ledgers. A node that has given that shard up denies nothing. But the suspect keeps each denial until it restarts. So node 0's, from before it gave up, made a majority with node 1's.

By reading, the runbook avoids this. It waits until the status has placed every node, and then gives up the timeline on all the others, so that no new denial can come.

**A cure to try.** Count a denial only for the start of the node that made it. That was not built: it was found minutes before the release's code was frozen, and to forget a denial wrongly would let a copy's ledger win.

**The way round.** Start the stopped node again before you give anything up on it.

**Test.** `a_denial_ends_once_its_node_has_given_up_that_ledger` in [`denials.rs`](../../../crates/sim/tests/scripts/timelines/copies/denials.rs) is expected to fail. There the last denial is that of a node which starts late. `one_denial_does_not_stop_a_suspect` is the same with a restart of the suspect, and passes.
