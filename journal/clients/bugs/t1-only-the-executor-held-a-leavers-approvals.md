# T1: Only the executor held the approvals of a key that left in a freeze

**Found by** a model that read [one rule for a thaw](../one-rule-for-a-thaw.md#what-still-differs), which admitted it.

**How it showed.** A committee froze, removed a key without revoking it, and thawed. The executor held that key's approval, but `decision wait` exited with 0.

**Cause.** The rule needs each epoch since the decision opened, and only the executor looked at those.

**Fix.** The rule moved to the client core. A pin notes such leavers as it verifies its chain, so the libraries read nothing more. Waits, feeds, `decision show`, `verify` and the libraries' offline verifiers all say `revoked`.

**Another option.** The service could demand that each leaver in a freeze be revoked or pardoned. No earlier client could then replace an honest key in a freeze, and stored chains would still need this rule.

**Cost.** An honest key that leaves in a freeze has its unpaid approvals held everywhere, and only the executor has a release. `decision wait` and `show` read the epochs since an approval opened.

**Left.** The service's own `clearance` goes by two epochs, and says `clear`. No payer holds for a key that left before the freeze, or in a committee that has revoked another key. Such a rotation is signed exactly as a routine one is.

**Test.** `every_payer_holds_the_approvals_of_a_key_that_left_in_a_freeze` in [`unmarked.rs`](../../../crates/quorate/tests/users/executor/unmarked.rs). It extends the case that was expected to fail.
