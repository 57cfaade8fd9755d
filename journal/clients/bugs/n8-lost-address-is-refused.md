# N8: a restored fleet refuses a new node at a lost node's address

**Found by** a tester, a model that did not write the code, before 0.4.0 was released.

**How it shows.** After a restore onto new machines, `fleet add` of a node at an old node's peer address exits with 3: "another node has its number, key or peer address".

**Cause.** Every replica checks the order against the signed roster, which still has the lost nodes' addresses. The stand-ins' are only in `stand-ins.json`, which the replicated state cannot read.

**Fix.** `fleet add` and `cluster grow` put the stand-ins into the roster with the same order, as [A1](../../fleet/bugs/a1-restored-growth-crowds.md) needs too. No replica's rule changes.
`fleet add` lists only stand-ins whose keys the client trusts already.

The reverse was wrong too: a new node was admitted with a stand-in's address or key. The node where an order enters now checks the roster as it really is.

**Test.** `a_new_node_of_a_restored_fleet_may_take_the_address_of_a_lost_one_and_not_that_of_a_stand_in`. None makes `cluster grow` draw a lost node's port.

**Cost.** Such an order names every stand-in, and its signers see them. Placement then goes by their machines, so shards may move.
