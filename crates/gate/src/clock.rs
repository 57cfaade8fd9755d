//! The gate's own time. Whoever controls the network may control the time of day too, so the time of day can
//! only make the gate wait. Limits run on a count of the time that the gate has run, which its record keeps.

use crate::Record;
use anyhow::Result;
use quorate_client_core::Moment;
use quorate_planted::planted;
use quorate_protocol::Millis;

/// A crash takes at most so much from the count, which then keeps each limit's charges for that much longer.
pub(crate) const SAVE_EVERY_MS: Millis = 5000;

pub(crate) struct Clock {
    read: Box<dyn Fn() -> Moment>,
    start: Moment,
    /// What [`Self::steady_ms`] gave at the start.
    steady_start_ms: Millis,
    saved_ms: Millis,
}

/// This machine's clocks. Its uptime is the kernel's raw count, which no time server can speed up.
pub fn machine_clocks() -> Moment {
    let raw = rustix::time::clock_gettime(rustix::time::ClockId::MonotonicRaw);
    Moment { uptime_ms: (raw.tv_sec * 1000 + raw.tv_nsec / 1_000_000) as Millis, ..Moment::now() }
}

impl Clock {
    /// It counts on from the record's count. How long the gate was down, only the time of day could say.
    ///
    /// Release 0.10.0 starts its count at the time of day. It would free a limit early if the charges lagged behind
    /// that. So the count is moved up to it, together with all that it has dated, and no charge grows older.
    pub fn new(read: Box<dyn Fn() -> Moment>, record: &Record) -> Result<Self> {
        let (start, before_ms) = (read(), record.steady_ms()?);
        let saved_ms = before_ms.max(start.wall_ms);
        if saved_ms > before_ms && !planted!("gate-counts-its-downtime") {
            record.move_count(saved_ms - before_ms)?;
        }
        Ok(Self { read, start, steady_start_ms: saved_ms, saved_ms })
    }

    pub fn now(&self) -> Moment {
        (self.read)()
    }

    /// The time by which windows move.
    pub fn steady_ms(&self) -> Millis {
        let now = self.now();
        if planted!("gate-windows-follow-the-time-of-day") {
            return now.wall_ms;
        }
        self.steady_start_ms + (now.uptime_ms - self.start.uptime_ms)
    }

    /// Keeps the count, if that is due. A charge keeps it too.
    pub fn save(&mut self, record: &Record) -> Result<()> {
        let steady_ms = self.steady_ms();
        if steady_ms >= self.saved_ms + SAVE_EVERY_MS {
            record.set_steady_ms(steady_ms)?;
            self.saved_ms = steady_ms;
        }
        Ok(())
    }

    /// Whether a deadline has passed by the time of day. That may be wrong either way, so nothing lasting follows.
    pub fn is_past(&self, deadline_ms: Millis) -> bool {
        self.now().wall_ms >= deadline_ms
    }
}
