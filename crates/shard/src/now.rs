//! The clocks, as the host read them.

use quorate_protocol::Millis;

/// The host's two clocks.
#[derive(Debug, Clone, Copy, Default)]
pub struct Now {
    /// Timers use this.
    pub monotonic_ms: u64,
    /// This is one vote on what time it is.
    pub wall_ms: Millis,
    /// Past `monotonic_ms`. Only the host's batching, and its record of waits, are this fine.
    pub micros: u16,
}

impl Now {
    /// The monotonic clock in microseconds.
    pub fn monotonic_us(self) -> u64 {
        self.monotonic_ms * 1000 + u64::from(self.micros)
    }
}
