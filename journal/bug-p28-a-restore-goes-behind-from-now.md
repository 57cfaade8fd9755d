# P28: After a restore, an executor paid what `--from-now` had passed over (partly open)

**Found by** a model tester of 0.5.0, which did not write the code.

**How it showed.** Three approvals had been paid by hand when an executor began with `--from-now`. After a backup, a change of leader and a restore, the guide's run with `--allow-gaps` paid all three.

**Cause.** A restore can send a reader back to the shard's last checkpoint. The executor knew its own payments and skips, but not where it had begun. `executor rescope` had the same fault.

**Fix.** The state keeps that place as a floor for each shard. An approval is passed over, with a note, if its number and its opening are not after the floor, and it was signed for an earlier generation.
The number alone would not do, since a restore gives numbers out again. A state of 0.5.0 or earlier that began with `--from-now` gets its floor at its present bookmark, at its first start.

**Test.** `executor::restores::what_came_before_from_now_or_a_rescope_is_not_paid_after_a_restore` failed before. The test after it checks that a number which is given out again is paid. The tester's script now passes.

**Cost.** A record for each shard, in format 6. If most of a fleet goes back to disks from before the floor, a decision that was open on them and is then approved may be passed over too. It may have been approved before the floor.
`executor::restores::a_decision_that_was_open_on_old_disks_is_paid_when_it_is_approved_after_from_now` is expected to fail.
A rescope by 0.5.0 or earlier left no trace, so run it again. The libraries keep no floor: [P32](bug-p32-a-librarys-from-now.md).

**What a tester then showed.** Most of a *shard* on old disks is enough for that skip, and 0.5.0 pays in the same steps, so this fix brought it. I kept the fix, since the old bug paid a whole history by the guide's own steps. Holding such approvals, in place of passing over them, would cure both; I had no time to test that.
It also showed that one approval of a committee that is not paid lowers a rescope's floor for the whole shard, as `Floor::new` takes the least of all lanes. The first bug then shows again. That form has no test of its own.
