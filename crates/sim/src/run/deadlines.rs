//! Only a bare majority of a shard runs, and a minority of its clocks is slow. Nothing late may pass.

use super::Run;
use super::loner::Loner;
use crate::pick;
use rand::Rng;
use rand::seq::SliceRandom;

const LIFE_MS: u64 = 10_000;
/// By then every node has heard the corrected clocks.
const SETTLING_MS: u64 = 2000;

impl Run {
    pub(super) fn prove_deadline(&mut self) {
        let network = self.await_health().network;
        let world = &mut self.world;
        let errors = world.machines.iter_mut().map(|it| std::mem::take(&mut it.clock_error_ms));
        if errors.filter(|it| *it != 0).count() > 0 {
            world.sleep(SETTLING_MS);
        }
        let shard = world.rng.random_range(0..world.scenario.shards);
        let mut hosts = network.shards[shard as usize].replicas.clone();
        hosts.shuffle(&mut world.rng);
        let (up, down) = hosts.split_at(hosts.len() / 2 + 1);
        let slow = &up[..world.rng.random_range(1..up.len())];
        tracing::debug!(now = world.now(), shard, ?slow, ?down, "bare majority");
        self.load.client.summary.add("runs", "bare_majorities", 1);

        let via = pick(&mut world.rng, up);
        let loner = Loner::found(world, "late", shard, via);
        let [open, approval] = loner.decision(world, LIFE_MS);
        loner.insist(world, &open).expect("an open");
        let [unsent, _] = loner.decision(world, LIFE_MS);
        down.iter().for_each(|id| world.kill(*id));
        let error_ms = -pick(&mut world.rng, &[30_000, 3_600_000, 365 * 24 * 3_600_000]);
        slow.iter().for_each(|id| world.machine(*id).clock_error_ms = error_ms);
        let late_ms = world.rng.random_range(1000..5000);
        world.sleep(LIFE_MS + late_ms);
        for request in [approval, unsent] {
            let answer = world.call(via, request);
            assert!(answer.is_err(), "a request passes {late_ms} ms late: {answer:?}");
        }
    }
}
