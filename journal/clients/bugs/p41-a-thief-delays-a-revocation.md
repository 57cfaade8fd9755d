# P41: A thief kept `key revoke` from ever getting through

**Found by** a model tester, on real processes with default limits.

**How it showed.** The thief founded a committee, opened 25,000 decisions in it and rotated it 2,000 times. The command signed nothing for 1,107 s, and was then too late for its own terms.
Decisions in the victim's committee, 20,000 foundings or a stranger's 20,000 invitations each delayed the freeze by a minute or more.

**Cause.** It planned every committee, examined every proposal and fetched every open decision before it signed anything.

**Fix.** A revocation first sends the rotations of the committees in which our other keys sit, which only our consent can add to. It then votes against the proposals in those, and only then reads the rest.
It fetches no decision on which our keys have no vote.

**Test.** In `revoking::floods`, `a_freeze_does_not_wait_for_the_thiefs_own_committees` and `what_the_key_opened_is_read_after_...` failed without the fix. The tester's four scripts now hold.
`holds::a_revocation_stops_a_thaw_that_the_stolen_key_could_finish` now sees the thaw made stale, since the removal executes first. A test in `floods` keeps its withdrawal.

**Cost.** The rejections and the votes against proposals are shown after the question, and are signed on its answer. A second question would have broken a script that answers once.
The command may still take long to end.

**Left.** [P45](p45-a-thief-delays-a-file.md). The first step also reads the chains of all our own committees, so whoever can rotate one of them alone can lengthen it.
