//! The entries that may be of another log.
//!
//! A release before 0.9.0 may have copied an entry of another log into this one, where it passes every
//! checksum. So an entry of those releases is applied only once it is confirmed, and each signature in it
//! is verified again before it is given out.

use crate::state::ShardState;
use quorate_consensus::{Entry, Payload};

impl ShardState {
    /// The releases that write batches of this format lend nothing that they have not vetted.
    pub const FIRST_VETTED_FORMAT: u8 = 7;

    /// How many of the next entries may be applied. Those of an earlier release must be `confirmed`.
    pub fn count_confirmed(&self, next: &[Entry], confirmed: impl Fn(&Entry) -> bool) -> usize {
        // An entry with no batch has no format, and is as old as the one before it.
        let mut is_old = self.level() < Self::FIRST_VETTED_FORMAT && self.time_ms() > 0;
        let may_be_applied = |entry: &&Entry| {
            if let Payload::Data(batch) = &entry.payload {
                is_old = may_be_foreign(batch);
            }
            !is_old || confirmed(entry)
        };
        next.iter().take_while(may_be_applied).count()
    }
}

/// Whether the data of a log entry is so old that it may be of another log.
pub(in crate::state) fn may_be_foreign(data: &[u8]) -> bool {
    data.first() < Some(&ShardState::FIRST_VETTED_FORMAT)
}
