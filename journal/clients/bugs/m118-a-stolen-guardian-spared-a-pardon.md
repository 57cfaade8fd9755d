# M118: One stolen guardian's approval spared a waiting pardon

**Found by** a model tester, on real processes. It came with the fix of [M109](m109-a-stolen-guardian-barred-his-own-revocation.md), and was never released.

**How it showed.** The members' rotation, which revoked a stolen guardian and pardoned a key, was waiting. The two honest guardians then approved that key's revocation, and the thief added his approval. The pardon executed, and he was paid.

**Cause.** A pardon was spared if it revoked any approver. That was also judged only once, at the approval that completed the quorum.

**Fix.** A pardon is barred by the approval with which those whom it does not revoke become a quorum. To bar it at every later approval would also end a pardon that was signed with that quorum in sight.

**Cost.** Each further approval of a waiting revocation looks at the open pardons.

**Left.** If the quorum needs the revoked approver, the pardon still ends the hold, as M109 requires.

**Tests.** `unfinished::unless_the_others_who_approved_are_a_quorum`, by votes and in an enactment, and the next.
