# B2: Wiped founders forgot committees

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** Five founders of 13 were wiped, one with its `node.peers.json`, and the later nodes paused for 5 s. The fleet said `healthy`, 1 to 7 of 20 committees were gone, and a stranger founded their names.

**Cause.** As [B1](b1-founders-fork.md): the sweeper with no list of peers knew of no later node.

**Fix.** Whoever names a later node asks it, as a guest of the poll: [one-proof](../../fleet/one-proof.md#the-rule).

**Test.** The schedule failed on 0.3.0. The tester's script passes, unchanged.

- [`a_wiped_founder_that_has_lost_its_list_of_peers_waits_for_the_nodes_that_others_recall`](../../../crates/quorate/tests/cluster/sweeps.rs)
