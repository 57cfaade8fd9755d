# A client never went back to a node that it had found down

**Found by** `damage::a_node_that_is_mending_is_not_written_off`, which failed in 6 runs of 120 on a busy machine. `fleet status` gave up with "node 0 is repairing its disk", while node 2 could have answered.

## Cause

By reading: node 2 was not yet listening at the client's first calls. A node that is down is probed only when a request would have gone to it. For requests that any node can answer, that was only the client's last choice,
so it went back and forth between the two nodes that could not answer.

## Fix

When no node is sound, such a request has every node that is down probed, at the usual intervals. The test is unchanged, and then passed 144 runs of 144.
