# C19: after a backup under fast clocks, a true rotation could not be proved (partly open)

**Found by** a tester, a model that did not write the code, on real processes.

**How it showed.** A backup was taken while the clocks were an hour fast. They were corrected, and a committee replaced its key. After the restore, `committee prove` refused that rotation, so the removed key ruled again. `--at` also named the old epoch, which is [C15](../../rules/bugs/c15-a-loss-into-a-fast-spell.md).

**Cause.** A proposal counted only if its submit-by time was later than the backup's time. But the lost fleet had set its time back.

**Fix.** That begins a generation, so a proposal of one that the log never had may now be earlier, if there is one of C15's signs. It must be later than the start of the loss. If that is unknown, it must be later than the end of the previous hold, so that what an earlier restore lost stays lost. The old rule is tried first, and old leaders logged no proof that it refused, so old entries replay as they did.

**Test.** `restores::a_rotation_that_followed_the_correction_of_fast_clocks_can_be_proved` failed before.

**Left.** With no sign, the proof is still refused. In the twin the clocks were right, and the proposal had lapsed before the backup, so it must not be revived. Since 0.8.0 that holds only for a proposal that signs no [generation's id](../../consensus/generation-ids.md), or a backup of a generation that an older release began. `a_rotation_without_a_generation_id_can_be_proved_after_a_misdated_backup` is expected to fail. If the machine that took the backup was fast too, the lost time seems shorter than it was, and a rotation with a time lock may have to be proposed again.
