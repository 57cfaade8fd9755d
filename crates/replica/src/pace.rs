//! How often a replica steps.
//!
//! A sync or a packet costs about the same whatever it carries, so under load the cheapest node is
//! the one that steps least often. A lone request should not wait for that, so steps that were not
//! used are saved up, as in a token bucket.

/// Enough for a request's whole way through a quiet node.
const SAVED_STEPS: u64 = 16;

pub(crate) struct Pace {
    interval_ms: u64,
    /// When the steps so far will have been paid for.
    paid_at: u64,
}

impl Pace {
    pub fn new(interval_ms: u64) -> Self {
        Self { interval_ms, paid_at: 0 }
    }

    /// The earliest time of the next step.
    pub fn rests_until(&self) -> u64 {
        self.paid_at.saturating_sub(SAVED_STEPS * self.interval_ms)
    }

    pub fn record_step(&mut self, now: u64) {
        self.paid_at = self.paid_at.max(now) + self.interval_ms;
    }
}
