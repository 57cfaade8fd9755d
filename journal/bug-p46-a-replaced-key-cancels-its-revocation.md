# P46: A member who replaced her own key in a freeze cancelled her revocation of the thief

**Found by** a tester, a model that did not write the code, with no fault.

**How it showed.** Alice began `key revoke carol.pub` in a frozen committee, and then changed her own key as a precaution. That made the revocation stale. The thaw passed with no flag, and the thief was paid.

**Cause.** Two rules met. A key that leaves during a freeze is marked as revoked, and a thaw ignored the proposals of revoked keys, as a thief's parting shots.

**Fix.** It still heeds those of a key whose holder got a new one in the same rotation.

**What failed.** I first heeded only a key that had itself proposed its replacement. The test and the script both still failed, so the old key is not always that proposer.

**Test.** `a_member_who_replaces_her_own_key_in_the_freeze_does_not_cancel_her_revocation` failed before. The tester's script now passes.

**Cost.** After `key replace --revoke` of a stolen key, the thief's own unfinished revocations of others bar the thaw, until `--thaw-anyway`.
