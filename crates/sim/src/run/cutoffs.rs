//! Most of a shard is cut off from the fleet. Its locks and its retention must stand still.

use super::{PATIENCE_MS, Run, TICK_MS};
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Millis, NodeId, ShardId};
use rand::Rng;

const DELAY_MS: Millis = 4000;
const CUT_MS: Millis = 6000;
/// An outage counts for a second, and a step that was served before it may be logged in it.
const COUNTED_MS: Millis = 2000;

impl Run {
    pub(super) fn prove_cutoff(&mut self) {
        self.world.machines.iter_mut().for_each(|machine| machine.clock_error_ms = 0);
        let shard = self.world.rng.random_range(0..self.world.scenario.shards);
        let locked = self.found_locked("apart", shard, DELAY_MS);
        let network = self.await_fleet("answer", |_| true).network;
        let mut side = network.shards[shard as usize].replicas.clone();
        side.truncate(self.world.rng.random_range(side.len() / 2 + 1..=side.len()));
        if 2 * side.len() > network.nodes.len() {
            return;
        }
        tracing::debug!(now = self.world.now(), shard, ?side, "cutoff");
        self.load.client.summary.add("runs", "cutoffs", 1);
        let began_at = self.world.now();
        let id = self.load.propose(&mut self.world, locked).expect("it is founded");
        (0..self.world.rng.random_range(0..2000) / TICK_MS).for_each(|_| self.tick());

        let (age_ms, cut_at) = (self.age_ms(shard, &side), self.world.now());
        self.world.isolate(&side);
        while self.world.now() < cut_at + CUT_MS {
            self.tick();
        }
        let aged_ms = self.age_ms(shard, &side) - age_ms;
        assert!(aged_ms <= COUNTED_MS, "shard {shard} grew {aged_ms} ms older while cut off");
        self.world.cuts.clear();

        while !self.load.outcomes.contains_key(&id) {
            assert!(self.world.now() < cut_at + PATIENCE_MS, "a lock stays shut after a cut");
            self.tick();
        }
        let served_ms = self.world.now() - began_at - CUT_MS + COUNTED_MS;
        assert_eq!(self.load.outcomes[&id], Outcome::Executed);
        assert!(served_ms >= DELAY_MS, "a lock of shard {shard} ran while it was cut off");
    }

    fn age_ms(&self, shard: ShardId, nodes: &[NodeId]) -> Millis {
        nodes.iter().filter_map(|id| self.world.core(*id)?.age_ms(shard)).max().unwrap_or(0)
    }
}
