# P8: A Python signer approved in a freeze when a decision came again

**Found by** a model tester of this release, which did not write the code.

**How it showed.** A loop that kept its votes in a list was refused as `held_back` once. The second time its approval was sent, in a freeze and for a revoked opener. The clearance still held the payment.

**Cause.** Guards were kept in a weak map by the vote's value. Ed25519 signs alike each time, so the second vote took the first one's entry, which went when that was freed.

**Fix.** Every equal vote keeps their guard alive.

**Test.** `test_an_approval_that_is_signed_again_is_held_back_like_the_first` failed without the fix.

**Cost.** None.
