# Waiting for a replica that has long been dead

> That election waits for every member that is not written off.

**Decision:** a unanimous election waits for every member that is not written off, however long one has been dead. Release 0.2.0 could *excuse*
one such voter. That is deleted.

## The problem

One node of five is dead, and two more restart. Four are up, yet every shard stops until a person starts the dead one or writes it off. The wait
is right: x may be on C, D and E, with C and D rolled back and E silent, and the four look the same after two harmless restarts.

## What was tried

| Option | Verdict |
|---|---|
| Witness "the set is these four", and have the sweep find that rule | The sweep must find it despite two lost disks, which takes six nodes |
| Let the charter accept one lost disk in place of two | Weakens D |
| Remove the dead voter, and add it again later | It would drop its history. And two write-offs among the four would force a rebuild, though only a minority of disks is lost |
| Narrow the quorum to three of the other four in the log, then excuse a voter that is *silent* | Built. If E was only cut off, and C and D then go down, A, B and E are a sure majority that may not serve |
| The same under a lease | D would rest on a clock |
| The same, only for a voter whose machine *refuses* connections | Shipped in 0.2.0, and deleted |
| **Wait** | Chosen |

On five machines at the peak, the excuse did what it was for. One node was killed, two more were restarted 15 s later, and all twenty shards had a
leader 1.1 s after that, with nobody acting.

## Why it went

With a voter gone, a fleet of five has too few witnesses for a sweep. So the excuse came with a second rule: where electors that never restarted
meet every quorum, the winner serves without one. The model passed both rules, on up to 27 million states. It had no write-offs and no moves, and each of three faults lay there or in the evidence.

| Schedule | What happened | Why |
|---|---|---|
| Of A, R and E, E dies and is excused. R is cut off and written off, E returns, and the committee rotates. A is wiped, and reaches only R | They served epoch 1, and the removed key approved a decision. Only two disks of seven were lost | R had forgotten nothing, but the group had gone on without it. An intact elector proves that nothing is lost only while it still counts |
| Two restart just after a handover, beside an excused replica | The shard waited for the dead one after all | The intact electors lacked the new term's first entry, so they could not vouch for the winner's log |
| A gateway refuses connections to E for 15 s, C and D stop, and E is reachable again | Three sure, connected replicas served nothing | A refusal does not show that a process has ended |

Each had a patch: skip the sweep only if the electors are a majority of the roster, compare logs in place of terms, and distrust refusals. But the third leaves no
evidence of death at all, and the first two would need a model of the excuse together with sweeps, write-offs and moves. All that buys is one
write-off spared, on a fleet with no spare node, after a second and a third failure. A fleet with a spare replaces the dead replica by itself.

My wrong guess was that safety did not rest on the evidence, "since the log narrows the group whatever the reason". That was true of the log, and I
carried it over to the skipped sweep, which is about what lies outside the log.

## What is left

A log of 0.2.0 may end in a narrowed membership: joint with itself less one voter, who may also be listed as a learner. It is read byte for byte as it was written.
An upgrade restarts every node, so the next election is unanimous. That election waits for the excused voter like any other, and its first entry is the plain membership.
One step is enough, since no election skips anybody now, and every quorum before and after is a majority of the same five.

Reading it as an ordinary joint membership would have been less code. But two write-offs among the four would then leave a group that can neither elect nor be rebuilt.

The model (`consensus/tests/model/`) keeps the narrow rule, as its one change of membership, and has a unanimous winner end it.
