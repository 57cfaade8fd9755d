# What is left of level 8's fixes

> Where the losses, the main job, payments, the walls of age and the planted bugs stand, the finds that no other list has, and what to do next.

The [known issues](../../docs/known-issues.md) and the [open finds](open-finds.md) have the older rows. All testers and fixers were models.

## Do these first

Losses and wrong answers come before any work on speed.

| | State | Next step |
|---|---|---|
| M13, a busy shard | It can lose the last second before a fork, **which 0.9.0 kept** after a plain copy | A hash for every outcome would cure it, at a cost in ledger |
| V31 | [Mended](../consensus/storing-the-passage.md), but for an original that stopped within a minute of its first decision | The cure adds a second wave to each rotation, from 21 to 44 ms in the simulator. Design the seal of storms together with that entry's cheaper form, since a mark that needs no sync would reopen V31 |
| M96, and M13 at level 7 | [A second reader](what-gave-way-in-0100.md#a-later-reading) refused the arguments that no fix exists | Give each two executions with equal ledgers, or a cure |
| T14 under a time lock | The stolen key's approval counts at once while the revocation waits. Nothing is paid wrongly | Write the failing test, and defer for a waiting revocation too |
| C7 | [A killed keeper is mended](../clients/when-a-keeper-is-killed.md). A child still escapes if the executor is killed too, and it has closed its files | Give each payer a namespace of process ids, where one is allowed |
| V10 | [No client's veto needs the chain](../clients/bugs/v10-a-veto-waited-for-a-chain.md). Other reads of a new client still wait | Trace why a line for chains alone lost reads |
| T1, stamps at level 7 | It remains on a shard that has lost data and has a leader of 0.9.0 | It is kept, since foundings must go on during an upgrade, and a node and a payer of 0.9.0 do the acting |
| A reason stops an old payer | After `finish-upgrade`, a rejection with a reason stops an executor of 0.9.0, which then advises `--allow-gaps`. That would skip a payment. Only the changelog warns | Give a client that does not understand reasons a plain refusal, or a proof without that rejection |

The [open finds](open-finds.md) also have three holes in judges that the second reader found.

## The main job

No work on speed has begun, since the rows above come first. That leaves the path of a vote, storms of rotations and regions.

- **Overload (V12)** is narrowed. [A ceiling on opens](../serving/a-ceiling-on-opens.md#the-last-runs) has replaced the pacer, and that entry lists the aims which it still misses.
- V20, V24, V25 and V28 are mended. [The dead witness](../fleet/excusing-the-dead.md) (V13) and [`fleet recover`](../fleet/one-command-to-recover.md) are built. [V18](../fleet/leading-zones.md) is mended. A node that refills itself, V23 and the older stalls are not begun.

## Payments and the shelf

Both are built, and each entry ends with what it leaves: [the gate](../payments/the-gate.md), [policies and stoppers](../rules/policies-and-stoppers.md), [slow keys](../clients/slow-keys.md) and [the shelf](../storage/the-shelf.md).

- Nobody but their authors has tried the page's new jobs or the shelf on real processes. [The gate with 200 vaults](two-hundred-vaults.md) has been tried, and so have [stoppers and policies](copies-stops-and-keepers-on-real-processes.md).
- The shelf's cost at the peak has not been measured on a quiet machine, and neither has the gate's rate.
- In one pair of runs on a busy machine with a window of 10 s, a shelf cost 42% more CPU, where the goal is 5%.
- Vouchers have no test vector, and no verifier in Python or TypeScript.
- The new process tests of V20 and V24 in Python and TypeScript have not run 20 times.

## Speed against 0.9.0

The two suspected regressions [were not regressions](../speed/recovery-between-faults.md), and the run under faults now approves 99.95%. That entry has two leads for the work on storms.

At `42f198d8` [the peak costs the same](../speed/what-the-fixes-of-level-8-cost.md#with-policies-stoppers-the-shelf-and-the-second-wave) as in 0.9.0, and rotations in a storm are somewhat slower. `python measure/loads.py OLD NEW --loads peak signers rivals --rounds 3` repeats that.

## Checks that have not been made

- No tester has run the cures of D2, M104 or B13 on real processes. E33's trial could not confirm that its order had been stored. No seed draws the verdict `mixed` on a data directory.
- The [two changes to how an order is answered](../consensus/storing-the-passage.md#a-move-overtook-the-answer-to-its-own-order) have had no attack on paper, and no test of their own.
- The test of 300 seeds now runs about 750 before it meets a rebuild amid faults, which makes it the longest part of CI. The simulator should draw that more often.
- No second reader has seen B11's two executions, the change to B13's test, or the tests' relay, which now passes the client's headers on.
- A repeated backup rereads only part of the earlier one, so rot in 36 TB can hide for 25 days. That is narrower than in 0.9.0, and needs a second opinion.
- The planted bugs last ran in full at `960d6e64`, where 132 of 132 tests caught theirs. Five later ones have never run, and no seed catches `roll-deleted-early`. Ten crates depend on the macro without using it.
- A full `audit/run`, the scripts of 0.8.0's first cases, and a fleet of 3,000 nodes have not run on level 8. The rollbacks of older scripts need `cp data/id-* old/` to go unnoticed.
- `a_starved_fleet_only_slows_down` sits exactly at its limit of eight elections. Three scripts of the simulator pass only with their own seed.

## The walls of age

V2 and V15 to V17 are mended. [The journal](../storage/costs-that-grew-with-age.md) has the figures of what is not:

- With a cold index, a shard takes 5,700 to 6,400 of 8,000 opens a second (V14).
- A restart after a year takes 11 times as long as after five weeks, and a backup with nothing new still lists every file.
- At 500 decisions a second, a decision still takes more bytes than at the peak.
- After a fleet doubled, its old nodes gave back 48% of their disks when idle, and 38% under load. The goal is 40%.
