# Trying the kept list of peers

> A model that did not write it tried the cure of M102 on real processes. It held in four schedules. In a fifth, an operator's mistake left two nodes refusing a third, while the status said `healthy`.

Each schedule ran once, with a debug build from shortly before 0.10.0, on a busy machine.

A stopped fleet of five nodes, with three replicas, is copied. One side removes node 4, and is abandoned. The other removes node 3, so both rosters have version 1. Nodes 0 and 1 then get their abandoned disks, and run `--give-up-timeline --roster-from`. We started nodes 0, 1, 2 and 4, and read the status and each node's `node.peers.json`.

| The list that is given | Result |
|---|---|
| That of node 4, of the kept side | Healthy. All four admit exactly nodes 0, 1, 2 and 4 |
| The same, after the command was killed eight times on each node, 5 to 90 ms into its run | The same. We did not see how far it had got |
| A copy from the kept side, from before its removal | The same. Node 3 is out again once they have caught up |
| A list of the abandoned side, and then the right one, before the start | The same |
| A list of the abandoned side, and no other | **The status says `healthy`, but the lists of nodes 0 and 1 still lack node 4,** three seconds later. Node 3 is out too, so no removed key gets in |

In the last row the operator has not followed the manual. But the command takes the list, and the status does not show the mistake. We did not try whether giving up again mends it after that start, or what a further fault then costs.

[That is mended since](../fleet/bugs/m102-an-abandoned-removal-lasts.md#the-third-fix-the-list-is-only-borrowed).

D2 needs snapshots of memory, which we cannot take of real processes. M104, B13 and E33 were not tried, for lack of time.
