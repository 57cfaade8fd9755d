# C14: one old disk outranks a shard that began again by slow clocks

**Found by** the simulator, with seed 53013930 at `4e320eb5`.

**How it showed.** A decision read `expired`, then `interrupted`, then `expired` again. That was the mild sign of a loss.

1. All three disks of a shard were wiped. It began again from the witnesses, while its clocks were two years slow, and became ready.
2. The power failed, and one node came back on a disk from before the wipe.
3. That node won the election. The other two set their logs aside, with all that had been acknowledged since step 1.

Step 2 loses only a minority of the disks, so this broke D.

**Cause.** An election prefers the log with the later term. When every disk is lost, only the time of day made the new terms later than the old.
A clock that was fast at some earlier election does the same as one that is slow now.

**The first fix, in 0.7.0.** The witnesses' marks name terms. A winner whose sweep finds a later term than its own stands again above it, before it writes anything.
And a leader logs a mark as soon as it serves after a sweep, so that the witnesses know of every leap. A shard with no committee had none.

**Tests.** `terms::one_old_disk_does_not_outrank…` and `terms::nor_does_one_from_before_its_shard_had_a_committee` in the simulator, and `old_disks::one_old_disk_does_not_outrank…` on real processes.
Each loses an approval without the fix. The seed passes with the first half of the fix; the second shifts its schedule.

**Cost.** One more election and sweep after such a loss, and one more record in each ledger at its founding. A sweep reads up to 1,024 records to find the last mark. No format changes.

**What that left.** The clocks still decided if the witnesses did not show the old disk's term:

- The disk was copied between an election by every replica and its first mark, and the shard was lost before any later mark.
- Over 1,024 links follow the last mark, with no failover, expiry or withdrawal among them. The search runs on the node's loop, and without a bound it could cost each winner its term.
- The terms [leapt without a sweep](a34-a-leap-that-no-sweep-follows.md), and nothing caused a mark before the loss.
- The shard began again under 0.6.0, which marked a low term after the high one. The search takes the last mark. A tester, a model, showed this on processes. It has no test here.

For the first three, `terms::nor_does_one_whose_term_no_mark_shows`, `…_from_after_a_long_run_of_links` and `…_from_after_such_a_leap_and_no_link` were expected to fail.

**Wrong guess.** That the judge was too strict, since `interrupted` only states ignorance. It was right: no loss within the bounds lay between the last two answers.

## A second fix, which was undone

A sweep bid its leader's term as the round of its ballot, and a later winner stood above that round. Only the first sweep after an upgrade searched the marks, and it took the highest.
That was aimed at all but the third case, and the tests of the first two passed. Testers, who were models, then showed two regressions on processes:

- A leap that no sweep followed was no longer seen, even with a mark. That is A34.
- A term holds the time of day, so ballots rested on clocks. Say that a fleet once swept under fast clocks, and later went back on older disks. One disk from the abandoned time then outranked all the others, and the good nodes exited.

Counted rounds have a like flaw, which is back as [L6](l6-an-abandoned-disk-stops-the-good-nodes.md).

## The third fix

Both fixes tried to give the later life the higher term. Now [a log names its beginning](../timelines.md#which-log-is-live), and terms do not rank lives at all. The first fix is deleted.
The tests of the first two cases pass, and each checks that the old disk has the higher term. The third case needed a leap of terms by the clock, and there is none any more.
