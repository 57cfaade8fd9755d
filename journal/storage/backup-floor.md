# What a backup must hold, and who gets it back

> What a backup must hold, and who gets a shard back.

## The floor

A backup took each shard's floor from any leader that reported `serving`. A leader that was paused and cut off reports that until it notices. With a
follower beside it, the backup exited 0 without an acknowledged payment and rotation. A test on real processes showed that three times out of three on 0.3.0.

| Floor | Verdict |
|---|---|
| Ask the status twice | That was the old cure. It narrows the window |
| The feed's bookmark, or the events' cursor | Fresh reads, with no new request, and they work on old nodes. But neither counts votes, so the backup would hold less than before |
| A fresh read for the term, and then that leader's files | Every leader must be reachable from the command |
| The node checks by itself before it pins its files | A new command would silently trust an old node |
| **A request, `Progress`, behind the barrier of any read** | Chosen. It gives the lineage, term and index, and the copy must reach them |

The simulator took the longest log of a ready fleet, which no command can do, so no seed could find this. It now reads the same floors, and a plot deposes the leader first.

The same question, put to the other users of the status, found one more. `fleet trust --prune` believed one node's roster, and distrusted a node that had joined since.
It now needs the reports of most nodes. Orders name the version that they change, so an old view only gets them refused.

## Who gets a shard back

Once the simulator could copy from any node, a seed found that a restore lost an approval. Each node got the files of one source, and was to refill
the rest. The source of one shard was a learner. Its voters, all empty, elected a leader without it, and salvaged from the witnesses.

Taking only from voters would not do: the map that names them may lag, and one lost disk after the restore would still lose the shard. So a restore now copies
each shard, offline, to every node that its log or its ledger names.

## Removed nodes

Four live nodes cannot take five replicas, so their shards go on naming a removed one. A restored fleet would have waited for it, and so every backup was refused.

| Option | Verdict |
|---|---|
| Give it a stand-in too | The restore needs a machine more than the roster has |
| Carry the write-offs over | One order may also name nodes that get stand-ins, and a removed node need not be written off |
| **Count every removed node as written off** | Chosen. It is true, since the old fleet is off for good. A backup waits only while a shard's majority is on such nodes |
