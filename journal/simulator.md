# The simulator, and what it found

## The problem

Consensus, the store and the witnesses each had their own seeded tests and models. Nothing tested them
together with the rules, and the design's own notes said that the two layers had never been modelled as one.

## The design

The replica owns no thread, socket or clock, so `crates/sim` runs the shipped code with a heap of events and
an in-memory disk. We kept real signatures. Sharing one verifier and one set of keys across seeds made that
affordable: a seed is about 21 simulated seconds, 30 faults and 23 decisions or proposals, and costs about
0.1 s of CPU. Each run leaves out 40% of the fault kinds, so that the rest meet more often.

The oracle sees only requests and answers. It is not the bench's checker, because it must also judge runs in
which a shard is allowed to lose its decisions.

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

## What it missed

**An approved decision became expired.** The independent check found this in its first minutes, after the
simulator had passed tens of thousands of seeds. The entry that salvages a shard carries a timestamp like any
other, which expired the rolled-back decision an instant before the salvage, and the salvage kept ended
decisions. The oracle could not see it, because it gives up on finality in runs where a shard may lose most of
its disks: an unnoticed loss really can change an outcome. That gap is still there; a script covers the case.

**Two of sixteen planted bugs survived the first 300 seeds**: no gate, and reads without ReadIndex. Random
faults almost never lose a shard in the few milliseconds before its link is witnessed, or wake a deposed leader
that has heard nothing. Two compound faults, `Siege` and `Coma`, catch both. A simulator that passes says
little until it has been seen to fail.

## Tests that were themselves wrong

Simulated clients kept sending to removed nodes, which are cut off by design, and timed out. They now retry on
other nodes. A review by a model that had not written the change found that this had stopped checking P1 on
removed nodes, so reads go there again, and need not be answered. In one seed the simulated operator read the
roster from a wiped node, and so never wrote off a dead one that a shard was rightly waiting for. It now waits for a
current roster, and the runbook warns of the trap.
