# P28: After a restore, an executor paid what `--from-now` had passed over

**Found by** a model tester of 0.5.0, which did not write the code.

**How it showed.** Three approvals had been paid by hand when an executor began with `--from-now`. After a backup, a change of leader and a restore, the guide's run with `--allow-gaps` paid all three.

**Cause.** A restore can send a reader back to the shard's last checkpoint. The executor knew its own payments and skips, but not where it had begun. `executor rescope` had the same fault.

**A first fix, with two bugs.** 0.6.0 kept that place as a floor for each shard, and passed over what lay below it. Another tester showed both.

- On old disks a decision is open again. If it was then approved, it got a low number and was never paid.
- The floor was the least of all committees' places, so one committee that was not paid lowered it for the whole shard.

**Fix.** The executor cannot tell an approval that it passed over from one that was only open then. So it holds both: `status` lists them, and `release` or `skip` frees them.
That goes for each approval that was opened by the floor's time, in an earlier generation, and of which it has no record. Its number no longer clears it, since a decision that was passed over can end again under a higher one.
The floor is the shard's own bookmark, and a later rescope never lowers it. It counts only once the shard has gone back, so what a committee had left in the feed is still paid.
A stranger's approvals stay in the feed. The release of such a hold excuses no revoked key, since the hold named none.

**Tests.** In `executor::restores`, these failed before:

- `what_came_before_from_now_or_a_rescope_is_not_paid_after_a_restore`
- `a_decision_that_was_open_on_old_disks_is_held_when_it_is_approved_after_from_now`
- `a_committee_that_is_not_paid_does_not_lower_the_floor_of_a_rescope`
- `a_strangers_approval_from_before_from_now_is_held_only_once_its_committee_is_chosen`

**Cost.** After such a loss, a run with `--once` exits with 11, and an operator must rule on the holds of each committee. The format is still 6.

**Limits.** A rescope by 0.5.0 or earlier left no floor, and one by 0.6.0 may have left a low one, so run it again.

**Fast clocks.** By time alone, the floor missed an approval that fast clocks had dated, if the time was set back before the floor was laid. A restore had it paid again, and both libraries gave it.
So a number at or below the floor now casts doubt too. `clocks::what_fast_clocks_dated_before_from_now_is_held_and_withheld_after_a_restore` failed before, as did its twin in Python.
That has a cost if the loss went back behind the floor: a new approval with such a number is held if the shard restarts before it is read. Generations have no order, so nothing tells the two apart.

**Left.** An approval escapes if neither its time nor its number betrays it:

- Fast clocks dated it, it is open again on old disks, and it is approved again under a higher number. `clocks::what_fast_clocks_dated_before_from_now_is_held_if_it_is_approved_again_on_old_disks` is expected to fail.
- A rescope that follows a loss leaves the floor's number as it was ([P66](p66-a-rescope-holds-a-backlog.md)), so it goes by time alone. Until the next loss, the earlier floor then goes by its number alone. Both are reasoned, and not shown.

A cure needs the shard to tell the latest time that it ever had, and a state that keeps several floors. Neither was tried.

**A wrong guess.** A restore ends every open decision, so it seemed safe to go on passing over what a restore brings back. But the shard may have been on old disks before that backup.

**Closed** in 0.8.0 by [the lineage](../lineage.md). Floors are gone. The test that was expected to fail passes.
