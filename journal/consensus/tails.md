# Dropping the tail of a cut-off leader

> A second round of syncs lets a winner drop a cut-off leader's tail.

**Decision:** an entry is applied once every voter has accepted it, or a majority has recorded its commit. A unanimous winner drops what no disk
proves to have been committed. The argument opens `crates/consensus/src/stability.rs`.

## The problem

A leads, is cut off, and logs x. Every disk is copied. B overwrites x, and says something that x contradicts: `expired`, `too_late`, another epoch, a veto.
Then the copies are put back. A's log is the best, no witness remembers B's term, and x counts. [The rollback model](../testing/rollback-model.md) found this, the docs
listed it as a breach of F, R and L, and the checker made allowances for it.

With one round of syncs it cannot be closed. Let A, B and C acknowledge x, and let a power cut take the last two disks back. The logs are the same, and D keeps x.

## Options

| Way | Verdict |
|---|---|
| Drop a tail that only a minority holds | Breaks D in that twin |
| Keep the tail, and interrupt whatever it touches | The same: an acknowledged approval would read `interrupted` |
| Begin a generation at every failover | Charges F's price where no majority restarted |
| Hold back `too_late` while a copy is unanswered | That refusal is what settles such a copy |
| Always record the commit before answering | Right, and two rounds for every write |
| **One round if all voters accept, and otherwise two** | Chosen |

Four acceptances of five cannot do. Any three disks must prove the entry, so they must hold one record or three acceptances. That leaves three records, or all five.

Holding an entry is not the same as accepting it. A later leader may have spread it, or its holder may have forgotten a vote. So each write carries a few bytes of
*claims*, and a vote carries them to the winner.

## When the second round starts

| Way | Result |
|---|---|
| On a busy node, with the next beat | It shares that beat's frames and sync. Chosen |
| On a quiet node, at the commit ("Apply only stable entries, and drop an unproven tail at a recovery") | The third acknowledgement always precedes the fifth, so every entry took two syncs |
| Only if a follower is known to be down | Cheap, but one that is merely slow holds up every write |
| **At once if a voter is already behind, and otherwise after a period and a half** | Chosen. Only the first entry that a voter misses waits: 3 ms by default |

Followers at first also recorded every commit that a heartbeat told them of. Now they do so only if the leader is waiting, or after an idle second. Without that last write,
the end of an idle shard's log would need three disks to survive, where the rest needs one.

## What it costs

Five machines with one node each. Waits are those of votes, in ms. A cell with two figures is two runs. *Before* is the commit that this change was built on.

**The peak,** on four cores each. The loops were 50 to 80% busy, and the network ran through tunnels on the same cores.

| | µs a decision | p50 | p99 | Bytes a decision |
|---|---|---|---|---|
| Before | 120, 123 | 23.4, 20.5 | 48, 41 | 6,192 |
| Always two rounds | 126 | 29.2 | 53 | 6,266 |
| Chosen | 124, 109 | 27.1, 25.3 | 54, 49 | 6,217 |
| One node dead, before | 117, 115 | 20.5, 18.3 | 53, 33 | 4,932 |
| One node dead, chosen | 107, 111 | 33.3, 22.7 | 55, 50 | 4,990 |

**20 decisions a second,** on one core each, where no node beats.

| | Cores in all | p50 | p99 | KB a decision |
|---|---|---|---|---|
| Before | 0.65, 0.75, 0.74 | 5.3, 6.3, 5.7 | 9, 12, 10 | 273 |
| A second round at every commit | 0.82 | 6.4 | 17 | 451 |
| Only if a follower is down, with records at heartbeats | 0.73 | 6.4 | 11 | 318 |
| Chosen | 0.79, 0.78 | 6.9, 6.7 | 13, 12 | 275 |
| One node dead, before | 0.54 | 5.3 | 9 | 223 |
| One node dead, chosen | 0.77 | 8.1 | 22 | 394 |

At 200 a second those machines beat. The median went from 11.0 to 12.0 ms, and with one node dead from 10.0 to 18.7.

So five healthy replicas cost no more syncs or CPU than these runs can tell. **They do cost time,** about a sixth of the median: an answer waits for the slowest of five, or
for a second round, where it waited for the third. By the count above, nothing that closes the case can wait for less. In all three runs of the new code at the peak
a node that was short of CPU handed over a shard, and in neither run of the old. We do not know whether that is chance.

## How far it is checked

`consensus/tests/model/` has claims. A backup is not a step there. Each campaign notes every claim that a disk has ever made, which stands for a restore from disks of any moments.
It checks that every leader holds what was stable, and that none but a recovery drops what some old disks could prove. Each row starts from the full, the narrow and the excused rule; the last has since [gone](long-dead.md).

| Replicas | Campaigns | Restarts | Log length | States | Result |
|---|---|---|---|---|---|
| 3 | 1 | 1 | 2 | 0.4 to 1.1 million | safe; runs with the tests |
| 3 | 1 | 2 | 2 | 2.1 to 5.4 million | safe |
| 3 | 1 | 1 | 3 | 9.1 to 16.8 million | safe |
| 3 | 2 | 0 | 2 | 1.4 to 3.5 million | safe |
| 3 | 2 | 1 | 1 | 2.7 to 8.8 million | safe |
| 5 | 1 | 0 | 2 | 2.0 to 10.7 million | safe |
| 5 | 1 | 1 | 1 | 0.4 to 4.3 million | safe |

Each of twelve guards has a schedule that breaks the model without it, and not with it. They are written out, since some are too deep to search for, and one needs five replicas.
`consensus/tests/group/tails.rs` runs the shipped code through the like, against fifteen planted bugs. `an_overwritten_tail_does_not_come_back_with_the_whole_fleet` does so for whole nodes.
The checker's allowances are gone, and seeds 710,000 to 714,999 pass without them. The model has no moves, and no size with five replicas and two lost disks was searched. Only scripts and seeds cover those.

Two of an earlier 5,000 seeds failed, both on the simulator's own checks. The feed's reader did not know F's exception for a member who signs both ways (700445). And a replica that its shard had
left, with a damaged entry that the others had trimmed, counted as giving up before it was dropped (700085).

## What remains

- Release 0.1.0 stored no claims, so a recovery keeps whatever it wrote. A restore from a backup is treated likewise, since no leader wrote its last entries.
- If three of five disks are lost within a second of an entry, the other two may hold it and still drop it. It then reads `interrupted`, as the promises allow.
- Five [rules of the shard](rollbacks.md) were made for this tail. Without tails the rollback model finds no breach when one is left out, at the sizes `d,1,1,1,0` and `d,0,2,2,0`: a term's first mark,
  the waits of `too_late` and of a leased verdict for it, dropping a decision of an unheard epoch, and archiving only the committed. They stay as a second line, with tests of their own.

## Wrong guesses

- That only a sure replica's record may count. No schedule needs that: a replica that has lost data is already among the minority. The model counts any record, and the code is stricter.
- That a disk can lose a record and keep the entry that was written with it. The model allowed that, and reported a loss. A write is atomic.
- That one disk without claims should keep the whole tail. A disk that was away since 0.1.0 would then have opened the case again. It covers only what it could hold.
