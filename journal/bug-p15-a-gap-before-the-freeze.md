# P15: A thaw misses a revocation that was lost before the freeze (open)

**Found by** the author of the thaw's check, from its rules.

**How it shows.** A revocation waits, and a restore or the retention drops it. The members freeze by hand later, and the thaw passes.

**Cause.** Only a gap that ends after the freeze began bars a thaw.

**Why it is open.** Nothing is left of that revocation, so the only fix is to bar the thaw at any gap since the last one. Under a retention that is nearly every thaw, and `--thaw-anyway` would be passed by habit. It was not tried.

**Test.** `revoking::a_thaw_is_refused_although_a_restore_before_the_freeze_lost_the_revocation` is expected to fail.
