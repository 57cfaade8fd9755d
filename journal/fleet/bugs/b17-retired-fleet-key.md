# B17: a retired fleet key wrote off nodes

**Found by** a tester, a model that did not write the code, with two scripts on real processes.

**How it showed.** With one link broken, a node took an order of the epoch that had just ended. And: three nodes of five held the rotation,
one of them got a new disk, and the other two were cut off. The retired key wrote those two off, and the chain forked.

**Cause.** In the first case a survey's cached statuses gave the epoch. [The ceiling](../one-proof.md) had cured that. The second it cannot cure: a write-off does not wait for
its own nodes, and no ledger that answered had the rotation. The promise had been widened to except this.

**Fix** (`core/fleet/memory.rs`). A witness notes the fleet committee's epoch, by number and hash, in `node.peers.json`. The node syncs that file before
the step's frames leave, so before any acknowledgement. Each status gives the note. An order needs a majority of nodes that are not blank and remember
nothing that the judging ledger lacks. Every majority has a node that acknowledged the rotation. A witness that has caught up may lower its note.

**Where the advice was not taken.** It was to sync the note *before* the ledger, and to note ballots too. A power cut between the two syncs
would then leave every node remembering more than any holds, and with one node dead no write-off could ever be given. So the note follows the
ledger. With the hash, no ballot is needed, and only a rotation of that committee writes the file.

**Tests.** `a_retired_fleet_committee_cannot_write_off_the_last_holders_of_its_successor`, in the simulator, for a wiped and for a rolled-back disk.
It failed before. `a_retired_fleet_key_writes_off_nobody_after_a_disk_is_replaced` covers the file, on real processes, and fails with `mutants/node/core_loop/node-forgets-the-fleet-epoch.patch`. Both scripts pass.

**Cost.** One more sync on each node when the fleet committee rotates. If most disks go back to before its last rotation and a node is dead too, no write-off can be given.

**What no fix can reach.** Nodes 0, 1 and 2 hold the rotation. Node 2 is put back whole, `node.peers.json` included, 0 and 1 are cut off, and the others restart.
In the twin nobody rotated, the power failed, and 0 and 1 burnt. Nodes 2, 3 and 4 have the same files and hear the same, and in the twin the order is the only way on.
The exception in the promises is now only that. A node that cannot write the file warns, and is in the same position.
