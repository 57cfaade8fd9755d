# Not waiting for a replica that has long been dead

**Decision:** a leader takes a voter whose process has ended out of every quorum by a membership change in its own log, and only then excuses it
from unanimous elections. Where two replicas that never restarted vouch for the log, that election needs no sweep.

## The problem

One node of five is dead, and two more restart. Four are up, yet every shard stopped until a person wrote the dead one off. The wait
was right: x may be on C, D and E, with C and D rolled back and E silent, and the four look the same after two harmless restarts.

## Options

| Option | Verdict |
|---|---|
| Witness "the set is these four", and have the sweep find that rule | The sweep must find it despite two lost disks, which takes six nodes |
| Let the charter accept one lost disk in place of two | Weakens D |
| Remove the dead voter, and add it again later | It would drop its history. And two write-offs among the four would force a rebuild, though only a minority of disks is lost |
| **Keep it a voter, and narrow the quorum in the log** | Chosen |

The rule need not be found outside the shard. Once it is committed, everything is on three of four disks, the end of the rule included.
Two lost disks leave one, so the best log among the four says whether the fifth can matter.

A joint membership of the five and the four already means "three of these four", so quorums needed no new code. The excuse is one more
flag. It is stored as a voter that is also a learner, which no older log holds.

## The sweep

On five nodes the sweep would still wait, with two sure witnesses, two restarted and one silent. It cannot be relaxed, since a link may be
on C, D and E alone. But it exists to notice that the shard lost data. If A and B have run throughout, no quorum of the four was without
them, so nothing is lost, *whatever* C and D forgot. That election is as good as an ordinary one. The winner serves at once, starts no
generation, and the restarted witnesses catch up from it. Its log must end in the same term as A's or B's, so that an old disk with
another history cannot win unexamined. If three of the four have restarted there is a sweep, and three quarters of the fleet answer it.

## The model

`consensus/tests/model/` gives each entry a rule: full, narrow or excused. It was checked before the code was written.

| Guard left out | Counterexample, on three replicas |
|---|---|
| Narrow before excusing | A alone holds the excuse. B and C elect B. B is wiped, and elects A without C |
| Recall before widening | A commits the full rule with C. A is wiped, and elects B, which still excuses C |
| One step at a time | The same, with the recall appended and not committed |
| The narrow rule does not count the absent one | A commits with C, and is wiped |
| Without a sweep, intact electors meet every quorum | Both electors roll back |

| Replicas | Campaigns | Restarts | Log length | Starts from | States | Result |
|---|---|---|---|---|---|---|
| 3 | 1 | 1 | 4 | Each rule | 380,175 to 604,103 | safe; runs with the tests |
| 3 | 2 | 1 | 2 | Each rule | 460,049 to 711,056 | safe; runs with the tests |
| 3, no sweep, any disks lost | 1 | 2 | 4 | Excused | 2,967,970 | safe; runs with the tests |
| 3 | 2 | 2 | 2 | Each rule | 2.4 to 3.8 million | safe |
| 5 | 1 | 2 | 2 | Each rule | 6.4 to 10.4 million | safe |
| 3 | 2 | 1 | 4 | Full | 27,322,151 | safe; the other two starts did not finish |

The model has no write-offs, and no disk from another history. Scripts (`sim/tests/scripts/excuses.rs`) cover the first. Only the
simulator's seeds and the argument cover the second.

## Who is excused

The first version excused any voter that had been silent for ten seconds. It was taken out again ("Take the excuse out again, since it has a price
and a seed fails"; the seed was the checker's mistake). Say E is only cut off and is excused, C and D go down, and then E returns. A, B and E are a sure
majority of five, and had to wait. That weakens "a minority that is down costs nothing".

No rule that goes by silence can avoid it. Let E be silent for long, and then C and D for a moment, after which they answer with new starts.
A and B cannot tell that from this: A and B were cut off, C, D and E went on and committed x, E died, and C and D came back with old disks. To
serve in the first case, C, D and E must be kept from going on in the second.

| Way | Verdict |
|---|---|
| Excuse by silence | Safe by the model. Stops a sure majority, as above |
| The same under a lease: after ten seconds without a leader, any three may widen the group again | The two cases differ only in how long "a moment" is, so D would rest on a clock. A paused A and B lose x |
| Let only an election with two intact electors skip E | A and B are intact in the second case too |
| **Excuse only a voter whose process has ended** | Chosen |

A new start of E is unsure. It counts for nothing until a leader has heard it, and that leader recalls it. So every quorum that the narrow group forbids
was already impossible, and nothing is given up. The evidence is a refused connection during this leader's term, with no frame since. Safety does not rest on it:
the log narrows the group whatever the reason, so the model stands as it was. A node is not ready while it is uncounted.

A machine that loses power is only silent, and is waited for as before. By the argument above it must be, until a stand-in replaces it or it is written off.

If C and D are written off, the four have no quorum for ever. The election then includes E, and its first entry widens the group again.

## Measured

On five machines at the peak, one node was killed, and 15 s later two more were killed and started together. Reopening their stores took 0.8 s, and all twenty shards had a leader 1.1 s after the kill. In both
runs the worst second of votes had a p99 of 2 s, and nobody had to act.

The two restarted nodes lead nothing until they have caught up, so the other two took 9 and 11 shards, and the backlog with them. That showed a fault in the [pacing](overload.md#after-an-outage). With it mended,
the node with 11 was busy without a break, and lost them all to an election 3.7 s later, which cost another 1.9 s. I did not find out why its followers gave up on it.
