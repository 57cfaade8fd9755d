# E9: an abandoned disk passes on its write-off

**Found by** a tester (a model), on the programs of 0.8.0. [Timelines](../timelines.md#what-is-left) had admitted it, and said that no fix exists.

**How it showed.** An operator undid a write-off by putting every disk back, and the fleet went on. One node then started on its disk from the abandoned time. The shard's three live nodes exited as written off, and after the rebuild their approvals read `interrupted`.

**Cause.** An unsure witness passes its orders to any node that holds its ledgers. The shard had been down for all of the abandoned time, so that disk's ledger was a plain prefix of the live one.

**Why the twin does not bar a fix.** The twin took a true order just before a power cut, on its disk alone. But then the fleet has swept without that order, and the nodes that it names are running. Stopping that one node is right in both cases, and the order can be given again.

**Fix.** A witness that starts with a write-off, rebuild or revival copies nothing of a later sweep until a peer that has such a sweep shows those orders too. That takes one round trip.
If a peer has *witnessed* a later sweep without them, it passes them to nobody. Once most peers say so, and three seconds have passed, it stops as a disk of another timeline does, and `--give-up-timeline` is the cure. It has copied nothing, so a supervisor's restart changes nothing.
No format changes, and the rule is the holder's alone.

## Options, all weighed by reading

| Option | Verdict |
|---|---|
| A sure node refuses an unsure one's write-off, as the report suggested | The holder is sure a second later, and it obeys the order itself |
| Pass an inherited order on only once most of the fleet holds it | New and wiped nodes lack every order, and could outnumber the holders |
| Forget the order | A running node cannot take a write-off back |
| Note the doubt in memory, and stop | The node has caught up by then, so its next start passes the order on |
| Doubt as soon as a peer has *accepted* a later sweep | After a power cut, one leader that had missed a true order would make all its holders wait for each other |
| **Copy nothing until the orders are borne out** | Chosen |

**What it cost.** In a fleet that has ever had such an order, a restarted witness takes its first later sweep one round trip later. A node that alone holds a true order, and sleeps through the next sweep, now stops.

**What is left.** In the moment before its first live peer answers, the holder can still give the order to a node that has not yet heard of the live timeline's sweep. That takes a second old disk, put back at the same time.

**Tests.** `rollbacks::orders::an_abandoned_write_off_stops_only_the_nodes_that_hold_it` has one such disk or two, with and without a power cut, and starts them twice. The test beside it checks that a true order stops nobody. The tester's script exits with 0.
