# H24: refused approvals counted as in flight, and kept out a revocation

**Found by** a tester, a model that did not write the code, on real processes. The last fix of [H20](../../serving/bugs/h20-pending-marks-overfill-the-pool.md) had caused it.

**How it showed.** A founder was near its ceiling. One light key proposed marks in 18 of its committees and vetoed each. After a restart it sent approvals that named a wrong epoch. A quorum's revocation in another committee was then refused as `committee_bytes`, until the thief withdrew.

**Cause.** The leader took an approval to be in flight until it saw that key's vote counted. These were logged, since they met an unaudited veto, and then refused, so it never did.
An approval whose entry consensus had turned away, and whose request then timed out, stayed noted in the same way.

**Fix.** An approval is in flight until its entry is applied, whatever comes of it. The leader no longer looks at voters at all.

**Test.** `shares::approvals_that_were_logged_and_refused_keep_out_no_revocation` failed before. The tester's script passes, as do both scripts of H20.

**Cost.** None.
