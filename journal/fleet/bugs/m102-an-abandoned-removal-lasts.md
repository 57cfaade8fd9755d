# M102: a removal of the abandoned time outlasts `--give-up-timeline`

This bug is open.

**Found by** a model tester of [M75](m75-an-abandoned-roster-stops-the-live-fleet.md)'s fix, on real processes. The code before that fix has it too.

**How it shows.** Nodes that have given up their timeline go on refusing a node that only that timeline had removed. Shards wait, and the status advises a write-off. Deleting their `node.peers.json`, and `--trust-disk`, ends it.

**Cause.** The list of peers only moves forwards, and a give-up resets it only after a split.

**A cure that is left to try.** After a give-up, admit removed nodes until the node has caught up, and then take the kept ledger's roster.

**Test.** `a_node_that_gives_up_its_timeline_forgets_the_removals_in_it` is expected to fail.
