# Y197: after a failure, Python and TypeScript tried the dead machine's other nodes

**Found by** a model that looked in these clients for the mistake of [Z82](../../speed/bugs/z82-a-request-stays-with-a-dead-replica.md), by reading. It has not been shown on real processes.

**How it would show.** A machine with 30 nodes loses power. A client that was using one of them fails every request for up to 90 s, though the fleet serves. A silent node costs 3 s, so each request's 10 s cover only three of them. If the machines of a zone were listed together, it would last through the whole zone.

**Cause.** Both clients went on to the next node in the order of ids, and `cluster found` numbers a machine's nodes in a row.

**Fix.** The next node is about 0.382 of the fleet further on, by a stride that has no factor in common with the fleet's size. So the next try is outside any run of up to a third of the ids, and every node is still tried before any is tried again. Up to five nodes keep their order. A random order would do nearly as well, but tests and logs could not predict it.

**Tests.** [`test_nodes.py`](../../../clients/python/tests/test_nodes.py) and [`nodes.test.js`](../../../clients/typescript/test/nodes.test.js).

**Cost.** None. These clients still take 3 s to leave a silent node.
