//! Keeps a request that signs no generation's id from running twice.
//!
//! From level 7 on it is refused. The rest serves a fleet that has yet to raise its level.
//!
//! Start a copy of a fleet's disks at 0 s, and approve a payment that is in time until 60 s. Put the copy
//! back, and start it at 32.768 s. It draws the same number, so the payment would open again. But a
//! client that signs anew must first read that number, and so makes a request that is in time past 92 s.
//!
//! This goes by the clocks, and by the minute that the clients before 0.8.0 give a request. No rule can
//! do without those: see `journal/consensus/bugs/b20-generation-repeats.md`.

use super::ShardState;
use quorate_protocol::reply::Gap;
use quorate_protocol::{Millis, Refusal, Terms};

const LACKS_ID: &str = "its terms sign no generation_id, so it could run twice after a rollback. \
    Upgrade the client to 0.8.0 or later, or copy the generation_id from a read of the committee";
const OLD_CLIENTS_WINDOW_MS: Millis = 60_000;
/// Numbers recur every 32,768 ms, or a little sooner where used ones are skipped.
const SOONEST_REPEAT_MS: Millis = 30_000;

impl ShardState {
    /// Whether these terms may have been signed for a lost generation that had the present one's number.
    ///
    /// That changes only with the generation. So no overwritten tail holds such a request, and its refusal needs no gate.
    pub(super) fn may_be_replayed(&self, terms: &Terms) -> bool {
        let recovery = &self.saved.recovery;
        let signed_ms = terms.submit_by_ms.saturating_sub(OLD_CLIENTS_WINDOW_MS);
        let could_hide_it = |gap: &Gap| {
            signed_ms <= gap.until_ms && gap.until_ms - gap.from_ms >= SOONEST_REPEAT_MS
        };
        terms.generation_id.is_none()
            && (signed_ms + 1..terms.submit_by_ms).contains(&recovery.continuity.began_ms)
            && self.saved.has_v6_entry
            && recovery.gaps.iter().any(could_hide_it)
    }

    /// Only a leader asks, since older logs hold such requests.
    pub(super) fn check_replay(&self, terms: &Terms) -> Result<(), Refusal> {
        if !self.may_be_replayed(terms) {
            let is_taken = terms.generation_id.is_some() || !self.saved.has_v7_entry;
            return is_taken.then_some(()).ok_or_else(|| Refusal::invalid(LACKS_ID));
        }
        let reason = "the shard restarted under a minute ago, and cannot tell whether this ran before, \
            since it signs no generation_id. If it is new, sign it again in a minute, or upgrade to 0.8.0";
        Err(Refusal::OnHold { reason: reason.into() })
    }
}
