# P50: `key revoke` withdraws the accusation that it has just made

**Found by** a tester, a model that did not write the code, in the fix of [P41](p41-a-thief-delays-a-revocation.md).

**How it shows.** In a time-locked 2-of-2, the victim runs it with her stolen key and a guardian's. One run proposes the accusation and then withdraws it, and exits with 2. Nobody has shown that a thaw then passes.

**Cause.** It examines the proposals after its own rotation, and `would_propose` knows an accusation only if it has no lock. So it takes its own for the thief's.

**Fix.** Under a lock, an accusation is left alone if it has no vote and is no recovery, which is how the command makes it. One that gathers approvals is still opposed, since it could execute and make the removal stale.
The exit code is still not 0, because the key keeps its seat.

**Tests.** `a_revocation_does_not_withdraw_its_own_accusation` failed before, on real processes. `an_accusation_of_itself_that_the_key_is_getting_passed_under_a_lock_is_opposed` keeps the other side.

**Cost.** None is known.
