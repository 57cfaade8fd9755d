# A30: `can-stop` let the only link between two halves go (partly open)

**Found by** a tester, a model that did not write the code, on 0.6.0.

**How it showed.** Nodes 0 and 1 lost their links to 3 and 4, and all reached node 2. `can-stop 2` said yes, and after that stop no shard could found a committee. Nothing was lost.

**Cause.** Every node that reported counted as a witness that stays, though some reported only through node 2.

**Fix.** A node that some shard does not hear no longer counts.

**Test.** `a_node_that_some_shard_does_not_hear_is_no_witness_to_count_on` failed before. The tester's script got a no in three runs of three, and its control a yes.

**Cost.** While a link is broken, `can-stop` may refuse a stop that would do no harm.

**Still open.** A cut that separates few shards' replicas, or none, can still get a yes. Reports do not say which peers a node reaches, and adding that changes the peer protocol. It was not tried.
`the_only_link_between_two_halves_may_not_stop_though_few_shards_span_them` is expected to fail.
