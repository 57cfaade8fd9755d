//! A lock must open on time while its shard serves, however long it is and whatever goes on beside it.

use super::Run;
use crate::faults::Ailment;
use crate::{configs, pick};
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Config, Millis, Name, Safeguards, ShardId};
use rand::Rng;
use strum::VariantArray;

/// What a failover may add to a lock's delay.
const FAILOVER_MS: Millis = 2000;

#[derive(Debug, Clone, Copy, PartialEq, Eq, VariantArray)]
pub(crate) enum Nuisance {
    /// Another committee of the shard approves a hundred locked proposals a second.
    Flood,
    /// The shard's leader keeps crashing.
    Crashes,
}

impl Run {
    pub(super) fn prove_lock(&mut self) {
        let rng = &mut self.world.rng;
        let (nuisance, delay_ms) = match rng.random_range(0..8) {
            0..5 if self.world.scenario.limits.proposals_per_member > 2 => (Nuisance::Flood, 2000),
            5 => (Nuisance::Crashes, pick(rng, &[160_000, 160_000, 160_000, 960_000])),
            _ => (Nuisance::Crashes, 20_000),
        };
        tracing::debug!(now = self.world.now(), ?nuisance, delay_ms, "lock");
        self.load.client.summary.note("locks", nuisance);
        // Beside a node that is down, one slow clock rightly stops the time of a shard of three.
        self.world.machines.iter_mut().for_each(|machine| machine.clock_error_ms = 0);
        let shard = self.world.rng.random_range(0..self.world.scenario.shards);
        let locked = self.found_locked("locked", shard, delay_ms);
        let neighbour = self.found_locked("neighbour", shard, 3 * delay_ms);
        let id = self.load.propose(&mut self.world, locked).expect("it is founded");
        let began_at = self.world.now();
        let (mut due_at, mut crashed_at) = (began_at + delay_ms * 6 / 5 + FAILOVER_MS, began_at);
        while !self.load.outcomes.contains_key(&id) {
            let Self { world, load, faults, .. } = self;
            let now = world.now();
            assert!(
                now < due_at,
                "a lock of {delay_ms} ms is shut after {}, under {nuisance:?}",
                now - began_at
            );
            let leads =
                |id: &_| world.replica(*id, shard).is_some_and(|it| it.leader() == Some(*id));
            let is_time = now >= crashed_at + (delay_ms / 18).max(5000) && faults.has_recovered();
            if nuisance == Nuisance::Flood {
                (0..2).for_each(|_| _ = load.propose(world, neighbour));
            } else if let Some(leader) = world.ids().filter(|_| is_time).find(leads) {
                faults.afflict(world, Ailment::Death, leader, now + 1000);
                (due_at, crashed_at) = (due_at + FAILOVER_MS, now);
            }
            self.tick();
        }
        assert_eq!(self.load.outcomes[&id], Outcome::Executed);
        // The later stages start no node.
        while self.world.now() <= crashed_at + 1000 {
            self.tick();
        }
    }

    pub(super) fn found_locked(
        &mut self,
        prefix: &str,
        shard: ShardId,
        rotation_delay_ms: Millis,
    ) -> Name {
        let mut names = (0..).filter_map(|at| format!("{prefix}{at}").parse::<Name>().ok());
        let name = names.find(|it| it.shard(self.world.scenario.shards) == shard).expect("a name");
        let safeguards = Some(Safeguards { rotation_delay_ms, veto_threshold: 1, recovery: None });
        self.load.found(&mut self.world, name, Config { safeguards, ..configs::plain() });
        self.drain("found a committee");
        name
    }
}
