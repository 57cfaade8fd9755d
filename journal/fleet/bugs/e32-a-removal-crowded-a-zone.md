# E32: a removal gave one zone most of a shard

**Found by** a tester of 0.8.0, a model that did not write the code, on real processes.

**How it showed.** In three zones of two nodes, one node of a zone was stopped and the other was removed, and kept running. Shards dropped their copies on it for second ones in the other zones, which both became fatal.

**Cause.** The guarded chooser is offered only nodes of the roster. The places that it left empty were filled from the present voters by number, so the voter that it had just refused came before the removed one.

**Fix.** Each node keeps the last entry of every removed one, and the chooser is offered the removed voters too, after all others. If the present voters are spread, it then always fills the shard.

**What failed.** The first fix did without those entries. It gave the empty places to removed voters, and began no move if there were fewer places than such voters, since nothing said which of them was in the missing zone.
A shard whose three voters were all removed then stayed on them while one new node was down. `a_removed_node_serves_clients_while_it_holds_a_replica` failed on that.

**Cost.** A removed node is needed until its zone has another that runs, and the status says so.

**A wrong sentence.** This entry said that a node which is written off is replaced even if that crowds a zone. A model tester saw one that was not.
While such a node is in the roster, the plan counts on its zone, so it is replaced like any dead one: only by a node that crowds no zone. That is the safer choice, since three voters in one zone could commit alone.
`a_written_off_replica_is_replaced_only_where_that_crowds_no_zone` shows it.

**Test.** `a_removed_node_keeps_its_replicas_rather_than_crowd_a_zone`, in the simulator. Before the fix a shard went to nodes 4, 0 and 3, of which two share a zone.
