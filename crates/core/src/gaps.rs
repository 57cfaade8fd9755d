//! Notices that frames were lost between two nodes, which happens when a link's queue is full.
//!
//! Consensus and prompt requests soon find that out for themselves. A read that waits for a change
//! would not, until its whole wait was over.

use serde::{Deserialize, Serialize};

/// What a frame tells of the traffic between its two ends. Both counts wrap.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Tally {
    sent: u16,
    /// The gaps that the sender has seen in the receiver's frames.
    gaps: u8,
}

/// The counts of the traffic with one peer.
#[derive(Default)]
pub(crate) struct Gaps {
    own: Tally,
    heard: Tally,
}

impl Gaps {
    pub fn count_sent(&mut self) -> Tally {
        self.own.sent = self.own.sent.wrapping_add(1);
        self.own
    }

    /// Whether this frame shows a loss, in either direction.
    pub fn hear(&mut self, tally: Tally) -> bool {
        let last = std::mem::replace(&mut self.heard, tally);
        let is_gap = tally.sent != last.sent.wrapping_add(1);
        self.own.gaps = self.own.gaps.wrapping_add(is_gap.into());
        is_gap || tally.gaps != last.gaps
    }
}
