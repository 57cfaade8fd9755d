# O2: a write-off took nodes that were running

**Found by** a tester, a model that did not write the code, with three scripts on real processes.

**How it showed.** `fleet write-off` was accepted for later nodes that were cut from their peers, for a node behind one broken
link, and for removed nodes that still served their shard. The advised rebuild then lost 100 of 100 approvals, or let a removed key approve.

**Cause.** The service took silence in one survey for death. That survey asked only the newest roster, and tried one way to each
node. The command's own probe went to another node if it thought ill of the one that was named.

**Fix.** The probe and a detour round one broken link had come with [the one proof](../one-proof.md): the first two scripts passed before this change. The rest:

- A survey also asks the last roster of each removed node that still holds or witnesses a shard (`witness/survey.rs`).
- Each status names the peers that its node heard in the last 1.5 s. A write-off waits while any report names one of its nodes
  (`core/fleet/orders.rs`). Every running node greets its shards' replicas, or pings one shard's, so one working link shows it.
  The answer is unknown and not a refusal, since a node that has just lost its power was heard as lately, and clients retry by themselves.

**Tests.** `removed_nodes_that_a_shard_still_needs_report_and_are_not_written_off` and `a_node_that_only_its_leader_hears_is_not_written_off`,
in the simulator. Both failed before. The second is a case that no script had: the one detour is not enough. All three scripts pass.

**Cost.** A write-off of a node that fell silent without closing its connections waits up to 1.5 s. A status takes a second wave while removed nodes are needed.

**Left.** A node that is cut from every peer looks dead to the service, and so does one that only mends a ledger. The command refuses either if it can reach it.
A removed node still tells others when its log is stuck (`tell_if_stuck`). The survey now hears that from the node itself: the planted bug for that path survived, and was deleted. The path could go too.
