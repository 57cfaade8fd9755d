//! A node crashes in the moment after it has deleted a roll, and must start without damage.
//!
//! That moment ends with its next batch, so a crash at a random time seldom meets it.

use super::{Run, TICK_MS};
use crate::{World, pick};
use quorate_protocol::NodeId;
use rand::Rng;

const SPAN_MS: u64 = 12_000;

fn rolls(world: &World, id: NodeId) -> Vec<String> {
    let paths = world.machines[id as usize].disk.files().into_iter().map(|it| it.0);
    paths.filter(|it| it.ends_with(".roll")).collect()
}

impl Run {
    pub(super) fn prove_rolls(&mut self) {
        let network = self.await_fleet("become healthy", super::is_healthy).network;
        let Self { world, load, .. } = self;
        let shard = load.any_committee(world).shard(world.scenario.shards);
        let node = pick(&mut world.rng, &network.shards[shard as usize].replicas);
        // With these it soon needs one roll after another.
        let usual = world.scenario.tuning.clone();
        let tuning = &mut world.scenario.tuning;
        (tuning.segment_bytes, tuning.archive_runs, tuning.checkpoint_bytes) = (2 << 10, 1, 500);
        world.kill(node);
        world.start(node);

        let (until, mut before) = (world.now() + SPAN_MS, (0, rolls(world, node)));
        while self.world.now() < until {
            if self.world.now().is_multiple_of(TICK_MS) {
                self.judge_stalls();
                if self.world.rng.random_bool(0.3) {
                    self.load.arrive_calmly(&mut self.world);
                }
            }
            let Self { world, load, .. } = self;
            load.run(world, world.now() + 1);
            let writes = world.machine(node).disk.writes();
            if writes == before.0 {
                continue;
            }
            let left = rolls(world, node);
            if before.1.iter().any(|it| !left.contains(it)) {
                world.kill(node);
                if world.rng.random() {
                    world.machine(node).disk.power_loss();
                }
                world.start(node);
                let damaged = world.metrics(node).map(|it| it.health.damaged);
                assert_eq!(damaged, Some(0), "node {node} has deleted a roll that it needs");
                load.client.summary.add("runs", "crashes_after_rolls", 1);
            }
            before = (writes, rolls(world, node));
        }
        self.world.scenario.tuning = usual;
        self.drain("answer");
    }
}
