# Y132: A late approver backed a wait

**Found by** a model, testing the cure of [Z8](z8-a-tiers-wait-was-skipped.md) on real processes.

**How it showed.** Ann and Carol approved, and a wait of 10 s began. Bob approved in its last 2 s, and the gate voted. Carol's key was revoked, and the transfer was paid, although its sound approvals had met the rule for only 2 s.

**Cause.** The promise took its approvers from the certificate at the vote. The seeded thief missed it, because its third person approved only after the revocation.

**Fix.** A wait keeps the approvers with whom it began, and the promise takes those.

**Tests.** `only_those_on_whom_a_wait_began_back_it` in [`story.rs`](../../../crates/gate/tests/thief/story.rs) fails under the planted bug `gate-takes-a-late-approver`. It also checks that revoking the late approver changes nothing. The seeded thief now draws an approval during a wait.

**Cost.** A transfer ends with `never` if one of its first approvers is revoked between the gate's vote and its payment, even if someone else approved a second into the wait. A time for each approver would not spare it, since that person has still not served the whole wait.
