# M109: A stolen guardian barred the rotation that revoked him

**Found by** a model tester, on real processes. It came with the fix of [M98](m98-a-waiting-pardon-ended-a-later-hold.md), and was never released.

**How it showed.** A thief with the guardians' quorum approved the revocation of an honest key. The members vetoed it, and approved one rotation that revoked the guardian and pardoned that key. While it waited, the thief approved his revocation again, which barred theirs, three times in a row.

**Cause.** A new report spares a thaw that revokes its reporter. M98's bar had no such exception.

**Fix.** It spares a rotation that revokes any of those who approved. We did not count whether the rest are still a quorum. Whoever can pass that rotation can pardon the key afterwards anyway, which is what M32 leaves.

**Cost.** Such a pardon ends a hold that its signers may not have seen begin. A thief could bring that about, so the rest are [now counted](m118-a-stolen-guardian-spared-a-pardon.md).

**Test.** `unfinished::but_not_a_pardon_that_revokes_its_accuser` saw the rotation barred without the fix.
