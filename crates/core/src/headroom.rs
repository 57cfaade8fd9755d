//! The last few megabytes of the log's disk, which a follower does not fill.
//!
//! Space is freed by a log record, and that queues behind any batch that did not fit. So a disk that
//! entries have filled to the last byte could never free itself. A follower therefore refuses what
//! would leave less than the headroom, and falls behind instead.

use quorate_store::Store;

/// The headroom is this part of the reserve, up to a limit. The rest is for votes and rotations.
const PARTS_OF_RESERVE: u64 = 8;
const MOST_BYTES: u64 = 8 << 20;
/// Another program may take the room at any time, so no more than this is taken on an old measurement.
const UNMEASURED_BYTES: u64 = 64 << 10;
/// Below the reserve, a segment is sealed at this size, or once any of it has expired.
const SHORTEST_SEGMENT_BYTES: u64 = 1 << 20;

pub(crate) struct Headroom {
    /// What may still be taken before the next measurement.
    allowance: u64,
    /// What is kept free, and what has been taken since the disk was last asked.
    kept: u64,
    unmeasured: u64,
    /// The size of what was refused, until there is room for it.
    refused: Option<u64>,
}

impl Headroom {
    pub fn new() -> Self {
        Self { allowance: u64::MAX, kept: 0, unmeasured: 0, refused: None }
    }

    /// `free_bytes` is what will be free once all that waits is written.
    pub fn measure(&mut self, free_bytes: u64, reserve_bytes: u64) {
        self.kept = headroom_bytes(reserve_bytes);
        (self.allowance, self.unmeasured) = (free_bytes.saturating_sub(self.kept), 0);
        self.refused.take_if(|bytes| *bytes <= self.allowance);
    }

    /// Whether this much more may be written.
    pub fn admit(&mut self, bytes: u64, store: &Store) -> bool {
        self.unmeasured += bytes;
        // A disk that cannot say stops the node at the next measurement.
        if self.unmeasured > UNMEASURED_BYTES
            && let Ok(free) = store.free_bytes()
        {
            let spare = free.saturating_sub(store.unwritten_bytes() as u64 + self.kept);
            (self.allowance, self.unmeasured) = (self.allowance.min(spare), 0);
        }
        match self.allowance.checked_sub(bytes).filter(|_| !self.is_reached()) {
            Some(left) => self.allowance = left,
            None => _ = self.refused.get_or_insert(bytes),
        }
        !self.is_reached()
    }

    /// Whether little more is free than a node holds for a full disk: twice the headroom, and its next checkpoints.
    /// Votes must leave that to the entries and checkpoints by which history ages and is trimmed.
    pub fn is_near(&self, checkpoint_bytes: u64) -> bool {
        self.allowance < 5 * self.kept / 2 + checkpoint_bytes
    }

    /// What checkpoints may take. The rest is for those entries too, and only one that frees the log cuts into it.
    pub fn for_checkpoints(&self, frees_log: bool) -> u64 {
        let rest = if frees_log { self.kept.min(self.allowance / 2) } else { self.kept } / 4;
        self.allowance.saturating_sub(rest)
    }

    pub fn is_reached(&self) -> bool {
        self.refused.is_some()
    }
}

/// What a follower leaves free of a disk with this reserve.
pub fn headroom_bytes(reserve_bytes: u64) -> u64 {
    MOST_BYTES.min(reserve_bytes / PARTS_OF_RESERVE)
}

/// The open segment cannot be deleted, so it is sealed before it takes the disk down to its reserve.
pub(crate) fn longest_segment(free_bytes: u64, reserve_bytes: u64) -> u64 {
    let least = SHORTEST_SEGMENT_BYTES.min(reserve_bytes / PARTS_OF_RESERVE);
    free_bytes.saturating_sub(reserve_bytes).max(least)
}
