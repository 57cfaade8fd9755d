//! What to say of an id that the shard has no record of.
//!
//! Copy a stopped fleet, start it, and approve a payment. Put the copy back, and one time in 32,767 the
//! shard draws the same generation's number. The payment's id ends with that number, so it looks like the
//! id of a request that has not come yet. Only the generation's wide id tells the two apart.

use super::{Gated, ShardState};
use quorate_protocol::{Failure, Id, Millis, Refusal, Request, Unknown};

const MAY_BE_EITHER: &str = "this id is not on record; it may be mistyped, on its way, or lost";

impl ShardState {
    /// Whether a vote or a read with this id alone stays unsettled only because the log's time is behind.
    pub(super) fn tick_would_settle(&self, id: &Id, now_ms: Millis) -> bool {
        !self.trusts_first_start()
            && self.could_be_accepted(id)
            && id.submit_by_ms() <= now_ms
            && !self.spent.contains(id)
            && !self.proposal_serials.contains_key(id)
    }

    /// The answer to a read or a vote, should neither memory nor the archive have its item.
    pub(super) fn denial(&self, request: &Request, id: &Id) -> Gated<Failure> {
        // An open that was turned away is on record.
        let is_sure = self.trusts_first_start() || self.saved.duplicates.contains_key(id);
        let answer = match request.generation_id() {
            Some(named) if named != self.generation_id() => Refusal::Interrupted.into(),
            Some(_) => Refusal::NoSuchItem.into(),
            None if is_sure => Refusal::NoSuchItem.into(),
            // This says that it will never run, so it waits as `too_late` does.
            None if id.submit_by_ms() <= self.saved.time_ms => {
                let is_present = self.recall().is_present(id);
                let reveals = if is_present { self.saved.ledger.mark_of_term() } else { 0 };
                return Gated { answer: Refusal::Interrupted.into(), reveals };
            }
            None => Unknown::Unsettled { reason: MAY_BE_EITHER.into() }.into(),
        };
        Gated::open(answer)
    }
}
