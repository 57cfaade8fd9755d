//! Whether a write that is out on a troubled node would fare better elsewhere.
//!
//! Most often it would not: the leader has stalled, or the shard has none, and any other node would only
//! forward a copy to the same queue. A busy shard then has several times its load to work off, which stalls
//! it again. So one write goes ahead as a *scout*, and the rest follow once the shard has answered a later
//! request than theirs.

use super::TICK;

/// Ticks between two scouts.
const SCOUT_TICKS: u64 = (200 / TICK.as_millis()) as u64;
/// Answers come out of order, so only a request that was sent so many ticks later has overtaken another.
const OVERTAKING_TICKS: u64 = (100 / TICK.as_millis()) as u64;

#[derive(Default)]
pub(super) struct Scouts {
    /// The tick at which the latest request was sent that has been answered.
    answered: u64,
    next_at: u64,
}

impl Scouts {
    pub fn note_answered(&mut self, sent_at: u64) {
        self.answered = self.answered.max(sent_at);
    }

    pub fn have_overtaken(&self, sent_at: u64) -> bool {
        sent_at + OVERTAKING_TICKS <= self.answered
    }

    /// Whether a scout may leave at this tick. It then has.
    pub fn take_turn(&mut self, tick: u64) -> bool {
        let is_due = tick >= self.next_at;
        if is_due {
            self.next_at = tick + SCOUT_TICKS;
        }
        is_due
    }
}
