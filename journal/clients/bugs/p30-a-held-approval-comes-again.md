# P30: After a restore, the executor paid an approval that it listed as held

**Found by** a model tester of 0.5.0, which did not write the code.

**How it showed.** A restore lost a revocation, and the feed gave the held approval again. The executor paid it, and `status` still said `held`.

**Cause.** The second copy was judged by the restored epoch alone.

**Fix.** A copy of an approval that is held is dropped. Only an order ends the hold.

**Test.** `executor::restores::a_hold_outlasts_a_restore_that_has_lost_its_revocation` failed before. The tester's script now passes.

**Cost.** None.
