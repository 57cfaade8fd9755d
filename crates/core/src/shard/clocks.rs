//! What a shard makes of its replicas' clocks. No minority of them can move anything.

use super::Replicated;
use crate::host::Host;
use quorate_protocol::{Millis, NodeId};
use quorate_shard::state::{Clocks, MAX_TIME_AHEAD_MS};

/// A clock that has not been heard for this long says nothing about the present.
const RECENT_MS: u64 = 1000;
/// A longer step of the monotonic clock is a pause or a jump, and is not counted.
const MAX_STEP_MS: u64 = 1000;

fn clock_of(host: &Host, node: NodeId) -> Option<Millis> {
    if node == host.id() { Some(host.now.wall_ms) } else { host.peers.clock_of(host.now, node) }
}

fn recent_clock_of(host: &Host, node: NodeId) -> Option<Millis> {
    let is_running = node == host.id() || host.peers.heard_within(host.clock(), node, RECENT_MS);
    clock_of(host, node).filter(|_| is_running)
}

impl Replicated {
    /// What the next entry would be stamped with.
    pub(super) fn clocks(&self, host: &Host) -> Clocks {
        let Some(membership) = self.raft.membership() else { return Clocks::default() };
        let reached_ms = membership.reached_by_quorum(|node| clock_of(host, node).unwrap_or(0));
        let voters = membership.voters.union(&membership.outgoing);
        let mut running = Vec::from_iter(voters.filter_map(|node| recent_clock_of(host, *node)));
        running.sort_unstable();
        Clocks { reached_ms, likely_ms: running.get(running.len() / 2).copied().unwrap_or(0) }
    }

    /// Whether a quorum's clocks are far behind the log's time, which must then have been wrong.
    pub(super) fn is_time_ahead(&self, host: &Host) -> bool {
        let is_behind = |node| {
            recent_clock_of(host, node)
                .is_some_and(|clock| clock + MAX_TIME_AHEAD_MS <= self.book.time_ms())
        };
        self.raft.membership().is_some_and(|voters| voters.is_quorum(is_behind))
    }
}

/// How long this replica has run since its shard last grew older.
pub(super) struct Lifetime {
    lived_ms: u64,
    counted_at: u64,
    /// The shard's age while this was counted.
    age_ms: Millis,
}

impl Lifetime {
    pub fn new(now: u64) -> Self {
        Self { lived_ms: 0, counted_at: now, age_ms: 0 }
    }

    pub fn advance(&mut self, now: u64, age_ms: Millis) {
        let step = Some(now - self.counted_at).filter(|step| *step <= MAX_STEP_MS);
        let lived_ms = if age_ms == self.age_ms { self.lived_ms + step.unwrap_or(0) } else { 0 };
        *self = Self { lived_ms, counted_at: now, age_ms };
    }

    pub fn lived_since(&self, age_ms: Millis) -> u64 {
        if age_ms == self.age_ms { self.lived_ms } else { 0 }
    }
}
