//! The troubles of one node in a healthy fleet. None may keep the others waiting for long.

use super::{Fate, Faults};
use crate::World;
use crate::pick;
use quorate_protocol::NodeId;
use strum::VariantArray;

#[derive(Debug, Clone, Copy, PartialEq, Eq, VariantArray)]
pub(crate) enum Ailment {
    /// Silent, unless the scenario refuses connections to the dead.
    Death,
    Pause,
    Cut,
    Wipe,
    SlowDisk,
    SlowLink,
}

impl Ailment {
    /// From its start until the node's shards have other leaders, but for the messages that this takes.
    pub fn failover_ms(self) -> u64 {
        if matches!(self, Self::SlowDisk | Self::SlowLink) { 2500 } else { 1200 }
    }
}

impl Faults {
    /// Whether no earlier fault is still at work, or may yet show.
    pub fn have_passed(&self) -> bool {
        self.destroyed.is_empty()
            && self.flipped.is_empty()
            && !self.bounds.has_rot
            && self.doomed.is_empty()
            && self.rewound.is_empty()
    }

    pub fn afflict(&mut self, world: &mut World, ailment: Ailment, id: NodeId, until: u64) {
        tracing::debug!(now = world.now(), ?ailment, id, "ailment");
        self.summary.note("ailments", ailment);
        match ailment {
            Ailment::Death => {
                self.bounds.count(id, false);
                world.kill(id);
                self.start_at.insert(id, until);
            }
            Ailment::Pause => world.machine(id).paused_until = until,
            Ailment::Cut => world.isolate(&[id]),
            Ailment::Wipe => self.lose(world, &[id], &Fate::WIPED),
            Ailment::SlowDisk => {
                world.machine(id).slow_disk_ms = pick(&mut world.rng, &[700, 2000])
            }
            Ailment::SlowLink => world.machine(id).slow_link_ms = pick(&mut world.rng, &[400, 700]),
        }
    }
}
