//! How long a call may take while at most one node is unwell.

use crate::World;
use crate::faults::Ailment;

/// A node rests this long between two tries at a shard whose leader it does not know.
const HANDOVER_MS: u64 = 50;
/// A node outside a shard finds out only by waiting that a replica is silent: for a tick, and then to probe.
const DETOUR_MS: u64 = 200;

#[derive(Debug, Clone, Copy)]
pub(crate) struct Allowance {
    /// For a request that meets no trouble.
    usual_ms: u64,
    /// Until then, requests may be held up by the last change.
    troubled_until: u64,
}

impl Allowance {
    /// After a node has failed, or come back.
    pub fn after_a_change(world: &World, failover_ms: u64) -> Self {
        let (scenario, now) = (&world.scenario, world.now());
        let has_outsiders = world.ids().end > scenario.replicas;
        // A write is forwarded, may wait behind one entry, and is replicated. It may also meet a
        // handover, and be pointed to the new leader. Each hop may wait for a step.
        let hop_ms = scenario.longest_hop_ms() + scenario.tuning.pace_ms + 1;
        let usual_ms = 14 * hop_ms + 5 * scenario.sync_ms + HANDOVER_MS;
        let detour_ms = if has_outsiders { DETOUR_MS + 5 * hop_ms } else { 0 };
        Self { usual_ms: usual_ms + detour_ms, troubled_until: now + failover_ms + 3 * usual_ms }
    }

    /// A disk that is not written is not known to be slow. From its first slow sync, it has as long as a
    /// paused node has from its pause.
    pub fn with_first_slow_sync(self, at: Option<u64>) -> Self {
        let noticed_by = at.map_or(0, |at| at + Ailment::Pause.failover_ms() + 3 * self.usual_ms);
        Self { troubled_until: self.troubled_until.max(noticed_by), ..self }
    }

    /// When a call that was first sent at `began_at` must have its answer.
    pub fn due(&self, began_at: u64) -> u64 {
        began_at.max(self.troubled_until) + self.usual_ms
    }
}
