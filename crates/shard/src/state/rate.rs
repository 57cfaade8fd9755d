//! A limit on how often something happens, measured in log time.

use quorate_protocol::Millis;

const MINUTE_MS: Millis = 60_000;

/// Counts events in the current minute of the clock.
#[derive(Default, Clone)]
pub(super) struct Rate {
    pub minute: u64,
    pub count: u32,
}

impl Rate {
    pub fn count(&self, now: Millis) -> u32 {
        if now / MINUTE_MS == self.minute { self.count } else { 0 }
    }

    pub fn record(&mut self, now: Millis) {
        self.add(now, 1);
    }

    pub fn add(&mut self, now: Millis, amount: u32) {
        *self = Self { minute: now / MINUTE_MS, count: self.count(now).saturating_add(amount) };
    }
}
