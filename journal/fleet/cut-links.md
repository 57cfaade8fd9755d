# Going round a cut, and not moving the leader

> Cuts are gone round, and no leader moves.

## The problem

A leader with a quorum can still be cut from other nodes, often one way. [Seeds](../testing/open-seeds.md) stalled when it missed the node where a request entered, or most witnesses.
The rule then was that a leader whose gate had passed nothing for 3 s handed over, and asked for no shard for a minute. The plan was to widen that to every phase.

| Option | Verdict |
|---|---|
| Hand over in every phase | Not built. The winner of a unanimous election may have the only log that can be elected. Each handover would restart a sweep that rightly waits for a dead node. And a leader cannot know of a node that it never hears |
| Keep the rule beside a detour | Dropped. Once every replica had tried, a shard waited up to a minute. With the relay's detours it also circled in one script |
| Tunnel all frames through a third node | Not built. Frames are numbered for each pair, which is how a restored machine is found out |
| **Go round, in each layer** | Chosen. The rule and its rest are deleted |

- **Requests** take the detour that streams had. A follower used to offer it if it heard the leader, which is wrong when the leader does not hear the follower. It now passes the probe on, and offers once that is answered.
- **Waves** start, from their third try, at each node that has answered. Going round only the branches that seem dead left a gate shut when just one far replica reached the fleet.
- **Catch-up** ends with one node asking all replicas. Followers now pass that question on.

A leader hands over only for what is wrong with itself: it lacks history, has much left to apply, is slow, or has been removed. The first two now count before it serves too.
When the heir needed a unanimous election, the old leader won it again half the time, and eight runs of twenty took 1.7 to 4.2 s. It now waits twice as long to stand, and none took over 1.2 s.

## The stand-in that could not prove an entry

A restarted replica compares the end of its log with the leader's by content ([restored-memory.md](../consensus/restored-memory.md)). A leader that began from a checkpoint does not have that entry.

| Option | Verdict |
|---|---|
| Lend entries before the archive | The leader would copy the very entry that it is to prove, perhaps from the disk with the false one |
| Trust term and index at the leader's base | Turns a stall into a possible wrong answer |
| Put the entry's fingerprint in the checkpoint | Exact, but it changes the format, and the base must be read from disk to answer |
| **An entry whose commit this disk has recorded needs no proof** | Chosen. A restored leader cannot commit its second entry. It is one line, and leaves a narrow case open |

## Wrong guesses

- We took four seeds for one fault, a leader that should have gone. In three of them the leader was serving.
- A holder that was still copying said "later" of history that it lacked. That looked like a guard to refine. It had guarded nothing since such holders began to lend their entries, and its script passes without it.
- The first script for a winner that is far behind passed with the fix taken out. The other replica had stood first, by a few milliseconds.
