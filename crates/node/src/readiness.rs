//! Whether the node may call itself ready. The core judges what it holds; this judges whether
//! that word is still worth anything.

use quorate_core::Metrics;
use std::time::{Duration, Instant, SystemTime};

/// The core reports ten times a second. After this long without, the node has stood still.
const STALE_AFTER: Duration = Duration::from_secs(2);
/// Frames that waited in the kernel make a woken node believe in leaders and peers that may be long
/// gone. This outlasts the timeouts by which it finds out.
const DOUBT_AFTER_WAKING: Duration = Duration::from_secs(3);

/// By both clocks, because the monotonic one may stop while a machine is suspended.
#[derive(Clone, Copy)]
pub struct Moment(Instant, SystemTime);

impl Moment {
    pub fn now() -> Self {
        Self(Instant::now(), SystemTime::now())
    }

    fn since(self, earlier: Self) -> Duration {
        self.0.duration_since(earlier.0).max(self.1.duration_since(earlier.1).unwrap_or_default())
    }
}

/// The core's last word on itself.
#[derive(Clone)]
pub struct Sample {
    pub metrics: Metrics,
    at: Moment,
    woke_at: Option<Instant>,
}

impl Sample {
    pub fn new(metrics: Metrics, at: Moment, last: Option<&Self>) -> Self {
        let woke_at = last.and_then(|last| match at.since(last.at) > STALE_AFTER {
            true => Some(at.0),
            false => last.woke_at,
        });
        Self { metrics, at, woke_at }
    }

    /// Why the node is not ready, in the words of [`Metrics::unready`] and one more.
    pub fn unready(&self, now: Moment) -> Option<&'static str> {
        let just_woke = self.woke_at.is_some_and(|at| now.0 < at + DOUBT_AFTER_WAKING);
        if just_woke || now.since(self.at) > STALE_AFTER {
            Some("paused")
        } else {
            self.metrics.unready
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn later(start: Moment, monotonic_s: u64, wall_s: u64) -> Moment {
        Moment(start.0 + Duration::from_secs(monotonic_s), start.1 + Duration::from_secs(wall_s))
    }

    #[test]
    fn a_node_that_stood_still_is_not_ready_until_it_has_run_for_a_while() {
        // A stopped process, and a suspended machine.
        for frozen_s in [60, 0] {
            let sample = |at, last| Sample::new(Metrics::default(), at, last);
            let start = Moment::now();
            let before = sample(start, None);
            assert_eq!(before.unready(later(start, 1, 1)), None);

            let woke = later(start, frozen_s, 60);
            assert_eq!(before.unready(woke), Some("paused"));
            let first = sample(woke, Some(&before));
            let second = sample(later(woke, 2, 2), Some(&first));
            assert_eq!(second.unready(later(woke, 2, 2)), Some("paused"));
            assert_eq!(second.unready(later(woke, 3, 3)), None);
        }
    }
}
