# C19: after a backup under fast clocks, a true rotation could not be proved

**Found by** a tester, a model that did not write the code, on real processes.

**How it showed.** A backup was taken while the clocks were an hour fast. They were corrected, and a committee replaced its key. After the restore, `committee prove` refused that rotation, so the removed key ruled again. `--at` also named the old epoch, which is [C15](../../rules/bugs/c15-a-loss-into-a-fast-spell.md).

**Cause.** A proposal counted only if its submit-by time was later than the backup's time. But the lost fleet had set its time back.

**Fix.** That begins a generation, so a proposal of one that the log never had may now be earlier, if there is one of C15's signs. It must be later than the start of the loss. If that is unknown, it must be later than the end of the previous hold, so that what an earlier restore lost stays lost. The old rule is tried first, and old leaders logged no proof that it refused, so old entries replay as they did.

**Test.** `restores::a_rotation_that_followed_the_correction_of_fast_clocks_can_be_proved` failed before.

**With no sign,** the proof was still refused, unless its proposal signed a [generation's id](../../consensus/generation-ids.md). We thought that its twin was a proposal that had lapsed before the backup, under right clocks.
That was too wide. Such a proposal names a generation that the log has had, and is refused for that.
One that the log never had either followed the backup, or was abandoned by a rollback or restore before the backup's own generation began. So the backup's date is not needed.

**Second fix.** Such a proposal is also taken if it is dated over a day after that beginning, and after the last hold. The day is the longest that an abandoned request can have been in time.
This is tried last, so old entries replay as they did. The test that was expected to fail now passes, and `a_rotation_without_a_generation_id_that_a_rollback_abandoned_stays_lost` holds the other side.

**Left.** The clocks were fast at the backup, and the rotation is dated before it and no more than a day after the last restart. In the twin the clocks were right, that restart was on old disks, and the proposal was vetoed in the time that it abandoned.
The restored shard and the chain are the same in both, if whoever has a lost node's key signs the receipt, and the second must be refused: by promise L if it has a time lock, and always because it cannot have run after the backup. A chain could state each link's generation, but that too would be only the lost node's word.
So the shard refuses, while the fleet is still on hold. The refusal no longer claims that the proposal was not open: it says "if the clocks were right", and tells the user to propose it again. Its test, `…_though_the_last_restart_was_misdated_too`, was expected to fail.
If the machine that took the backup was fast too, the lost time seems shorter than it was, and a rotation with a time lock may also have to be proposed again.

**Cost.** An abandoned proposal without an id could always be proved if fast clocks had dated it after the backup. Now it is enough that they dated it a day after the rollback.
A second model checked this argument, and found a third kind of unknown generation: that of a copy which ran beside the fleet, as in a drill. Its rotations without an id were taken if dated after the backup, and now also if dated before.

**The last fix, in 0.9.0.** From level 7 on, [no rotation runs without its id](../../consensus/bugs/b20-generation-repeats.md#the-last-fix-in-090), so every one that follows a backup is proved by descent.
`generations::every_rotation_can_be_proved_though_the_last_restart_was_misdated_too` takes the old test's place. It has the same clocks, finds the bare rotation refused, and proves the one that ran.
Dates still judge what ran before the level was raised, and backups that releases before 0.8.0 took.
