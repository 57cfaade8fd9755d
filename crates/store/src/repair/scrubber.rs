//! Which file the scrubber reads next, and when.

use crate::files::FileName;
use std::collections::VecDeque;
use xxhash_rust::xxh3::xxh3_64;

/// A job is charged at least this much, for its seeks.
const LEAST_CHARGE_BYTES: u64 = 64 << 10;
/// Unused time is made up for this long, since the caller's clock moves in steps.
const CATCH_UP_MS: u64 = 100;

/// How hard the scrubber works.
#[derive(Clone, Copy, Debug)]
pub struct Scrub {
    /// The most that the scrubber reads in a second.
    pub bytes_per_s: u64,
    /// Passes start at least this far apart.
    pub every_ms: u64,
}

impl Default for Scrub {
    fn default() -> Self {
        Self { bytes_per_s: 16 << 20, every_ms: 30_000 }
    }
}

#[derive(Default)]
pub struct Scrubber {
    /// The files of this pass that it has not finished.
    left: VecDeque<FileName>,
    next_pass_ms: u64,
    next_job_ms: u64,
    pub passes: u64,
    pub bytes: u64,
    /// The files that it has finished since the store was opened.
    files: u64,
    files_in_pass: u64,
}

impl Scrubber {
    pub fn is_between_passes(&self, now_ms: u64) -> bool {
        self.left.is_empty() && now_ms >= self.next_pass_ms
    }

    /// The pass starts at a place that depends on the files and the time, so that a node which
    /// restarts often still reaches them all.
    pub fn start_pass(&mut self, now_ms: u64, pace: Scrub, mut files: Vec<FileName>) {
        files.sort();
        files.dedup();
        self.files_in_pass = files.len() as u64;
        self.next_pass_ms = now_ms.saturating_add(pace.every_ms);
        self.passes += u64::from(files.is_empty());
        let salt = files.iter().fold(now_ms, |sum, name| sum.wrapping_add(name.number()));
        self.left = files.into();
        self.left.rotate_left(xxh3_64(&salt.to_le_bytes()) as usize % self.left.len().max(1));
    }

    /// The file to work on, if it is time.
    pub fn due(&self, now_ms: u64) -> Option<FileName> {
        self.left.front().copied().filter(|_| self.is_due(now_ms))
    }

    pub fn is_due(&self, now_ms: u64) -> bool {
        now_ms >= self.next_job_ms
    }

    pub fn charge(&mut self, now_ms: u64, pace: Scrub, bytes: u64) {
        let cost_ms = (bytes.max(LEAST_CHARGE_BYTES) * 1000).div_ceil(pace.bytes_per_s.max(1));
        self.next_job_ms = self.next_job_ms.max(now_ms.saturating_sub(CATCH_UP_MS)) + cost_ms;
    }

    /// The bytes of the present pass, as estimated from the sizes of the files so far.
    pub fn bytes_in_pass(&self) -> u64 {
        (self.bytes / (self.files + 1)).saturating_mul(self.files_in_pass)
    }

    pub fn finish_file(&mut self) {
        self.files += 1;
        self.left.pop_front();
        self.passes += u64::from(self.left.is_empty());
    }

    pub fn files_left(&self) -> u64 {
        self.left.len() as u64
    }
}
