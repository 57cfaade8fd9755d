//! What a client does for a node that is short of CPU.
//!
//! A crowded node first gets fewer, larger batches. If that is not enough, a follower takes
//! the client's writes, checks their signatures and passes them on.

use std::time::Duration;

/// The percentage of its time that a node says it waits for a core.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Crowding(pub u32);

impl Crowding {
    /// The least time between two batches.
    pub fn gap(self) -> Duration {
        Duration::from_millis(quorate_protocol::batch_gap_ms(self.0))
    }

    /// What a client lets a leader bear. Clients differ, so that only as many leave as must.
    pub fn tolerance() -> Self {
        Self(rand::random_range(25..45))
    }

    pub fn is_starved(self) -> bool {
        self.0 >= quorate_protocol::STARVED_PERCENT.into()
    }

    pub fn can_help(self, leader: Self) -> bool {
        self.0.saturating_mul(3) < leader.0.saturating_mul(2)
    }
}
