//! What a clock would show, had it never leapt ahead of the monotonic one.

use quorate_protocol::Millis;

/// A sound clock may gain on another by one part in this many.
const DRIFT: u64 = 10_000;

pub(super) struct SteadyClock {
    reading_ms: Millis,
    /// By the monotonic clock.
    read_at: u64,
}

impl SteadyClock {
    pub fn new(reading_ms: Millis, read_at: u64) -> Self {
        Self { reading_ms, read_at }
    }

    pub fn note(&mut self, reading_ms: Millis, now: u64) {
        if self.without_leaps(reading_ms, now) == reading_ms {
            *self = Self::new(reading_ms, now);
        }
    }

    pub fn without_leaps(&self, reading_ms: Millis, now: u64) -> Millis {
        let passed_ms = now.saturating_sub(self.read_at);
        reading_ms.min(self.reading_ms.saturating_add(passed_ms + passed_ms / DRIFT))
    }
}
