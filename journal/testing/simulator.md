# The simulator, and what it found

> The shipped code runs under seeded faults, and what that found.

## The problem

Consensus, the store and the witnesses each had their own seeded tests and models. Nothing tested them
together with the rules, and the design's own notes said that the two layers had never been modelled as one.

## The design

The replica owns no thread, socket or clock, so `crates/sim` runs the shipped code with a heap of events and
an in-memory disk. We kept real signatures. Sharing one verifier and one set of keys across seeds made that
affordable: a seed is about 35 simulated seconds and 70 decisions or proposals, and costs about
0.25 s of CPU. Each run leaves out half the fault kinds, so that the rest meet more often, and half the runs end in a [plot](simulator-plots.md).

The judge sees only requests and answers. At first it was an oracle of its own, which gave up on finality in any run that might lose
a shard. It is now [the bench's checker](checker.md), which is told when most of a shard restarts or loses its disks. The feed of
outcomes and [waits](#judging-waits) are judged in the simulator itself.

## What it found

| Seeds run | Failure | Cause |
|---|---|---|
| 1,000 | 27 roster changes wedged | Two bugs in the witness. In one, a leader stored its newest tail only after the open gate closed, while that gate waited for witnesses to catch up to that tail |
| 4,000 | A retried roster order was refused for ever | "Already done" was judged by today's roster, which a later order had changed. The roster now keeps a digest of each order |
| 7,500 | A shard waited for a node that nobody would talk to | The node was removed while it was a learner, and learners are in no placement |
| 7,500 | A lost shard was never rebuilt | It was in mid-move. Two of four listed replicas is no majority, but they were two of the three outgoing ones |
| 40,000 | A node sent a ping to itself | A leader that had just removed itself |
| 40,000 | **Replicas differed in their state** (2 seeds) | See below |
| 27,000 | A shard that could never serve was refused a rebuild | It had lost its new voters after going joint and before that was witnessed |
| 100,000 | A watch skipped an epoch | A whole shard was rolled back without losing an epoch, so it did not notice, and used its event numbers again. They now start afresh from each sweep's ballot |

### Two lives of one shard

The state hashes caught it. Our first guess was a false alarm: a shard that loses its log uses each index
twice, so a late hash from the first life could be compared with one from the second. That is possible, and we
fixed it, and both seeds still failed.

The real cause was that a shard that loses all its disks also uses each *term* twice. Raft takes two entries
with the same term and index to be the same entry. When one disk from the first life came back, it matched the
new log and followed it, with a different book underneath. The witnesses protect the chain only through the
leader's book, so such a replica could later have led with a wrong one.

We considered starting a new consensus group at every noticed loss, as a rebuild does. But a loss that takes no
epoch goes unnoticed, and has the same flaw. So every election by all replicas now leaps to a term drawn from
the clock plus 20 random bits, and a follower whose committed log is contradicted starts again empty. Safety
rests on the random bits; the clock only makes the newer life win.

### With the stricter checker and the new data path

Each has a script that fails without its fix, but for the one marked *.

| How often | Failure | Cause |
|---|---|---|
| 1 in 2,000 | A history's gap ended before an item that it lacked | The log's time had stood still, beside one slow clock and one silent node. The checker had been excusing it |
| 1 in 13,000 | A gap began after an item that it lacked | A leader woke from a pause and logged the present time, though its successor's entries were lost. Each entry now says up to what time the log was committed |
| 1 in 7,000 | A time lock opened up to 30 ms early | Its time of day counted from a reading made before the approval, and a leap of the monotonic clock supplied the rest |
| 1 in 3,000 | Every request was `too_late` for good | Time was set back to the later of two clocks, which was fast too |
| 1 in 3,000 | A chain could never be read again | A restored fleet lacked a link that the best log held as witnessed. The committee now goes on from the fleet's epoch |
| 1 in 5,000 | No read of the archive was ever answered | Each waited in its queue for longer than the time between two trims, and a trim made it start again |
| 1 in 80 | The feed said `busy` for ever | It took a whole log to mean a whole archive, and one open decision keeps the log whole |
| 1 in 5,000 | A shard never served again | Its leader's last entry was damaged and on no other node. Only a start gave such an entry up |
| 1 in 12,000 | The same * | A leader waited for history, from followers that waited for it to overwrite their tails |
| 1 in 12,000 | A node was never ready again | It voted by a move that the shard had lost, and nobody would ever tell it |
| 1 in 100,000 | A deadline too far ahead was accepted | Both of a leader's clocks leapt, so both followers seemed silent. Once it heard one, its own clock was the later of two. A node's own pause or leap no longer counts as a peer's silence |
| 1 in 50,000 | A certificate stayed `busy`, or damage was never repaired | Every peer had trimmed the damaged entry. Its replica had learnt of the retention late, and so had kept no checkpoint to trim to. It now drops its history up to the next one that it has, and copies theirs |

A shard can go joint, lose most of its new voters before that is witnessed, and have its old voters removed from the roster. The simulated
operator used to switch one of those off after 30 s. That hid the stall, and could leave the shard down for good. Fellow replicas now speak
for a removed node, and the operator does only what the runbook says.

## Judging waits

A healed run makes one node unwell, and every request through the others has a budget
that follows from the run's latency, sync time and pace. On its first 2,000 seeds, 53 failed on a slow disk or link, and 34 on a node outside
the shard that kept trying a silent replica. Waits *during* the faults came [later](simulator-plots.md#waits-during-faults).

## What it missed

**An approved decision became expired.** The independent check found this in its first minutes, after the
simulator had passed tens of thousands of seeds. The entry that salvages a shard carries a timestamp like any
other, which expired the rolled-back decision an instant before the salvage, and the salvage kept ended
decisions. The oracle could not see it, because it gave up on finality in runs where a shard might lose most of
its disks. Promise F closed that gap.

**Two of sixteen planted bugs survived the first 300 seeds**: no gate, and reads without ReadIndex. Random
faults almost never lose a shard in the few milliseconds before its link is witnessed, or wake a deposed leader
that has heard nothing. Two compound faults, `Siege` and `Coma`, catch both. A simulator that passes says
little until it has been seen to fail.

## Tests that were themselves wrong

Simulated clients kept sending to removed nodes, which are cut off by design, and timed out. They now retry on
other nodes. That stopped checking P1 on
removed nodes, so reads go there again, and need not be answered. In one seed the simulated operator read the
roster from a wiped node, and so never wrote off a dead one that a shard was rightly waiting for. It now waits for a
current roster, and the runbook warns of the trap.

The run's last step asked a shard of three to open a time lock with one node dead and one clock slow. Time rightly stands still there, so
that clock is now corrected first. The checker also took a shard to stay on its first nodes unless replicas were replaced quickly, but a leap
of a leader's monotonic clock replaces them too.

Two seeds in 100,000 saw a restored fleet bring back an open that had been refused as `too_late`. The promises except that, but the checker asked
for a second send by the client. One is enough, since a node forwards it again when the leader changes.

One vote in several thousand runs waited 700 ms with no fault near. Our first guess was a gate that waited for a slow witness. The simulated
network had let two round trips overtake its frame, which a node then drops as a restored machine's. Frames now keep their order while waits are judged.

Two seeds in 100,000 failed on the checker. It forgot that a vote which is told of an expiry may also lie in a cut-off leader's log, which a rollback of
the fleet brings back (76819). And it took every `interrupted` for a new generation, though a shard that has lost its history cannot tell whether a late id
of the present one ran (68857).
A delayed copy of a refused vote counted after the whole fleet had been wiped and founded again. The simulated client had carried the old
history's refusal into the new one, which is a first start. Such a copy now stands as a send of its own there.

## The last four

These came from about 170,000 seeds, after entries had to be stable.

| Seed | What happened | Mended by |
|---|---|---|
| 468 | A time lock opened 20 ms early | [Comparing each clock with itself](../rules/time-locks.md#which-clock) |
| 15463 | A shard was wiped just after a move, and waited for ever for the replica that had left | [Letting that one stand](../consensus/restart-protocol.md) |
| 36111 | A leader handed its shard to a node behind a link of 700 ms. Of two peers, the slow one's own report was the median | Leaving the suspect out |
| 55006 | Only a removed node knew that its shard was lost. The runbook had it written off, which left an old roster without a majority, and the rebuilt shard never served | Its fellow replicas now speak for it in a survey |

Three of the four seeds passed after *any* change, since the schedule moved. So each fix was also tried on the failing schedule, or by a script.

## What a seed costs

A seed takes about 0.55 s of a busy 32-core machine's processor, and its profile is flat: no function of ours has 2%. The C library's allocator had 12%, so the runner now uses the node's.
In two pairs of 60 seeds, side by side, the time went from 34.4 to 35.2 s and from 34.8 to 31.7 s. The builds also differed by some fixes, so the gain is small and not sure. We did not try optimising at link time.
