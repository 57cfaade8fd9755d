# M98: A waiting pardon ended the hold of a later revocation

**Found by** a model tester, on real processes.

**How it showed.** A guardian reported a key, and the members approved its pardon. While that waited, the guardians approved its revocation. The pardon executed, and the key's approval was clear.

**Cause.** Only a new report barred a pardon, and the guardian's approval implied none that was new.

**Fix.** The approval that completes the old quorum bars each open pardon of its keys.

**Cost.** Hostile guardians can bar each such pardon, so the members must replace them first, or [revoke them in that rotation](m109-a-stolen-guardian-barred-his-own-revocation.md).

**Test.** `unfinished::a_quorum_for_a_revocation_bars_a_waiting_pardon_though_its_reports_had_stood`.
