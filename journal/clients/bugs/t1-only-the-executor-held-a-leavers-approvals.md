# T1: Only the executor held the approvals of a key that left in a freeze

**Found by** a model that read [one rule for a thaw](../one-rule-for-a-thaw.md#what-still-differs), which admitted it.

**How it showed.** A committee froze, removed a key without revoking it, and thawed. The executor held that key's approval, but `decision wait` exited with 0.

**Cause.** The rule needs each epoch since the decision opened, and only the executor looked at those.

**Fix.** The rule moved to the client core. A pin notes such leavers as it verifies its chain, so the libraries read nothing more. Waits, feeds, `decision show`, `verify` and the libraries' offline verifiers all say `revoked`.

**Another option.** The service could demand that each leaver in a freeze be revoked or pardoned. No earlier client could then replace an honest key in a freeze, and stored chains would still need this rule.

**Cost.** An honest key that leaves in a freeze has its unpaid approvals held everywhere, and only the executor has a release. `decision wait` and `show` read the epochs since an approval opened.

**Left.** The service's own `clearance` goes by two epochs, and says `clear`. No payer holds for a key that left before the freeze, or in a committee that has revoked another key. Such a rotation is signed exactly as a routine one is.

**Test.** `every_payer_holds_the_approvals_of_a_key_that_left_in_a_freeze` in [`unmarked.rs`](../../../crates/quorate/tests/users/executor/unmarked.rs). It extends the case that was expected to fail.

## A reported key that was removed

One report is often too few to freeze. If the members then removed that key without revoking it, the service and every payer called its approvals clear.

From level 7 such a rotation leaves the key's revocation [unfinished](m32-a-thief-was-paid-while-his-revocation-waited.md). So the service holds the committee's approvals until it revokes or pardons that key, whatever it has revoked before, and for a client of one's own too.

| Option | Why not |
|---|---|
| Refuse that rotation | A removal must always get through |
| Hold for any report of a key without a seat | One stolen key could stop all payments by itself |

**Cost.** A thief can report every member, and the next routine removal then stops payments until a pardon.

**Left.** If nobody has reported a key as it leaves, the service has only the members' signed word that it is routine. It says `clear`, and the payers' rule above is all that holds. We did not move that rule into the service: each routine removal in a freeze would have to imply a report, and bar the thaw.

**Test.** `every_answer_holds_once_a_reported_key_is_removed_and_until_it_is_revoked_or_pardoned`, in the simulator's `clearance.rs`. It also showed that a certificate lacked the mark of an unfinished revocation, though the feed kept its proof back.

## A key that nobody has reported

`unmarked::so_it_does_in_a_committee_that_has_revoked_another_key` is expected to fail. We judged two cures by reading, and built neither.

| Cure | Fault |
|---|---|
| Hold for every key that leaves in a freeze | A committee that revokes one key often replaces honest ones in the same freeze. Their approvals would be held for good in every library, also in chains that 0.8.0 stored |
| Hold for a key that left before a freeze | Each freeze would hold the unpaid approvals of all who have ever retired |

**Since.** Payers [always hold for such a key](../../rules/leavers.md), and level 8 refuses the rotation.
