# P50: `key revoke` withdraws the accusation that it has just made (open)

**Found by** a tester, a model that did not write the code, in the fix of [P41](bug-p41-a-thief-delays-a-revocation.md).

**How it shows.** In a time-locked 2-of-2, the victim runs it with her stolen key and a guardian's. One run proposes the accusation and then withdraws it, and exits with 2. Nobody has shown that a thaw then passes.

**Cause.** It examines the proposals after its own rotation, and `would_propose` knows an accusation only if it has no lock. So it takes its own for the thief's. No fix has been tried.

**Test.** `a_revocation_does_not_withdraw_its_own_accusation` is expected to fail.
