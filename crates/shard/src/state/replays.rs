//! Refuses a request that signs no generation's id, since it could run twice.
//!
//! Start a copy of a fleet's disks at 0 s, and approve a payment that is in time until 60 s. Put the copy
//! back, and start it at 32.768 s. It draws the same generation's number, so the payment would open again.
//! Only the generation's id differs. See `journal/consensus/bugs/b20-generation-repeats.md`.

use super::ShardState;
use quorate_protocol::{Refusal, Terms};

const LACKS_ID: &str = "its terms sign no generation_id, so it could run twice after a rollback. \
    Upgrade the client to 0.8.0 or later, or copy the generation_id from a read of the committee";

impl ShardState {
    /// Only a leader asks, since older logs hold such requests. The rule is in force before any leader serves.
    pub(super) fn check_replay(&self, terms: &Terms) -> Result<(), Refusal> {
        let is_taken = terms.generation_id.is_some() || !self.rules().requires_generation_ids();
        is_taken.then_some(()).ok_or_else(|| Refusal::invalid(LACKS_ID))
    }
}
