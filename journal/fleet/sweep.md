# Whom a sweep waits for

> A sweep ends on a sure majority, or on every node that is not written off.

**Decision:** a sweep ends on a sure majority, or on every node that is not written off. Nothing in between will do. That rule now makes a
[ceiling](one-proof.md), which replaced the guards in the last three rows of the second table.

## The problem

After a power cut no witness is sure, and none can be until its shard has swept. Up to 0.2.0, a sweep then settled for three quarters of the nodes. I had
worked out its bound, lost disks plus silent nodes under half the roster, and filed it as past P1's minority. That was the mistake: it counts a node that is
down as a lost disk, and P1 allows any number of those. Two schedules broke the promise inside its own faults.

| Schedule | Result |
|---|---|
| Five nodes. A record passes the gate on A, B and C, while D and E still sync it. The power fails, A and B are wiped, and all five return. C answers last | Epoch 1 after epoch 2, and an approved decision read `interrupted`, in 24 of 100 seeds with the two syncs 50 ms late |
| Fifteen nodes. Five get old disks, three more restart, and the other three holders are cut off | Epoch 1 after epoch 2. The removed key opened a decision, and the chain forked |

The model and the random fleets had passed because I gave them the same bound. A check that takes its faults from the design checks the design against itself. Both now take them from the promise.

## Options

A record is on at least ⌊n/2⌋ + 1 disks, and up to ⌈n/2⌉ − 1 may be lost. So one intact holder may be all there is, and it can be any node that has not answered.

| Option | Verdict |
|---|---|
| A larger fraction | Any silent node may be that holder. With an even roster one may be spared, which is not worth a rule |
| Three quarters, with the log's witnessed head as a floor | Mends the first schedule. In the second the logs are old too |
| Witness each record on more than a majority, so that a sweep may miss some | A minority that is down would stop every rotation |
| Trust a disk that was shut down cleanly | A snapshot of it was shut down cleanly too |
| **Everyone, and a write-off for the rest** | Chosen. The operator knows what no node can: that a machine is gone |

The price is that one dead machine keeps a fleet down after a power cut, and keeps a new one from being founded, until someone gives an order. So `fleet status` names
every missing node and prints the one command. Removed nodes are in no survey, so a sweep reports those that it has never heard.

With 300 node processes and 60 shards on one 32-core machine, all were killed and ten left down, three times over. `fleet status` named exactly those ten. All shards served
1.9, 1.2 and 1.5 s after the order was typed, which was 8, 45 and 8 s after the restart. That was a release build, beside other work at a load average of 35 to 40.
If the ten hold most of one shard, that shard also needs a rebuild.

My first version wanted every answer within one try of the wave, since each try forgets the last. With 5% of frames lost, the simulator could not found 22 nodes. A sweep
now keeps an answer once the local copy has what it spoke of.

## The same guess elsewhere

| Where | What could happen | Now |
|---|---|---|
| The log says that a record is witnessed, and no witness that was heard has it | The shard took that for a rollback of the fleet, and dropped its state | It asks every node before it believes that. A winner applies much of its log only after the sweep, so it sweeps again if the floor has risen |
| No witness has it at all: those that had synced it are lost, and the replicas' own were late | The same, though the shard had lost one disk of three | The gate also waits for the witnesses of most of the shard's voters. [Two other ways](../testing/hostile-rounds.md#promise-d-when-most-of-the-fleet-is-lost) fell short |
| A wiped witness answers with nothing, then finishes a catch-up that it began before. Another is wiped, and answers with nothing too | The record was missed with never two disks lost at once. I had known this, and stretched the meaning of "lost" to cover it | Answering a sweep ends a catch-up. The next needs a leader, and there is none until the sweep is over |
| The fleet committee rotates, and the power fails. The news that its epoch passed the gate had not been saved | Orders were judged by the retired committee, and the present one was refused | An epoch that a majority holds counts too |
| Every node of the founding roster loses its data, after the fleet has grown to more than twice that | They were "everyone", and founded their shards anew | A sweep without a sure majority also hears the newest roster. It first learns that roster from the nodes that `node.peers.json` names |

Fallback reads and the gate count only sure majorities, catch-up takes only a leader's word, and a rebuild sweeps like any other election. None of them guessed.

A node that goes back whole, that file included, [cannot know](../consensus/twins.md) that the fleet has grown.

## What checks it

The [model](witnesses.md#what-checks-it) lets any number of witnesses restart or stay silent, and any minority be lost or written off, truly or not. With the old rule it
finds a lost record on five witnesses in 178,284 states. From an empty ledger that took 4.3 million, so the test starts with one record reported.
`sim/tests/scripts/sweeps.rs` runs the schedules on whole nodes, and each guard has a planted bug.
