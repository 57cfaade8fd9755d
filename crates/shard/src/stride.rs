//! When a follower applies what is committed.
//!
//! Nobody waits for a follower's state, and between two entries the processor's caches forget the
//! shard. So a busy follower lets entries gather, and applies a *stride* of them at once. Each replica's
//! strides end at other indexes, which also keeps them from pausing for a checkpoint together.

use quorate_consensus::Index;
use quorate_protocol::NodeId;
use std::ops::Range;

/// The most entries that a follower lets wait.
pub(crate) const STRIDE_ENTRIES: Index = 64;
/// A follower applies at least this often, so a quiet one applies each entry as it comes.
const STRIDE_MS: u64 = 200;

/// What a node applies of its strides in one step. That takes up to a third of a millisecond, for which
/// every frame and sync that comes meanwhile waits. A commit has about six such waits.
pub(crate) const SIP_BYTES: usize = 32 << 10;
/// A follower that is further behind than this applies at full speed.
pub(crate) const SIPPING_ENTRIES: Index = STRIDE_ENTRIES * 3 / 2;

pub(crate) struct Stride {
    offset: Index,
    ends_at: u64,
    is_waiting: bool,
}

impl Stride {
    pub fn new(node: NodeId) -> Self {
        // Nearly the golden section, which spreads any run of numbers evenly.
        Self { offset: Index::from(node) * 39, ends_at: 0, is_waiting: false }
    }

    /// Notes that everything committed has just been applied.
    pub fn begin(&mut self, now: u64) {
        self.ends_at = now + STRIDE_MS;
    }

    /// Whether a follower that lags from one index to the other should go on waiting.
    pub fn waits(&mut self, now: u64, lag: Option<Range<Index>>) -> bool {
        self.is_waiting = lag.is_some_and(|lag| self.would_wait(now, lag));
        self.is_waiting
    }

    pub fn would_wait(&self, now: u64, lag: Range<Index>) -> bool {
        let stride_of = |index: Index| (index + self.offset) / STRIDE_ENTRIES;
        stride_of(lag.start) == stride_of(lag.end) && now < self.ends_at
    }

    pub fn waits_until(&self) -> Option<u64> {
        self.is_waiting.then_some(self.ends_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_wait_until_the_stride_is_full_or_old_and_the_first_never_waits() {
        let mut stride = Stride::new(0);
        assert!(!stride.waits(0, Some(0..1)));
        stride.begin(0);
        assert!(stride.waits(10, Some(1..63)) && stride.waits_until() == Some(STRIDE_MS));
        assert!(!stride.waits(10, Some(1..64)) && stride.waits_until().is_none());
        assert!(!stride.waits(STRIDE_MS, Some(1..2)) && !stride.waits(10, None));
    }
}
