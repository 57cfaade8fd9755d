//! Rotations that change the hash of a committee's policy.
//!
//! Such *edits* are routine, so one must not do what a rotation otherwise does as a committee's considered
//! word. It makes no waiting revocation stale, and it does not lift the [hold on references](super::reconciling).

use super::{Serial, ShardState};
use quorate_planted::planted;

impl ShardState {
    /// Whether this proposal is an edit, and would make stale a waiting revocation of a key that it
    /// does not revoke itself. It then ends as `barred` when it would have executed.
    ///
    /// A revocation waits only once a quorum has approved it, so no single key can bar an edit.
    pub(super) fn must_yield(&self, serial: Serial) -> bool {
        let edit = &self.saved.proposals[&serial];
        let next = edit.next();
        if !next.edits_policy(&edit.parent) || planted!("edit-makes-a-revocation-stale") {
            return false;
        }
        let mut awaited = self.waiting_revocations(edit.slot).flat_map(|it| it.revoked_keys());
        awaited.any(|key| !next.revocations().covers(&key))
    }
}
