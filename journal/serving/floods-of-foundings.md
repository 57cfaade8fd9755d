# Why a flood of foundings stopped other tenants

> A front checked foundings without any bound, and on a crowded machine it made a modest tenant sit out turns for having waited for a core. Both are mended, but the gain in waits is not clear of the noise.

## The problem

One tenant founded 4,000 committees of eight keys, and then rotated them in batches (`measure/floods.py --floods batch_votes`). On a quiet machine that cost a neighbour 8 ms. On a busy one it [cost seconds](../rules/slow-signatures.md#batches-are-another-problem).

The neighbour's p99 did not rise gradually. In one run, its seconds were 151, 188, 371, 2,212, 1,917 and 1,352 ms.
With foundings held at a fixed rate, on fewer cores, they were 442, 342, 7,373, 6,914, 6,062, 5,046 and 3,654. So some requests stood still until the flood ended.

| Seconds of CPU in one run each, over five nodes | Loops | Fronts | Their helpers |
|---|---:|---:|---:|
| No flood | 7.4 | 2.5 | Under 0.3 |
| The flood | 8.4 | 5.8 | 4.5 |

Most of the added time was ECDSA. The loops' seals were 20 ms late at the p99, while a front went without rest for over a second.

## The causes

1. **Nothing bounded the checks.** A founding has a signature by each member, and the throttle sees it only after those are checked. The client gave up on what the throttle held, and each new copy was checked again.
2. **A fixed rate means nothing on a crowded machine.** Each thread there waited six to twelve times as long as it ran. A rate of a quarter of a front was then more than the whole front. That explains why an earlier try at holding foundings gained nothing.
3. **The neighbour paid for the scheduler.** A credential's connections get 2 ms of a front in each turn, by the clock, and sit out up to 32 turns for an overrun. A poll that lost its core counted as an overrun.
   On an idle front those turns take no time. Beside the flood, each held the check of a founding, which owes nothing however long it takes.

The third is from reading the code, and the runs below agree with it.

## The options

| Option | Verdict |
|---|---|
| Foundings wait in the line of slow votes | Tried earlier. A tenant's mass founding would delay its own votes and shed its own opens |
| **A line of their own, bounded at half a second, and checks on the helper thread** | Chosen. The bound keeps a held founding from outlasting its client's patience |
| **Multiply the held signatures' prices by the loop's time waited and run, over its time run** | Chosen, up to eight. It is one on a quiet machine |
| **Divide a long poll's debt by the same number** | Chosen, among tenants only |
| Charge a poll by the thread's CPU clock | Not built. It is exact, but takes two system calls for each poll |
| Multiply the throttle's prices too | Built, and taken out in "Keep the throttle's rates as they are on a crowded machine, so that a large removal is no slower". By arithmetic, a removal by 667 passkeys would take 32 s in place of 4 |
| Remember that a batch's signature was valid | Not built. An abuser would just sign each founding by itself |

Proposals by slow keys now wait with that credential's slow votes. Enactments, proofs and orders are still checked without a rate, since they stop thefts and restore chains. Small ones wait for the meter, and large ones have one helper thread for each front.

## Measured

We meant a switch to restore the old behaviour, and found afterwards that it left foundings in the line of slow votes, at a fixed price. So *the earlier try* below is that option, and "the polls' debt alone" is added to it.

Four clusters of development builds ran side by side on a shared 32-core machine, where together they got about three cores. The neighbour offered 500 decisions a second. These are the p99s of its votes, in seconds.

| Load | No flood | The earlier try | The polls' debt alone | All, with the throttle's prices multiplied too |
|---:|---:|---:|---:|---:|
| 108 | 2.1 | 8.9 | 6.7 | 3.8 |
| 126 | 3.7 | 9.5 | 2.9 | 3.4 |
| 135 | 3.0 | 4.8 | 2.0 | 2.3 |
| 135 | 1.2 | 8.3 | 0.9 | 5.9 |

Every run gained, but the machine was so overloaded that the neighbour waited seconds with no flood, so these do not rank the changes.

Then seven clusters of a release build ran side by side on a quiet 32-core machine. Each had four cores for its nodes, both tenants and some busy loops that stood in for strangers. Each figure is one run's p99, in ms.

| Busy loops on the four cores | 24 | 24 | 40 | None |
|---|---:|---:|---:|---:|
| No flood | 135 | 253 | 319 | 25 |
| The earlier try | 487 | 651 | 2,638 | 85 |
| The polls' debt alone | 954 | 397 | 428 | 50 |
| The lines alone, at fixed prices | 241 | 848 | 643 | 65 |
| The lines, with their prices and the throttle's multiplied | 319 | 330 | 295 | 97 |
| **As chosen** | 276 | 226 | 655 | 118 |
| And the throttle's prices multiplied | 317 | 182 | 811 | 106 |

On crowded cores the flood now costs the neighbour up to twice its p99, where the earlier try cost 2.6 to 8.3 times. Neither change was enough alone in every run. To multiply the throttle's prices gained nothing, but no crowded run got past its foundings.

**With no strangers, nothing was gained.** The flood then reached its rotations, and finished 22,697 requests against 6,140. It and its generator took much of the four cores, and the neighbour's p99 was nearly five times calm.

## Against the true old build

The same method then compared release builds of `b63dce23` and `f8557b0a`, with eight clusters side by side.

| Busy loops | No flood | Before | After |
|---:|---|---|---|
| 24 | 155; 281 | 285; 786; 1,073 | 289; 307; 418 |
| 40 | 489; 877 | 377; 463; 508 | 449; 506; 606 |
| None | 20; 34 | 69; 111; 145 | 85; 127; 145 |

**Only the first row shows a gain.** With no strangers the flood itself finished about 21,000 requests, against 8,000. The longest stalls above were the earlier try's, and the old build did not reach them here.

On the shared machine, at a load of 59 to 76, the new build was worse in four pairs of four: 537, 1,081, 950 and 1,172 ms, against 422, 979, 606 and 537, and 143 to 307 with no flood.
That set a development build against a release build, so it is unfair, but it was not repeated fairly.

So the tests show that the work is now bounded, and the aim that a flood slows no bystander is still missed. In every run the flood's generator shared the nodes' cores, and we did not separate its part. We would do that next, and then try a lower rate.
