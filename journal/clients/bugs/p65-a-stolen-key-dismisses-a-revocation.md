# P65: a second stolen key could dismiss a revocation, and a thaw then paid the thief

**Found by** a tester, a model that did not write the code, on real processes. 0.6.0 has it.

**How it showed.** Carol's and Erin's keys were stolen, in a frozen committee where one veto is enough. Erin's key vetoed Carol's revocation, and was then revoked. A thaw passed with no flag, and the executor paid what Carol's key had opened.

**Cause.** A thaw took a revocation as dismissed unless that revocation's own key had voted against it.

**Fix.** A veto, rejection or withdrawal dismisses nothing if the thawed epoch has revoked its key, or while a revocation of that key still counts. All revocations count at first, and are dismissed in rounds. So two keys cannot clear each other, and a key that others have cleared has its say.

**Tests.** `a_revoked_keys_veto_or_withdrawal_dismisses_no_revocation` and `two_keys_cannot_clear_each_other_but_one_that_is_cleared_has_its_say`, in `revoking::thaws`, failed before. In the tester's case the thaw exits with 2.

**Cost.** A mistaken revocation that such a key helped to end now takes `--thaw-anyway`, even if the other votes were enough. One that a revoked key proposed and withdrew takes `--ignore-proposer`.
