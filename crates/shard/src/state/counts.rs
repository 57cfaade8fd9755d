//! How many items have ended in each way, for metrics. It is no part of the replicated state.

use quorate_protocol::reply::Outcome::{self, *};

const ENDINGS: [Outcome; 9] =
    [Approved, Rejected, Withdrawn, Expired, Executed, Stale, Interrupted, Vetoed, Barred];

/// A count for each outcome.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct OutcomeCounts([u64; ENDINGS.len() + 1]);

impl OutcomeCounts {
    pub(super) fn count(&mut self, outcome: Outcome) {
        self.0[outcome as usize] += 1;
    }

    /// Adds `other` to these, and empties it.
    pub fn absorb(&mut self, other: &mut Self) {
        self.0.iter_mut().zip(std::mem::take(other).0).for_each(|(sum, more)| *sum += more);
    }

    /// Every outcome that ends an item, with its count.
    pub fn iter(self) -> impl Iterator<Item = (Outcome, u64)> {
        ENDINGS.into_iter().map(move |outcome| (outcome, self.0[outcome as usize]))
    }
}
