//! A node whose shards all [doze](quorate_consensus::Raft::set_idle) keeps house only at their heartbeats.
//! So does one that has no shard.
//!
//! An idle node pays for waking, with cold caches, and not for what it then does. Whatever ends the doze
//! comes as an input, and the step that takes it brings the next tick forward.

use super::{Core, HOUSEKEEPING_MS};
use quorate_protocol::{NodeId, ShardId};

/// The time between a dozing node's ticks. It must stay well under a second, which is when a gap between steps or
/// frames counts as a pause.
pub(super) const TICK_MS: u64 = quorate_consensus::DOZE_HEARTBEATS * HOUSEKEEPING_MS;

/// A frame that is held up for this long leaves a gap in which a follower that is awake may stand.
const LATE_MS: u64 = 5 * HOUSEKEEPING_MS;

/// The election that such a frame sets off is over within this time.
const STANDING_MS: u64 = HOUSEKEEPING_MS / 2;

/// A leader whose frame has just come late, and the shards that were dozing under it.
pub(super) struct LateLeader {
    node: NodeId,
    shards: Vec<ShardId>,
    until: u64,
}

impl Core {
    /// Whether nothing here waits for a tick. A write of the witness does not, and a large fleet has several a second.
    pub fn is_dozing(&self) -> bool {
        self.shards.values().all(|shard| shard.raft().is_dozing())
            && self.router.len() == 0
            && self.jobs_out == self.witness_jobs_out
            && self.fleet.is_idle()
            && !self.host.condition.handing_over
            && self.host.witness_is_sure()
            && self.host.health().damaged == 0
    }

    /// The time between two rounds of housekeeping.
    pub fn tick_ms(&self) -> u64 {
        if self.is_dozing() { TICK_MS } else { HOUSEKEEPING_MS }
    }

    /// The shards whose doze has hidden such a gap before the frame that has just come from their leader.
    ///
    /// Say that a leader's link slows by 700 ms just after a heartbeat, and a request wakes it. Its
    /// followers hear it within their longer timeout, and would keep it until it found itself slow.
    ///
    /// A starved follower reads every frame late, and would be [patient](crate::patience) if it were awake.
    ///
    /// A frame that follows within moments counts as late too, or it would call their election off.
    pub(super) fn dozing_under_a_late_leader(&mut self, node: NodeId) -> Vec<ShardId> {
        let now = self.host.clock();
        self.late_leader.take_if(|it| it.until < now);
        let stretch = self.host.condition.patience.stretch(now);
        if self.host.peers.lateness_ms(node) >= LATE_MS * u64::from(stretch) {
            let dozing = self.shards.iter().filter(|(_, it)| it.raft().is_dozing());
            let led = dozing.filter(|(_, it)| it.raft().leader() == Some(node));
            let shards = Vec::from_iter(led.map(|(id, _)| *id));
            if !shards.is_empty() {
                self.late_leader = Some(LateLeader { node, shards, until: now + STANDING_MS });
            }
        }
        let late = self.late_leader.as_ref().filter(|it| it.node == node);
        late.map(|it| it.shards.clone()).unwrap_or_default()
    }

    pub(super) fn next_tick(&self) -> u64 {
        (self.host.clock() + 1).next_multiple_of(self.tick_ms())
    }
}
