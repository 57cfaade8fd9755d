# M83: A signer spent a committee's places on decisions that had expired

**Found by** a model tester, beside [M76](m76-a-slow-start-gave-a-backlog-every-place.md).

**How it showed.** Beside another's backlog, one burst of brief decisions made all 240 later ones of that committee expire.

**Cause.** An invitation went to the policy however long it had waited. Its vote came too late and earned no place, so the queue only grew.

**Fix.** One whose deadline has passed by this clock is read first, and the policy is not asked if it has ended. That costs one read.

**Test.** `a_policy_is_not_given_what_has_expired_in_the_signers_queue` failed before.
