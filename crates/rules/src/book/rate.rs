//! A limit on how often something happens, measured in log time.

use crate::Millis;
use serde::{Deserialize, Serialize};

const MINUTE_MS: Millis = 60_000;

/// Counts events in the current minute of the clock.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Rate {
    minute: u64,
    count: u32,
}

impl Rate {
    pub fn count(&self, now: Millis) -> u32 {
        if now / MINUTE_MS > self.minute { 0 } else { self.count }
    }

    pub fn record(&mut self, now: Millis) {
        *self = Self { minute: now / MINUTE_MS, count: self.count(now).saturating_add(1) };
    }
}
