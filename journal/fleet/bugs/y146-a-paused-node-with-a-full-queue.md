# Y146: proving closes beside a paused node whose queue of calls is full

> A call that times out now clears an address only if its machine does not refuse a call to port 0 either.

**Found by** a model that tested the fix of Z38 on real processes.

**How it showed.** The old node was paused by a signal, and 1,025 plain TCP checks of its peer port filled the kernel's queue. `fleet close-proving` then succeeded. A monitor that checks every ten seconds does that in three hours.

**Cause.** The kernel drops calls to a full queue without a word, and `who_answers` takes a call that times out for a machine that is gone.

**Why it was left open at first.** Take two executions.

1. The old machines have burnt. Every packet to them vanishes. The restored fleet must be able to close proving, or it takes no new request for ever.
2. The old nodes are paused, and checks have filled the queues of their ports. Every packet to those ports vanishes. The restored fleet must not close proving, since the old one may go on.

The restored fleet sees the same in both, however long it waits. So a rule that closes in the first closes in the second. Only the fleet committee can tell them apart, and its order is its word that the old fleet is off for good.

| Option, weighed by reading | Verdict |
|---|---|
| Refuse on a timeout | No fleet could close after the disaster that a restore exists for |
| Refuse on a timeout, unless an option is given | Every real disaster needs the option, so it would only repeat the order's own word |
| Call the client port too | It helps only while that queue has room, and monitors check that port first. A balancer at that address would block the first execution |
| Ping the machine, or call a closed port | A firewall hides both. A machine that answers may be another that has the address, or one whose port was blocked on purpose |
| A longer queue | It only takes more checks |

**Fix.** That argument looks at one port. A paused node's kernel still runs, and refuses a call to any closed port, while a burnt machine refuses nothing. The table rejected that call because it does not settle every case. But to refuse the order is safe wherever it answers, so it need not.
After a timeout, `who_answers` calls port 0 of the same host. No program can listen there, so the call reaches none. If it is refused, the machine runs, and the order is refused.

**Left.** A firewall that drops calls to port 0 hides the machine, which then looks suspended, as in [Z38](z38-proving-closed-beside-a-paused-fleet.md).

**Cost.** One more second for each 256 old nodes that are silent (calculated). A machine that runs and drops calls to an old peer port blocks the order, until that port refuses them.

**Test.** `proving_does_not_close_beside_a_paused_node_whose_queue_of_calls_is_full`. A listener with a full queue stands for the node. The planted bug is `a-full-queue-is-a-burnt-machine`.
