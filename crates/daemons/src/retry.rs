//! When a daemon tries again.

use std::time::Duration;

pub const FIRST_PAUSE: Duration = Duration::from_millis(500);

pub const LONGEST_PAUSE: Duration = Duration::from_secs(60);

/// Between the tries of something that keeps failing.
pub fn pauses() -> impl Iterator<Item = Duration> {
    std::iter::successors(Some(FIRST_PAUSE), |pause| Some(LONGEST_PAUSE.min(*pause * 2)))
}
