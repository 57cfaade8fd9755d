# The best abandoned log leads, wherever it is

> From level 8 a log that was given up stands for election even on a node that its shard has left, and no emptier log may lead while it exists (M13).

## The problem

An operator keeps a timeline that has moved a shard off every node with a log in the abandoned one. The voters on record are then empty. They elected one of their own and began anew, so all decisions from before the fork read `interrupted`, though three disks had them.
An election asks only members. The sweep is the one step that asks the whole fleet, so the cure had to be there.

## Options

| Option | Verdict |
|---|---|
| A pause before an empty log may lead | It loses the past on a slow node |
| Hold back every promise until the voters have been polled | It can wait for ever, if a move is logged and not yet witnessed |
| The outsider stands, does not answer an empty log's sweep, and leads until it has salvaged (`78ebdfb0`) | It passed its 20 seeds. A model that had not written it then found the four holes below |
| **The same for any worse log, and the log itself says that it was given up** | Chosen. The winner may then leave or die at any moment |
| The winner sends its log from the first entry, and no checkpoint | Not built. Each copy would be a true prefix, but a retention or a shelf leaves no first entry |
| Every empty log waits for every node | Not built. Three wiped voters would then wait for any dead node of a large fleet |

## What the attack found

The first four were found by reading, and each is now a planted bug that a test catches.

| Attack | The first cure | Now |
|---|---|---|
| The shorter of two outsiders wins | It led, and lost the rest | The sweep names the end of the leader's log, and a node with a better one does not answer. The voters make way for that node, since it may never poll the leader |
| The winner dies before its salvage | Only its memory knew that the log was given up, so a successor could let an abandoned approval stand | Its first entry says so (`Election::AfterGiveUp`), and the state keeps that until the adoption |
| The winner restarts while the voters copy | Their part passed for a live log, and the whole was set aside. Abandoned voters had this hole too | An empty voter marks what it copies as abandoned. An outsider that meets a live log withdraws, and stays to lend its history |
| The kept side is a majority that never stopped | The sweep needed nobody else, and the empty log won | A witness stores that its timeline was given up, until a leader makes it sure. An empty log on that node needs everyone, and so does an abandoned one |
| An outsider disturbs a healthy shard | No hole. Voters with a leader refuse its polls | The same, with a test |
| A sweep waits for ever | No hole found. A silent node stands, and a weak leader makes way for it | A winner with a live elector sweeps as any other does, so a shard that has its log waits for nobody more |

## Wrong guesses

The first cure kept the winner in office "since it alone knows that its log was given up". We put that fact into the log, took the rule out, and the same 7 of 20 seeds failed as had failed without it before.
The rule had hidden another cause. A voter begins from a checkpoint, and copies the archive later. It led before that, could read none of its hashes, and so proved nothing.
Now the salvage of such a log waits for its history. Until the adoption, every node counts as a holder of that history, since a voter that restarts forgets who gave it the checkpoint.

One of 60 fresh seeds then let an abandoned approval stand. A voter had become sure before the winner died, so it no longer counted as a last resort. It won an election by all, and dropped the winner's uncommitted first entry.
So a winner now goes by the mark on its disk, which stays until that entry is committed.

Two of 40 more seeds failed after 120 had passed. A voter knew that it was copying an abandoned log only from the winner's poll, and a restart made it forget. So each append now says it, until the winner's first entry is stable.

## What each rule gains

| With this taken out | Seeds of its test that fail |
|---|---|
| The silence of a better log | 10 of 20 against empty voters, and 7 of 8 against shorter logs |
| Making way for that log | 7 of 8 |
| The word in the winner's first entry | 10 of 20 |
| The wait for the history | 7 of 20 |
| Asking every node for the history | 1 of 16 |
| Needing every node for the sweep | 4 of 6 |
| The mark on a copy | Its one script |

## The price

A shard whose only logs were given up waits for every node that is not written off, even if a majority never stopped. After a power cut it did so already.

## What is left

- Outsiders are ranked by term and index, as in any election. A log from an earlier life of the shard can have the higher term. It yields to a later life on a voter, but not on another outsider. That takes an earlier loss of most of the shard's disks.
- A node that the kept timeline has removed from the fleet is not asked.
- Voters that were wiped, with no timeline given up, [still begin anew](../storage/bugs/v10-a-history-on-a-node-that-had-left.md) without an outsider's log. The same cure is not cheap there: nothing marks that log, so every retired replica would stand, and every wipe would wait for all nodes.

The tests are in `timelines/left_logs.rs`.
