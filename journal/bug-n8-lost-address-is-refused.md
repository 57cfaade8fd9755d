# N8: a restored fleet refuses a new node at a lost node's address

**Open.** Found by a tester, a model that did not write the code, before 0.4.0 was released.

**How it shows.** After a restore onto new machines, `fleet add` of a node at an old node's peer address exits with 3: "another node has its number, key or peer address".

**Cause.** Every replica checks the order against the signed roster, which still has the lost nodes' addresses. The stand-ins' are only in `stand-ins.json`, which the replicated state cannot read.

**No fix was tried,** for lack of time. Another `base_port` should avoid it; we did not run that.

**Test.** `a_new_node_of_a_restored_fleet_may_take_the_address_of_a_lost_one` is expected to fail.
