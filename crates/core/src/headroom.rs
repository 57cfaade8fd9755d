//! The last few megabytes of the log's disk, which a follower does not fill.
//!
//! Space is freed by a log record, and that queues behind any batch that did not fit. So a disk that
//! entries have filled to the last byte could never free itself. A follower therefore refuses what
//! would leave less than the headroom, and falls behind instead.

/// The headroom is this part of the reserve, up to a limit. The rest is for votes and rotations.
const PARTS_OF_RESERVE: u64 = 8;
const MOST_BYTES: u64 = 8 << 20;

pub(crate) struct Headroom {
    /// What may still be taken before the next measurement.
    allowance: u64,
    /// The size of what was refused, until there is room for it.
    refused: Option<u64>,
}

impl Headroom {
    pub fn new() -> Self {
        Self { allowance: u64::MAX, refused: None }
    }

    /// `free_bytes` is what will be free once all that waits is written.
    pub fn measure(&mut self, free_bytes: u64, reserve_bytes: u64) {
        self.allowance =
            free_bytes.saturating_sub(MOST_BYTES.min(reserve_bytes / PARTS_OF_RESERVE));
        self.refused.take_if(|bytes| *bytes <= self.allowance);
    }

    /// Whether this much more may be written.
    pub fn admit(&mut self, bytes: u64) -> bool {
        match self.allowance.checked_sub(bytes).filter(|_| !self.is_reached()) {
            Some(left) => self.allowance = left,
            None => _ = self.refused.get_or_insert(bytes),
        }
        !self.is_reached()
    }

    pub fn is_reached(&self) -> bool {
        self.refused.is_some()
    }
}

/// The open segment cannot be deleted, so it is sealed before it outgrows the space that is left.
pub(crate) fn longest_segment(free_bytes: u64, reserve_bytes: u64) -> u64 {
    free_bytes.max(reserve_bytes / PARTS_OF_RESERVE)
}
