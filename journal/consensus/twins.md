# Why each caveat stays

> A caveat stays only if a promise demands the same answer in a twin schedule.

**Decision:** `docs/promises.md` may admit a wrong answer only with two schedules that end in the same state: one in which the answer is wrong, and a
*twin* in which a promise demands it. A twin that rests on a choice of ours is no excuse. Three did, and were closed or narrowed: the
[cut-off leader](tails.md), the [repeated generation](rollbacks.md#generations-come-from-the-clock), and the [sweep that settled for three quarters](../fleet/sweep.md).

T is the moment at which the disks were copied. A is a shard's leader, and B to E its followers.

## Impossible to close

| Caveat | It is wrong when | The twin | Which demands it |
|---|---|---|---|
| An approved decision reads `open` | T, the last vote, the answer, the disks go back | The power fails at T | D: its votes stand |
| A refused vote counts | As before, with a further vote refused as ended. A delayed copy of that arrives | The power fails at T, and that voter retries. A vote names no generation, so the bytes are equal | D |
| A fleet is at an old epoch | T, a rotation, all disks go back | The power fails at T, and the last vote was never cast | P3: a rival can win |
| A withdrawn item passes | T, the withdrawal, all disks go back, the votes come | The power fails at T, and nobody withdrew it | D, and F's price: it can be approved |
| A stale proposal executes, or a rejected one goes stale | T, it ends, all disks go back, other votes come first | The power fails at T, and only those were ever cast | P3 |
| An expired decision passes | T, fast clocks expire it, all disks go back, the clocks are right | The power fails at T, and the clocks were always right | D |
| A request that [signs no generation's id](bugs/b20-generation-repeats.md#requests-that-sign-no-id) runs again | A life of the disks from T runs it. Another draws the same number, a minute or more before the request's submit-by time | There was no first life, and a client signs those bytes now | Clients of 0.7.0 must work after a restart |
| Such a rotation [cannot be proved](../storage/bugs/c19-a-fast-backup-refuses-a-proof.md) | The clocks are fast at a restart and at a backup. They are corrected, and it executes | It is vetoed, the fleet restarts on old disks and is backed up, and a lost node's key vouches for it | L, and the rule that only what could have run after the backup is proved |
| A tail from release 0.1.0 counts | Cut off, A logs x. T. B overwrites x, and all disks go back | A, B and C acknowledged x. The power fails, and B and C come back on older disks | D |
| A history's gap ends early | The disks go back after an hour, with clocks an hour slow | A power cut of a second | Otherwise every power cut would make all later history suspect |
| Old requests run on an empty fleet | Every disk and every `node.peers.json` is lost | The first start | A founding must work |
| A write-off is untrue | E is cut off from everybody, and is written off | E has burnt | The order is the only way on |
| A written-off majority goes on answering | A, B and C are cut off together, written off and rebuilt elsewhere. The committee rotates, and A is asked | They are cut off, and nobody has given an order | A shard with its majority serves reads and votes without the fleet |
| A retired fleet committee writes off nodes | It rotates. Every node that has the new epoch is put back [with its `node.peers.json`](../fleet/bugs/b17-retired-fleet-key.md), or is down and named in that very order | It never rotated, and those nodes have burnt | The order is the only way on |
| A fleet goes back to before it grew | T, five nodes grow to 15. Each of the five missed that, is written off, or is put back whole, `node.peers.json` included. They hear none of the ten | The power fails at T | A fleet of five must restart |
| A node trusts removed nodes | It loses its data and `node.peers.json`, and only they reach it | It is a founder at its first start, and they are the others | A founding must work |
| A machine restored with its memory forgets a vote | A and B commit x with C. C goes back to before, and only D and E reach it | C was paused, x never reached it, and A and B died | A minority that is down must stop nothing |
| An approval from just before a fork reads `interrupted` | It is approved, the machines are copied, and the kept side ends before it has recorded that hash | It is approved just after the copy, on the side that is given up | [No abandoned approval may stand](proving-the-fork.md) |
| An abandoned approval stands | It is approved after a snapshot with memory. The resumed side records no hash and no rotation, and the shard's disks come back | It is approved before the snapshot | A rollback keeps what its logs have |
| [A copy wins over its original](a-copy-that-wins.md) | The original approves and stops, the copy rotates, and their disks are mixed | There is no copy. The shard's disks are rolled back, the fleet rotates, and those with the approval are put back | P1 and F: only a minority of disks is lost |
| A node of an abandoned time stops the live fleet | The fleet went back on purpose, and changed its roster | Its founders began again by mistake, and the caller's side is live | P3: to go on would fork every chain |
| The feed repeats an outcome after a loss | The reader had it before the loss | The reader's branch had parted just before it | O: it never skips in silence |
| A deadline that fast clocks had allowed is taken after them | Most clocks are fast for a spell | That time has passed in a suspension, and the clocks then fall behind | Nothing that is in order may be refused as too far ahead |
| A time lock ends early | Most times of day and the leader's monotonic clock run fast | That much time has passed | L: it executes |
| The feed says `restart` for a loss | T, an outcome that nobody sees, the disks go back | The power fails at T | An executor must not stop at every power cut |
| A member's two signatures give two outcomes | T, the member approves, the disks go back, the member rejects | The power fails at T, and the member only rejected | D |
| A client of your own reports a refusal, and the request runs | Its first copy is delayed, and its second is refused as `frozen`. The committee thaws | The user sent it again after the thaw | R allows that |

## Kept by choice

Here the nodes could wait in place of answering. That lies outside the faults that a promise names, and the wait would be paid inside them. A [deadline past the longest life](../rules/bugs/m64-a-deadline-past-the-longest-life.md) now waits.

| Caveat | The twin | What waiting would cost |
|---|---|---|
| A machine is restored with its memory, and a peer had heard it in the two seconds after the snapshot | None: that peer knows a little more than in a pause | [Replicas greet](restored-memory.md) once a second. A shorter blind spot takes more frames between followers, and none at all takes a round before every acknowledgement |

A lost proposal that names an old epoch is refused as `stale`, however it had ended. That is no wrong answer: it did not execute, since the chain is searched first, and it never can.
