//! Reads that fail for a spell, and harm no byte. So no disk counts as lost, however many have them.

use super::Faults;
use crate::{World, pick};
use rand::Rng;

impl Faults {
    /// Any of these nodes may exit meanwhile, and in half of the spells they begin with a power cut.
    pub fn fail_reads(&mut self, world: &mut World) {
        let ending = pick(&mut world.rng, &[".log", ".log", ".twin", ".checkpoint", ""]);
        let (share, restarts) = (pick(&mut world.rng, &[1.0, 1.0, 0.5, 0.05]), world.rng.random());
        let nodes =
            if world.rng.random() { world.ids().collect() } else { super::some_nodes(world, 1) };
        tracing::debug!(now = world.now(), ending, share, restarts, ?nodes, "reads fail");
        self.summary.add("runs", "failed_reads", 1);
        for id in nodes {
            self.unreadable.insert(id);
            self.bounds.count(id, false);
            let disk = world.machine(id).disk.clone();
            disk.fail_reads(ending, share);
            if restarts {
                world.kill(id);
                disk.power_loss();
            }
        }
    }

    pub fn let_reads_pass(&mut self, world: &mut World) {
        world.machines.iter().for_each(|it| it.disk.fail_reads("", 0.0));
        // A node may have met a failure, and be about to stop for it.
        world.finish_jobs();
    }

    /// From now on no node may stop for a read.
    pub fn forget_failed_reads(&mut self) {
        self.unreadable.clear();
    }
}
