//! How often the witness takes its messages.
//!
//! The relay merges the waves that it finds waiting, so in a busy fleet it must not see each as it
//! comes. A lone rotation should not wait for that, so turns that were not used are saved up, as in
//! a token bucket. To the witness, a message that waits here is one that the network delayed.

use quorate_protocol::NodeId;
use quorate_witness::Message;

/// Enough for the three waves of a rotation at their origin. It hears twice from each branch, and has 26 among 3,000 nodes.
const SAVED_TURNS: u64 = 160;

pub(crate) struct RelayPace {
    interval_ms: u64,
    /// When the turns so far will have been paid for.
    paid_at: u64,
    waiting: Vec<(NodeId, Message)>,
}

impl RelayPace {
    pub fn new(interval_ms: u64) -> Self {
        Self { interval_ms, paid_at: 0, waiting: Vec::new() }
    }

    pub fn push(&mut self, from: NodeId, message: Message) {
        self.waiting.push((from, message));
    }

    pub fn next_deadline(&self) -> u64 {
        match self.waiting[..] {
            [] => u64::MAX,
            _ => self.paid_at.saturating_sub(SAVED_TURNS * self.interval_ms),
        }
    }

    /// The messages that have waited, if it is their turn.
    pub fn take(&mut self, now: u64) -> Vec<(NodeId, Message)> {
        if now < self.next_deadline() {
            return Vec::new();
        }
        self.paid_at = self.paid_at.max(now) + self.interval_ms;
        std::mem::take(&mut self.waiting)
    }
}
