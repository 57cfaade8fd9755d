//! The clock by which a run is timed.

use crate::{MILLISECOND, Micros};
use anyhow::Result;
use std::thread::{self};
use std::time::{Duration, Instant, SystemTime};

const POLL: Micros = 10 * MILLISECOND;
/// A steady clock, and the wall time at which it read zero.
#[derive(Clone, Copy)]
pub struct Clock {
    pub origin: Instant,
    pub origin_unix_us: u64,
}

impl Clock {
    pub fn new() -> Result<Self> {
        let (origin, wall) = (Instant::now(), SystemTime::UNIX_EPOCH.elapsed()?);
        Ok(Self { origin, origin_unix_us: wall.as_micros() as u64 })
    }

    pub fn now(&self) -> Micros {
        self.origin.elapsed().as_micros() as Micros
    }

    /// Returns at `time`, or sooner so that the caller can look around.
    pub fn nap(&self, time: Micros) {
        thread::sleep(Duration::from_micros(time.saturating_sub(self.now()).min(POLL)));
    }
}
