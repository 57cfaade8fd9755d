//! The gate's time. Whoever controls the network may control the time of day too, so each use of the
//! time takes the reading that is safe for it.

use quorate_client_core::Moment;
use quorate_planted::planted;
use quorate_protocol::Millis;

pub(crate) struct Clock {
    read: Box<dyn Fn() -> Moment>,
    start: Moment,
    /// What [`Self::steady_ms`] gave at the start.
    steady_start_ms: Millis,
}

impl Clock {
    /// `floor_ms` is the latest steady time in the record.
    pub fn new(read: Box<dyn Fn() -> Moment>, floor_ms: Millis) -> Self {
        let start = read();
        Self { read, start, steady_start_ms: start.wall_ms.max(floor_ms) }
    }

    pub fn now(&self) -> Moment {
        (self.read)()
    }

    /// The time by which windows move. It follows the uptime, so a clock that jumps ahead frees no limit.
    pub fn steady_ms(&self) -> Millis {
        let now = self.now();
        if planted!("gate-windows-follow-the-time-of-day") {
            return now.wall_ms;
        }
        self.steady_start_ms + (now.uptime_ms - self.start.uptime_ms)
    }

    /// Whether a deadline has passed. A clock that is set back does not bring it back.
    pub fn is_past(&self, deadline_ms: Millis) -> bool {
        let now = self.now();
        now.wall_ms.max(self.start.wall_ms + (now.uptime_ms - self.start.uptime_ms)) >= deadline_ms
    }
}
