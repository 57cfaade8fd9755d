//! When a credential's streams are woken for their mail.
//!
//! A write costs far more than a notice does, so notices wait for others to share it. They wait longer
//! the more streams were last woken. See `journal/speed/fewer-writes.md`.

use std::time::Duration;
use tokio::time::Instant;

/// The first notice waits so long for each stream, within these bounds.
const LINGER_PER_STREAM: Duration = Duration::from_micros(150);
const LINGER: (Duration, Duration) = (Duration::from_millis(2), Duration::from_millis(3));
/// While mail keeps coming, wake-ups are so far apart for each stream, up to the most.
const SPACING_PER_STREAM: Duration = Duration::from_micros(300);
const MOST_SPACING: Duration = Duration::from_millis(8);

/// The last wake-up.
pub(super) struct Woken {
    pub at: Instant,
    pub streams: u32,
}

impl Woken {
    /// The time of the next, for mail that has come `now`.
    pub fn next(&self, now: Instant) -> Instant {
        let linger = (LINGER_PER_STREAM * self.streams).clamp(LINGER.0, LINGER.1);
        let spacing = MOST_SPACING.min(SPACING_PER_STREAM * self.streams);
        (now + linger).max(self.at + spacing)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mail_waits_longest_just_after_many_streams_were_woken() {
        let wait_ms = |streams, since_ms| {
            let at = Instant::now();
            let now = at + Duration::from_millis(since_ms);
            (Woken { at, streams }.next(now) - now).as_millis()
        };
        assert_eq!([0, 1, 6, 20, 40, 10_000].map(|it| wait_ms(it, 0)), [2, 2, 2, 6, 12, 12]);
        assert_eq!([0, 1, 6, 20, 40, 10_000].map(|it| wait_ms(it, 7)), [2, 2, 2, 3, 5, 5]);
    }
}
