# P15: A thaw missed a revocation that was lost before the freeze

**Found by** the author of the thaw's check, from its rules.

**How it showed.** A revocation waited, and a restore or the retention dropped it. The members froze by hand later, and the thaw passed.

**Cause.** Only a gap that ended after the freeze began barred a thaw.

**Fix.** Nothing is left of that revocation, so the thaw cannot know. Any gap by a loss or the retention since the last thaw, or the founding, now bars it.

Under a retention that is most thaws, and `--thaw-anyway` would be passed by habit. So what the retention dropped before the freeze has a flag of its own, `--past-retention`.
Whoever passes that by habit still has every other check. A loss needs `--thaw-anyway`, once for each committee.

| Option | Why not |
|---|---|
| Count only the retention's gaps in the three days before the freeze | An older revocation is still missed |
| Each signer's machine remembers the revocations that it signed | The thaw may be signed elsewhere |

**Test.** `revoking::a_thaw_is_refused_although_a_restore_before_the_freeze_lost_the_revocation` and `revoking::thaws::a_revocation_that_the_retention_dropped_before_the_freeze_bars_the_thaw` failed before.

**Cost.** With the default of no retention, only a committee's first thaw after a loss needs a flag. Under a retention, so does each thaw that comes more than a retention after the last, or after the founding. Each approver passes it.
