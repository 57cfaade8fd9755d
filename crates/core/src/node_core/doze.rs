//! A node whose shards all [doze](quorate_consensus::Raft::set_idle) keeps house only at their heartbeats.
//!
//! An idle node pays for waking, with cold caches, and not for what it then does. Whatever ends the doze
//! comes as an input, and the step that takes it brings the next tick forward.

use super::{Core, HOUSEKEEPING_MS};

/// It must stay well under a second, which is when a gap between steps or frames counts as a pause.
pub(super) const TICK_MS: u64 = quorate_consensus::DOZE_HEARTBEATS * HOUSEKEEPING_MS;

impl Core {
    /// Whether nothing here waits for a tick.
    pub fn is_dozing(&self) -> bool {
        !self.shards.is_empty()
            && self.shards.values().all(|shard| shard.raft().is_dozing())
            && self.router.len() + self.jobs_out == 0
            && self.fleet.is_idle()
            && !self.host.handing_over
            && self.host.witness_is_sure()
            && self.host.health().damaged == 0
    }

    /// The time between two rounds of housekeeping.
    pub fn tick_ms(&self) -> u64 {
        if self.is_dozing() { TICK_MS } else { HOUSEKEEPING_MS }
    }

    pub(super) fn next_tick(&self) -> u64 {
        (self.host.clock() + 1).next_multiple_of(self.tick_ms())
    }
}
