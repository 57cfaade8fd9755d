# C9: A thaw passed an unfinished revocation

**Found by** a tester of the work towards 0.4.0, a model that did not write the code.

**How it showed.** Under a time lock. (a) A revocation had waited for over ten minutes when a freeze made it stale. (b) `key revoke --freeze` went by file, which holds
only the freeze. In both the thaw was accepted, and the thief was paid. By reading, the same followed if the thief could veto its own revocation.

**Cause.** The thaw's check read the history from the time of the freeze, which is ordered by submit-by times and so lacks what the freeze made stale. In (b) nothing on
the service recorded the intent. And any veto counted as the committee's own dismissal.

**Fix.** (a) went with T23: `start_of_proposals` says how far back to read. For (b) the file also proposes the revocation against the unfrozen epoch, with no votes. The
freeze makes it stale, and the thaw's check finds it. A revocation that its own key opposed is not dismissed.

**Test.** `revoking::a_thaw_is_refused_after_a_file_that_could_only_freeze` and `a_thaw_is_refused_after_the_key_has_vetoed_its_own_revocation`.

**Cost.** A member who vetoes a hostile revocation of her own key makes the next thaw need `--thaw-anyway`.

**Left.** The check is the command line's. The service does not know why a committee froze; [thaws](../../rules/thaws.md) says why.
