# Why a copy wins over an original that has only taken decisions

> The rest of V31 leaves the same disks as a shard that is rolled back twice, which must need no operator. The spacing of a busy shard's hashes (M13) has a lower bound too.

## The problem

A running fleet is copied, and both run apart. The original approves some decisions, and stops before it has [recorded their hashes](proving-the-fork.md). When the disks are mixed, the copy wins, and those decisions read `interrupted`.
The promises excused this by a deliberate rollback, which leaves the same disks. A [second reader](../testing/what-gave-way-in-0100.md#a-later-reading) answered that some window must exist, but that the minute is a choice.

**That excuse was wrong.** A twin must demand the opposite answer, and a deliberate rollback does not. If its abandoned time has rotated, it gets `FORKED` today, so it could get that here too.

## The twin

1. The disks of one shard are copied. The shard approves a decision, and the power fails.
2. Those disks alone are put back. The fleet goes on, and rotates.
3. The power fails, and the shard's disks are put back to what they had at the end of step 1.

No fleet is copied, and only a minority of its disks is ever lost, so P1 and F hold. The fleet must show the epoch of step 2, and [the approval must not stand](bugs/m101-a-quiet-abandoned-time-stands.md). Faults within the bounds must not need an operator either.
In the drill the other nodes go back in step 2 as well. But they had stored nothing since the copy, so that changes no byte.

A shorter wait for the record does not help. Votes must go on in a shard that is cut off from the rest of the fleet, and then no design can leave a trace on any other node.

`timelines/copies/first_minute.rs` runs both executions, and compares every byte of every file on all nodes.

| The wait for the record | The original stops after | The shard is | The copy's disks |
|---|---|---|---|
| 60 s | 0 or 30 s | Connected | 4 of 7 |
| 0.1 s | 0 or 10 minutes | Cut off | 4 of 7 |
| 60 s | 10 minutes | Cut off | 4 of 7 |
| 60 s | 0 s | Cut off | 4 of 9 |

In the last row the copy has a minority. One node is down all along, and the copy's other witnesses resume with their memory, where the twin's wake from a suspension.

## Options

None was built.

| Option | Verdict |
|---|---|
| An approval waits for the witnesses | It ends the window, but puts the whole fleet on the path of every vote, and stops a shard that is cut off |
| Record within a second, or follow each outcome with a mark | It only shortens the window. Each lone record costs every node four syncs, and every short rollback becomes a salvage |
| Record at a clean stop | A power cut remains, and so does a stop of all nodes together |
| A replica stops if the fleet contradicts what it has stored as committed | The twin's replicas have stored the same, so it needs an operator within the bounds |
| The same, but only if most of the fleet's disks lack the other side's generation | **Possible.** See below |

## What is not proved

The twin loses the shard's disks, and every other disk that lacks what the copy had on it. If those are most of the fleet, the twin is past the bounds too, and `FORKED` would be allowed in both. That covers every fleet of five with five replicas a shard.

A design for those mixes would need all of this:

1. A witness takes no longer ledger until its node's replicas have replayed their logs. Today it copies the copy's ledger at once, after which the operator could no longer keep the original.
2. It compares the offered end of its generation, or the offered hashes if the copy has resumed, with the outcomes that its replica knows to be committed.
3. The poll counts the disks that lack the offered records, and finds no ceiling if they are a majority and one of them is contradicted.
4. The status shows that fork, `--give-up-timeline` settles it either way, and the simulator's operator learns to.

It would still miss an approval whose commit no surviving disk had stored, and one whose replicas are all gone. We left it for its size. [A census](a-census-of-the-disks.md) has since ended the case where the copy has a minority of the disks.

The ten seconds after a withdrawal or an expiry are not proved either. Their mark is on most witnesses, and a [second wave](storing-the-passage.md) for each mark would end that window. At the peak it would fall on the path of votes.

## The spacing of hashes

A shard with over 128 outcomes a minute records only evenly spaced hashes, so a log that is given up can lose about a second. A model that had written none of that looked for a summary that is smaller than the outcomes and loses nothing. There is none.

1. Let n decisions end in turn, each approved or rejected. The machines may be copied with their memory before any one of them, and the side that is given up may end that one in the other way.
2. So given the first i - 1 true outcomes and a candidate for the next, the kept ledger must say whether that candidate is true. It must keep the true one, and must not let its rival stand.
3. Whoever has that ledger can try both candidates for the first outcome, then for the second, and so read all n. The ledger therefore has at least n bits.

This is the problem known as augmented indexing, whose bound stays linear if a small rate of errors is allowed. Accumulators do not escape it: their proofs of membership depend on later outcomes, which the abandoned log has never seen.
Any one node may be all that is left of the kept timeline, so the bits cannot be spread over the fleet.

Only the constant is a choice. A node could keep fewer bytes for each outcome, and drop them after the retention. Every node would still store something for every decision of the whole fleet, which is what shards exist to avoid.
