# Y363: beside an empty disk, a status still let a copy win

**Found by** a tester, a model that did not write the code, on unchanged processes.

**How it showed.** It is [Y267](y267-a-status-ends-a-comparison.md), in a fleet that had once moved a shard or rotated its committee, long before it was copied. One of the lagging nodes came back empty. After one `fleet status`, a payment read `interrupted`.

**Cause.** A status spares the silent nodes if some node lacks a move, or if the node that is asked lacks an epoch of the fleet committee. An empty node lacks them all.

**Fix.** An empty ledger is left out of the first test. A node whose ledger of the fleet committee is empty spares nobody for the second.

**Why it is safe.** A status spares fewer nodes, so it releases less. The danger is the earlier failed cure: the empty node now keeps the founding map, and might promise that a write-off loses nothing. So that node gives no epoch to sign for while a comparison holds the ledger back. The client asks a second node whenever some are down. It now picks one that is not blank, and prefers the view that has an epoch. Orders cannot deadlock on this, since the node that holds the ledger back has one, and answers as before.

**Cost.** In that state, an order whose status is read only from empty nodes fails, and must be tried at another. That can happen with `--via`, with an older client, or, [at first](../../fleet/bugs/y393-a-revival-hangs-beside-accepted-disks.md), when both nodes that were asked had been accepted as empty.

**Left.** A node that has a ledger, and has lagged since before a move or such a rotation, still has the effect. So does an order with no valid signature that enters at an empty node, which cannot judge it. Both now [need a copy with no census](y267-a-status-ends-a-comparison.md).

**Test.** `a_status_releases_nothing_of_a_copy_beside_an_empty_disk` draws the fleet's past, and a blank or an accepted disk. It fails with its planted bug. Both of the tester's cases now pass on real processes.
