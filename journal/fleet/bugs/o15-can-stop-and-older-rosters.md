# O15: `can-stop` let the majority of an older roster go

**Found by** a tester, a model that did not write the code.

**How it showed.** Two nodes of nine died with a shard. Three others were removed, and wiped once `can-stop --wipe` said yes. That shard's epochs never answered again.

**Cause.** A shard that is down cannot take up a new roster, so the nine still witnessed it. `can-stop` counted only the newest roster.

**Fix.** A status gives `older_rosters`, and [the removed nodes report](o2-write-off-of-running-nodes.md). Each roster that has one of the
nodes must keep a majority of sure witnesses (`cluster/health/stopping.rs`). `fleet status` names the removed nodes that must go on running.

**Test.** `removed_nodes_may_not_stop_while_their_roster_needs_them_for_its_majority`; `mutants/cluster/health/can-stop-counts-one-roster.patch` is the old behaviour. The script passes.

**Cost.** Removed nodes must run until every shard that is down has been brought back.
