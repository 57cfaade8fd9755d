# What is left of level 8's fixes

> Where the losses, the walls of age and the planted bugs stand, the finds that no other list has, and what to do next.

The [known issues](../../docs/known-issues.md) and the [open finds](open-finds.md) have the older rows. All testers and fixers were models.

## Do these first

Losses and wrong answers come before any work on speed.

| | State | Next step |
|---|---|---|
| V31 | [Mended](../consensus/storing-the-passage.md), at the price of a second wave for each rotation | Measure that on real nodes. The journal has a design that would cost a rotation nothing |
| M13 | [Mended](../consensus/proving-the-fork.md#a-hash-for-each-outcome), but for what is now past the bounds, and for a log on a node that the shard has left | [Finish that cure](../consensus/proving-the-fork.md#a-log-on-a-node-that-the-shard-has-left), and try all of it on real processes. No second reader has seen the three new tests of two executions, or [the tests that V31's cure changed](../consensus/storing-the-passage.md#checks) |
| V10 | The command line's veto [is mended](../clients/bugs/v10-a-veto-waited-for-a-chain.md) | Let the page and the libraries veto without the chain too |
| Stamps at level 7 (T1) | [Mended](../consensus/stamps-at-level-7.md), but for a shard that has lost data and has a leader of 0.9.0 | Decide whether foundings on such a shard may wait for `finish-upgrade`, which would close it |
| Lists after resumed machines | The overwritten tail is [mended](../storage/bugs/d2-snapshots-reuse-outcome-numbers.md#the-settled-date-is-no-longer-trusted). A sibling with no election is a known issue (D2) | Put the last open into the bookmark |

## Speed against 0.9.0

The two suspected regressions [were not regressions](../speed/recovery-between-faults.md), and the run under faults now approves 99.95%. That entry has two leads for the work on storms.

The peak and the peak with signers were [last compared](../speed/what-the-fixes-of-level-8-cost.md) at `51b80746`, so the cost of policies, stops and all that followed is unknown. Run this on a quiet machine next:

```sh
python measure/loads.py OLD NEW --loads peak signers rivals --rounds 3
```

## Checks that have not been made

- No tester has run the cures of D2, M104 or B13 on real processes. E33's trial could not confirm that its order had been stored. No seed draws the verdict `mixed` on a data directory.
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

The shelf is not begun.
