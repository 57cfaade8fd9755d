# A30: `can-stop` let the only link between two halves go

**Found by** a tester, a model that did not write the code, on 0.6.0.

**How it showed.** Nodes 0 and 1 lost their links to 3 and 4, and all reached node 2. `can-stop 2` said yes, and after that stop no shard could found a committee. Nothing was lost.

**Cause.** Every node that reported counted as a witness that stays, though some reported only through node 2.

**Fix.** A node that some shard does not hear no longer counts.

**Test.** `a_node_that_some_shard_does_not_hear_is_no_witness_to_count_on` failed before. The tester's script got a no in three runs of three, and its control a yes.

**Cost.** While a link is broken, `can-stop` may refuse a stop that would do no harm.

**What that left.** A cut that separates few shards' replicas, or none, still got a yes, since reports did not say which peers a node reaches.

**Second fix.** Each report names up to 16 peers that its witness is probing in vain. Gossip calls every neighbour within seconds, whatever the shards, and the transport reports a call that fails. Such a node does not count either.
A suspect that nobody has wanted for 30 s is left out, since it may be back unnoticed. Asking instead for a connected graph of recent greetings was rejected by reading: between cells those are sparse, so a sound fleet would often get a no.

**Tests.** `the_only_link_between_two_halves_may_not_stop_though_few_shards_span_them` was expected to fail, and has the new field now. `the_only_link_between_two_halves_may_not_stop` cuts real nodes.
A simulated cut showed nothing, since it drops frames in silence and gossip expects no answer. A real connection fails about four seconds after such a write.
