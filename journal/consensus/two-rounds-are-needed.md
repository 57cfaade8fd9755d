# Why a rotation keeps two synced rounds

> One round cannot protect an epoch from a copy of the fleet as two do, whatever a sweep records, unless every node answers it. So the work on speed made the rounds cheaper, and took out only the third.

## The problem

[Storing the passage](storing-the-passage.md) doubled a calm rotation's waves. Its table ends with an option that would cost a rotation nothing: each sweep by a sure majority records what it has orphaned. It was marked "try this if the second wave matters", and on 3,000 nodes it does.

## The twin

The fleet has the nodes A to E, and an epoch is reported after one round.

| A copy | No copy |
|---|---|
| The running fleet is copied with its memory. In the original, A, B and C store the record r. It is reported, and the power fails | The record r reaches only A |
| In the copy, a shard restarts. B, C and D answer its sweep, and it goes on | The shard loses its disks. B, C and D answer its sweep, and it goes on |
| B and C get the copy's disks | D is rolled back, and the power fails |

In both, A has r, B and C have the later ledger, and D and E have neither. The sweep never saw r, so it could record nothing of it.
The right side is within the bounds of P1 once the shard's nodes have caught up, and must go on without an operator. The left side must not go on. This is an argument on paper, and no test runs it.

More answers to the one round help only if they are all of them. If one node has not answered, the copy's minority can replace so many of the others that a minority is left, which is what an orphan has.
The same count shows that the second round needs a majority too, since the copy's disks could replace any fewer.

## Options

| Option | Verdict |
|---|---|
| A sweep records its orphans | It misses the twin, which today's rule does not |
| A sweep records who answered it, and a witness what it acknowledged | It is exact for a copy that restarts, since everyone answers that sweep. It misses the twin too |
| One round if all nodes answer, as [in a shard's log](tails.md) | Exact. It would save five nodes one sync, and 3,000 nothing. An unsure witness could then drop no record before a poll had counted its holders. Not built |
| Answer beside the second round | A power cut within one wave of the answer is unprotected |
| Have the proposal witnessed first, so that the link's round is the second | A copy that is made while the proposal is open has that record too, and may stand for days. It saves no sync |
| **Two rounds, [on different three quarters of the fleet](../speed/a-quarter-in-reserve.md), and [the mark in the second](../speed/the-mark-in-the-second-wave.md)** | Chosen |
