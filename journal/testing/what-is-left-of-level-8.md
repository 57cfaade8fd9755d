# What is left after 0.10.0

> Where the main job, the losses, payments, the shelf and the tidying stand against their goals, and what to do next, in order.

The [known issues](../../docs/known-issues.md) and the [open finds](open-finds.md) have single bugs. [The figures](../speed/the-figures-of-0100.md#each-goal-and-its-result) have every quiet run, and [one table](../speed/where-the-time-goes.md) shows where the time of 3,000 nodes goes. All testers and fixers were models. Level 8 is closed, and has its fixtures.

## What is worse than in 0.9.0

| What | By how much | Next step |
|---|---|---|
| [3,000 nodes on one machine](../speed/the-figures-of-0100.md#3000-nodes-on-one-machine-are-slower-than-in-090) | The founding takes 68 s in place of 27, and the pileup's votes wait 7 to 20 s in place of 4 | The cause is not traced, but a witness syncs twice as often in a founding. Count those syncs by their kind |
| Calm rotations | About 40 ms in place of 24 at the p99 on five nodes, and twice as long on 3,000 | A rotation takes [three waves](../speed/what-a-calm-rotation-waits-for.md) where it took one |
| The median vote at the peak, and most tails | About 1 ms, and up to 7 | That is the price of the beat of 8 ms |
| Expiries and withdrawals in a fleet of 576 nodes or more | About 190 ms at the gate | That is the price of [slow turns](../fleet/slow-turns.md), which leave the fleet's CPU where 0.9.0 had it |

## The main job

| Goal | State | Next step |
|---|---|---|
| The peak at 1.4 times 0.9.0, and 1.7 optimised | **Missed,** at 1.16, and 1.16 to 1.23 optimised. Fat LTO gave no clear gain. A beat of 12 ms gave 1.23, at a median of 22 ms | Untried are replies, the log's writer and checkpoints. The leader's `RefCell`s are still in the replicated state |
| With signers, 1.4 times and every p99 under 50 ms | **Missed,** at 1.06 to 1.20. Shorter waits of streams cost more CPU than they saved time | |
| The same gain on five separate machines | **Not shown.** [Noisy hosts](../fleet/many-machines-again.md) gave 0.96 to 1.18, and neither build carried the full rate with signers | |
| 60 nodes under 20 ms, for no more CPU | **Narrowly missed** | |
| A storm on five nodes | **Missed.** Rotations take about 2 s where the goal is 0.25, and [the loops are full](../speed/what-holds-a-storm-back.md) | Smaller answers, and votes in batches, are only estimated |
| 3,000 nodes on many machines | **Missed.** The peak takes 87 cores at a p99 of 140 to 200 ms, and a storm holds writes for seconds. No answer was wrong in [35 runs](../fleet/many-machines-again.md) | [What stands in the way](../speed/where-the-time-goes.md#what-stood-in-the-way). A storm's repeated sending is only partly traced |
| Seals | [They are built](../fleet/seals.md), and the independent check meets them | Model S, T and the dates. Spread the syncs on a shared disk |
| Regions | Met from the leading zone, and on lossy links, in one run each. A read from the second region and the loss of a region **miss** | [A read that crosses once](../consensus/reads-that-cross-once.md) is only designed |
| Overload | Under 0.1% expire. **Votes wait 1 to 2.4 s, and waits are normal after 4 to 5 s,** where the goals are 1 and 3 | It is not shown that [the ceiling](../serving/a-stall-is-no-overload.md) never refuses what 0.9.0 carried. Several credentials and one core are not measured |
| Dead nodes | [They are excused](../fleet/excusing-the-dead.md), and [`fleet recover`](../fleet/one-command-to-recover.md) is built | Not begun: a node that refills itself, and the memento. [Five stalls stay](../fleet/five-stalls-that-stay.md) |
| The libraries | A feed clears over 10,000 approvals a second [only in batches](../clients/one-read-for-a-batch.md), and not in TypeScript | Python and TypeScript are not shown to open at half of Rust's rate |

The figures end with a list of [what was not measured](../speed/the-figures-of-0100.md#not-measured).

## Losses and wrong answers

None is known within the promises' bounds. The last checks found three wrong answers in this release's own cures, and each is mended with a test: [two payments beside a live child](the-last-cures-on-real-processes.md), and [a foreign entry that was believed](open-seeds.md#the-sweep-of-0100).
These cases were moved past the bounds or narrowed, and **not cured,** as [the second reading](what-gave-way-in-0100.md#after-that-reading) says:

| | What remains |
|---|---|
| M13, a busy shard | It can lose the last second before a fork, which 0.9.0 kept. It is past the bounds by a bound on cost, and not by two equal executions |
| M13 at level 7, T1, M96 before 0.8.0, and B23 with no true copy running | Each is past the bounds, with its executions in a test |
| V31 | No design can end it, but [one could narrow it](../consensus/a-copy-that-wins.md#what-is-not-proved) |
| C7 | A child can pay beside the next try if its executor, keeper and guard are all killed, their container lives on, and the next executor starts in another. That is past the bounds by choice: to ask for an operator after every killed container would end it, and so would a PID namespace where one is allowed |

Two more are in the [open finds](open-finds.md), and neither has a test. One `executor --once` exited with 0 in place of reporting a gap, and 996 runs did not repeat that. By reading, a closed replica can still believe a foreign entry if every peer lags.

No real process has met B23's foreign entry, and the seeds draw its comparison without salvages or restores.

## Payments and the shelf

- The gate's goals are met, and [an outsider redid the 200 vaults](two-hundred-vaults.md). Vouchers have test vectors, but no verifier in Python or TypeScript. The page keeps two raw messages.
- **The shelf misses its goal at the peak,** with 6 to 10% more CPU and a p99 that is 20 ms longer. [Packing from memory](../speed/the-shelf-at-the-peak.md) is not built.
- [The walls of age](../storage/costs-that-grew-with-age.md) that remain: a restart after a year takes 11 times as long, a backup with nothing new lists every file, a decision takes more bytes at 500 a second, and old nodes under load gave back 38% of their disks where the goal is 40%. A cold index now makes half as many reads (V14), which is not timed.

## Tidying

- [`legacy/`](../storage/the-legacy-module.md), one majority and `prometheus-client` are done. `Host` is grouped, but most functions still take all of it.
- The code keeps its coined words, and [a newcomer's walk](a-walk-through-the-code.md) lists the misleading names. `V1` and `V2` still name frozen layouts outside `legacy/`.

## The last checks, and what they lack

- [The independent check](the-last-check-of-0100.md), [the older cases](the-older-cases-on-0100.md), [the planted bugs](bugs-planted-in-the-source.md#the-run-for-0100), the Debian package and `cargo install --git` ran on `c86d8647`. Two fixes of the comparison of old entries came after it.
- **`audit/run` found no wrong answer, but exited with 1 in all four runs,** since waits ran out on a very busy machine. Run it on a quiet one.
- **[The sweep](open-seeds.md#the-sweep-of-0100) has 20,000 of the 100,000 seeds that it should have, and 7,000 on the last code.** A seed now takes 2 s of a core, so the whole needs 55 core-hours. It found a wrong answer, so the rest may well find more. Three faults of its judges are not mended.
- Over a dozen known issues have no test.
- [npm's advisories](advisories.md) could not be checked, and Python's only up to 2024.
- The new process tests of V20 and V24 in Python and TypeScript have not run 20 times. Three scripts of the simulator pass only with their own seed.
