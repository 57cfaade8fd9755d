//! The offline migration of a fleet whose data is older than any level at which a node runs.

use crate::World;
use quorate_protocol::fleet::{Level, OLDEST_LEVEL};
use quorate_store::Unsynced;

/// A calm script may begin at this level, to make the data that release 0.8.0 made.
pub const LEVEL_OF_OLD_DATA: Level = 6;

impl World {
    /// Cuts the power, does what `quorate cluster migrate` does, and starts this release on every machine.
    pub fn migrate(&mut self) {
        self.scenario.first_level = OLDEST_LEVEL;
        for id in self.ids() {
            self.kill(id);
            let machine = self.machine(id);
            machine.disk.power_loss_with(Unsynced::Drop);
            (machine.level, machine.has_next_release) = (OLDEST_LEVEL, true);
        }
        self.ids().for_each(|id| self.start(id));
    }
}
