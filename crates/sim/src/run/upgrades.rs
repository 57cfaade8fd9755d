//! A rolling upgrade amid the faults. Each node draws its release as it starts, so some go back.

use super::Run;
use quorate_protocol::fleet::Order;
use rand::Rng;

impl Run {
    /// Gives the order, again and again, from some moment at which every machine has the next release.
    pub(super) fn tend_upgrade(&mut self) {
        let Self { world, load, .. } = self;
        let has_risen = world.machines.iter().any(|it| it.level > world.scenario.first_level);
        assert!(!has_risen || world.upgrading == Some(1.0), "the level has risen with no order");
        if world.machines.iter().all(|it| it.has_next_release) && world.rng.random_bool(0.01) {
            world.upgrading = Some(1.0);
            let order = Order::RaiseLevel { level: world.scenario.newest_level(true).into() };
            load.orders.committee.offer(world, &mut load.client, order);
        }
    }

    /// A founding has been told to wait for the upgrade. So once the faults are over, the operator restarts the
    /// machines that lack the next release, one at a time, and gives the order.
    pub(super) fn finish_upgrade_for_foundings(&mut self) {
        let Self { world, load, faults, .. } = self;
        if !std::mem::take(&mut load.client.has_put_off_a_founding) {
            return;
        }
        world.upgrading = Some(1.0);
        match world
            .ids()
            .find(|id| world.is_up(*id) && !world.machines[*id as usize].has_next_release)
        {
            Some(id) => faults.restart(world, id),
            None => {
                let order = Order::RaiseLevel { level: world.scenario.newest_level(true).into() };
                load.orders.committee.offer(world, &mut load.client, order);
            }
        }
    }

    /// Once the faults are over, the whole roster is at one level.
    pub(super) fn judge_levels(&mut self) {
        if self.world.scenario.upgrades {
            let fleet = self.await_fleet("agree on its level", |fleet| {
                let mut members = fleet.reports.iter().filter(|it| !it.not_in_roster);
                members.next().is_some_and(|first| members.all(|it| it.level == first.level))
            });
            let has_risen =
                fleet.reports.iter().any(|it| it.level > self.world.scenario.first_level.into());
            self.load.client.summary.add(
                "upgrades",
                if has_risen { "finished" } else { "open" },
                1,
            );
            if has_risen && self.world.scenario.first_level == 8 {
                self.load.client.summary.add("upgrades", "finished_from_8", 1);
            }
        }
    }
}
