# Seeds that can find what reviews found

> Growth, moves, last copies and lost segments, drawn by the seeds.

## The problem

100,000 seeds had passed on code that forked a chain inside its bounds. The seeds could not have known. They counted a minority by the
founding roster, so no grown fleet ever lost all the founders that had seen it grow. They removed no segment, never rotated the fleet
committee, and kept damage out of plots.

## What is drawn now

| Draw | The schedule | Found, with the fix taken out |
|---|---|---|
| Plot `Growth` | Some founders are away while the fleet grows. The rest are wiped, one perhaps with its list of peers, and the later nodes are heard last | 47 of 1,500 seeds, on the code before [the one proof](../fleet/one-proof.md) |
| Plot `Move` | A shard is cut off at the instant that it leaves a joint membership. Two replicas that it has left die, and the operator does what the status says | 49 of 1,500, on the same code |
| Plot `LastCopy` | The last holder of a record loses a segment further back, and its best lender is slow to mend its own copy | 1 of 1,500, with `ledger-is-cut-when-nobody-lends` |
| Fault `LostSegment` | Any sealed segment, at any time. The disk counts as lost | |
| The fleet committee rotates | A retired epoch keeps trying to write off a node, which would then stop without cause | |

The bound on lost disks follows the roster, once every shard is witnessed by the new one.

Ticks are 20 ms apart, and a shard is between its last two placements for about 3. So that act runs the world by itself, a millisecond at a time.

## Aiming damage

Random rot stays inside the bounds by never hitting two copies of one record. A plot needs the opposite: it wants to spoil the one copy that matters.
I first meant to derive the safe places from when each node was cut off. That breaks whenever gossip is quicker or slower than planned. So the plot
damages the disk, opens a copy of every store, and undoes the damage unless each entry that it cost is intact on another node that would lend it.

## What they found in the new code

- **A lost segment that held the end of a log could never be mended.** A borrower proves its log by a later entry, and it had none. Under the old
  rule it cut its log after 2 s. It now names its last claim, if that is of its present term. A lender also accepts a later entry than it has, of a term that it knows.
- **A restore could leave a shard's only log on a learner.**
- **The simulator's links lacked the handshake's news of a later roster,** so a founder that had missed a growth stayed out for ever.

## Judges that had been weakened

| Was | Now | It had hidden |
|---|---|---|
| Any log that vanished from a low disk counted as a restart | Only one whose end a whole replica was seen to have trimmed | Nothing so far |
| Once anything was dropped, any unaccepted open that shared a reference could read `past_retention` | Only a resent open, and only if the decision that it met may have been dropped | A vote on such an open, or a read of it, said `past_retention` within the retention. It now finds the open's own record, and says `no_such_item` |
| A written-off replica had 9 s to be replaced, where it had had 5 | 5 | Each new leader gave the planned nodes 3 s to answer, even written-off ones, and a handover began that wait anew. It no longer waits for those |
| No restore met a proof in flight | Only a forgery is waited for, and true proofs are sent just before | |
| Large fleets were 2.5% of the seeds, and plots lost their load after 15 s | 4%, and 25 s | |
| Two flips in one batch's changes passed for rot | They count as a lost disk, which they are | |

For the second row I first widened the checker another way, to let a turned-away open raise the horizon of what may be dropped. That passed 1,500 seeds
and failed on the next code, since the true cause was in the service. The narrow rule and the fix replaced it.
