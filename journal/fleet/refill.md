# A refilled replica votes before it has the history

> A wiped replica votes before it has copied the history.

## The problem

A wiped replica was sent the whole log and replayed it. Until then it did not vote, which took 42 s in a short run at the peak, where
history grows by 5 TB a day. Meanwhile two more restarts could stall its shard, and one entry that was damaged on the last good copy kept
every new replica from ever voting.

## Who may skip

Sending the newest checkpoint to any follower that is far behind looked like one rule for wiped and returning nodes. It breaks promise D.
Say x is committed on A, B and F. F falls behind, is sent a checkpoint, and drops its log; D and E have skipped x the same way. Now A and B
lose their disks, which is a minority, and x is gone.

So only a follower with *no* log skips, or one whose log the retention has passed. Nothing that it drops was ever counted towards a commit.
A checkpoint is committed before it is sent, so the entries in it were really written by a majority, and each of those either has them or
counts as a lost disk until it is ready again. For the same reason a leader that lacks history never replaces a follower's log; the follower waits.

The first version took "no log" from the follower's hint of where the logs match. That is also 0 when the leader has forgotten the term of
an old entry. The follower now says that it is empty.

Keeping the follower's old log with a hole after it would let a long-absent node skip too. It needs a rule for the entries that it holds and
does not know to be committed, and a store with holes in the middle. A returning node catches up at up to 48 MiB/s a leader, so I left it.

A busy shard may have logged hundreds of megabytes since its checkpoint, so past 32 MiB the leader takes a new one first. Always doing so would
make all shards checkpoint in the same instant, and stay in step afterwards.

## Where the history goes

| Option | Why not, or why |
|---|---|
| Copy a peer's segment files | They mix all of that peer's shards, and differ from node to node |
| Append old entries to the shared log, as a second group | They would share the live log's syncs, and the two groups could never be joined |
| Replay the copied log to rebuild the archive | Costs the CPU of all history, and reads cannot be answered until the end |
| Treat it as damage, for the repairs to fetch | The right meaning, but repairs search the whole archive for each page |
| **Files of its own, in forms that exist** | Chosen. Entries go in segments like those that a repair rewrites. Volumes and checkpoints are copied frame by frame |

So the scrubber, repairs, trims and backups needed almost nothing new. The copy goes backwards, and each checkpoint that the lender keeps becomes
the base in turn. Without those, the copied history could only be trimmed all at once, and a node would hold up to twice the retention.

The archive goes first. It is a twelfth of the bytes, and answers everything but certificates.

A lender's volume may run past the asker's checkpoint. Repeated records are harmless, unless the lender is an old disk from a timeline that a
rollback ended. So the asker proves its log as far as it is committed, and a volume that reaches further must wait.

## Not a copy yet

The store fails any read whose answer may lie in what is missing, and the caller is told to retry. A hit in the archive is still served. Such a
leader hands over at once, so this shows only when no whole replica is running.

Voting early has a price. An operator who wipes each disk as soon as the last one *votes* now destroys the history without ever stalling the
shard. Before, the third wipe would have left no sure majority. Nothing can stop a person deleting disks, so there are three guards short of that:
the node is not ready, `fleet can-stop --wipe` says no, and a move keeps the old replica until the new one is whole. That holds for a
dead replica too: see [last-copy.md](last-copy.md).

If it happens anyway, no election marks the loss with a new generation, and promise F still forbids "no such item". When every other
holder has said three times that it lacks the next piece, the replica answers `interrupted` for whatever it does not find, and lists a gap. I kept
that verdict out of the log and off the disk, so that it can be wrong for a moment or undone by a disk that turns up; `interrupted` claims nothing.
A holder that is behind says "later", not "no", or the last copy could be written off while it catches up. An id cannot run twice either
way, since the state's own fingerprints prevent that.

## What was measured

In the simulator, ten times the history left the time to vote within 200 ms. On five machines at the peak, a wiped node voted after 1.8 and 1.9 s with under 1 GB of
history, and after 1.6, 2.3 and 3.3 s with 9 to 11.5 GB.

The target for everybody else is a p99 of 40 ms in every second of the refill.

| The copy yields to | Hosts | Median second | Worst second | Longest waiting read | Ready after |
|---|---|---|---|---|---|
| Nothing, and comes before the vote | | | 42,000 | | 40 s, with less history |
| The log's writes | Quiet | | 39 | | 68 s |
| The same | Crowded | 41 | 147 | 30 s | 109 s |
| **The round trip to its peers too** | Crowded | 24 | 73 | 46 | 85 s |

I had taken the disk for the only thing that a copy can fill. On crowded hosts the network filled first. Forwarded reads waited 350 ms, about what a link's queue of 16 MiB
holds, and then some were lost. The copy has a window of 2 MiB, so it was the live log that queued, for the share of the network that the copy left it. Frames already measure the round trip,
queues included, so the rate now falls when that rises by 10 ms. The copy got no slower. The 73 that is left is no worse than seconds before any fault, which reached 89.

## How much is in doubt

At first every id that was not found read `interrupted` once a history was lost, for ever. But all that is missing was archived by the
checkpoint that the replica started from, which names its generation and the latest submit-by time that it had archived. Other ids get exact answers.
Taking the bound from the state at the time of the verdict is simpler, and it would grow with each restart.

## An entry that nobody has

It stopped the copy, so everything older stayed on the surviving replicas alone, and no replica was ever ready again. It also held up an
executor for good, at the outcome whose proof needed it.

| Option | Verdict |
|---|---|
| Call the history lost | The new replica would lead, and deny certificates that its peers can give |
| Store a tombstone | Every reader of the log must learn of it, and a good copy that turns up could not replace it |
| **Copy the damage** | Chosen. The entry is stored with a wrong checksum, and repairs go on asking for it |

A hole is taken only after three rounds in which every holder has answered. After the same word from all, a damaged entry no longer counts against readiness.
