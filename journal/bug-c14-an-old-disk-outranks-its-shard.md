# C14: one old disk outranks a shard that began again by slow clocks

**Found by** the simulator, with seed 53013930 at `4e320eb5`.

**How it showed.** A decision read `expired`, then `interrupted`, then `expired` again. That was the mild sign of a loss.

1. All three disks of a shard were wiped. It began again from the witnesses, while its clocks were two years slow, and became ready.
2. The power failed, and one node came back on a disk from before the wipe.
3. That node won the election. The other two set their logs aside, with all that had been acknowledged since step 1.

Step 2 loses only a minority of the disks, so this broke D.

**Cause.** An election prefers the log with the later term. When every disk is lost, only the time of day made the new terms later than the old.
A clock that was fast at some earlier election does the same as one that is slow now.

**Fix.** The witnesses' marks name terms. A winner whose sweep finds a later term than its own stands again above it, before it writes anything.
And a leader logs a mark as soon as it serves after a sweep, so that the witnesses know of every leap. A shard with no committee had none.

**Tests.** `terms::one_old_disk_does_not_outrank…` and `terms::nor_does_one_from_before_its_shard_had_a_committee` in the simulator, and `old_disks::one_old_disk_does_not_outrank…` on real processes.
Each loses an approval without the fix. The seed passes with the first half of the fix; the second shifts its schedule.

**Cost.** One more election and sweep after such a loss, and one more record in each ledger at its founding. A sweep reads up to 1,024 records to find the last mark. No format changes.

**Wrong guess.** That the judge was too strict, since `interrupted` only states ignorance. It was right: no loss within the bounds lay between the last two answers.

## Terms that no mark shows

That fix left two cases, and the simulator lost an approval in each:

| The old disk was copied | Test |
|---|---|
| Between an election by every replica and its first mark, and the shard was lost before any later mark | `terms::nor_does_one_whose_term_no_mark_shows` |
| With over 1,024 links after the last mark. The search runs on the node's loop, so it needs a bound | `terms::nor_does_one_from_after_a_long_run_of_links` |

**Fix.** A sweep now bids its leader's term as the round of its ballot. The witnesses store that promise before the leader writes an entry, and a later winner stands above the round that it had to bid.
Rounds were only ever compared, so no format changes. A mark after every 256 records also cured the second case, and was dropped as needless.

The ballots of 0.6.0 and before show no term, so the first sweep after an upgrade still searches the marks. A tester, a model, showed on processes that the *last* mark is not enough:
a shard that began again under 0.6.0 has marked a low term after a high one. The search now takes the highest.

**Cost.** One more election when two winners outbid each other. That first sweep reads up to 4,096 records or 16 MiB, and later ones read none.

**What is left.** The clocks still decide for a disk from 0.6.0 or before whose shard lost every disk before the upgrade, if no mark within that search shows its term.
Without a bound, the search could cost each winner its term. In the witness's tests, `a_low_mark_does_not_hide_an_earlier_high_one` passes, and `nor_do_thousands_of_low_marks` is expected to fail.
