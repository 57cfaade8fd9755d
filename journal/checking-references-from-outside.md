# Checking references, holds and alarms from outside

## The problem

The independent check had 69 rules and none for promise U. It released whatever the executor held without asking why, read alarms only for their order, and
had never seen a power cut that both lost disks and left nodes off. The new rules were written from the design and the docs, without the service's source.

## Choices

| Question | Options | Chosen |
|---|---|---|
| Where references go | On the load's opens, or in committees of their own | Their own, on the same shards. Every older rule takes an open's reply to be about that open's id, which a duplicate's is not |
| What U's rule compares | Approvals alone, or any two decisions that hold one reference | Both. A second approval needs a second opening *and* its votes: one run made 277 checks of the first kind and 1,093 of the second |
| Which epoch judges a payment | The `live_epoch` that the executor names, or every epoch that can have been live | Both. An executor that had missed a freeze would name an older epoch, and pass the first |
| A key that leaves and comes back | The docs do not say whether its approval is held | Either is allowed. A hold is due if a key had left by the thaw, and is demanded if it also stayed away |
| How to make a refill last | Slow links throughout, or for ten seconds | Ten seconds. Throughout, the check's own proxies made a refill take 30 to 34 s of the 45 allowed |

## What it found

A duplicate's answer was not kept once the first decision had freed the reference. A copy then got a newer decision, `reference_taken`, `too_late` or `interrupted`: 1,460 times
in one whole run, though none opened. For a while the docs named that as an exception, and the check counted it. The service now [keeps the answer](references.md), and the rule demands it always.

## Wrong guesses

- That one reply shows one state of an item. A batch of an inbox stream held a proposal twice, with one veto and then two, and the rule for kept votes took the first for a loss.
- That an item is no older than the first call which showed it. That call may be a stream opened long before, so the rule for `interrupted` excused too much. A lie that it missed showed this.
- That the load's freezes would test the executor. Each is thawed by the very next rotation, so a fault of its own now keeps committees frozen while the executor runs.
