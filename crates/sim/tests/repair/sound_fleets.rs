//! Vetting must cost a fleet with no foreign file nothing, even if it crashes again and again meanwhile.
//!
//! `VETTING_SEEDS=0..10000` runs more than the usual share.

use crate::Aged;
use crate::script::Script;
use quorate_sim::Scenario;
use quorate_store::Store;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use std::panic::catch_unwind;

/// Leaves the leader with entries that the next one will cut, if it has peers.
fn strand_a_tail(script: &mut Script, rng: &mut SmallRng) {
    let opens = Vec::from_iter((0..rng.random_range(1..30)).map(|_| script.decision(0).0));
    let leader = script.world.ids().find_map(|id| script.world.replica(id, 0)?.leader());
    let Some(leader) = leader else { return };
    script.send_to_be_logged(leader, &opens, 5);
    script.world.isolate(&[leader]);
    script.world.sleep(5 * opens.len() as u64);
    script.world.advance(script.world.now() + rng.random_range(0..3000));
}

fn play(seed: u64) {
    let mut rng = SmallRng::seed_from_u64(seed);
    let (nodes, replicas) = *[(1, 1), (3, 1), (3, 3), (5, 3), (5, 5)].choose(&mut rng).unwrap();
    let mut scenario = Scenario::calm(nodes, replicas, *[1, 1, 3].choose(&mut rng).unwrap());
    scenario.tuning.segment_bytes = *[2 << 10, 16 << 10, 1 << 20].choose(&mut rng).unwrap();
    scenario.tuning.checkpoint_ms = *[1000, 600_000].choose(&mut rng).unwrap();
    let mut aged = Aged { script: Script::seeded(scenario, seed), approved: Vec::new() };
    let all = Vec::from_iter(0..nodes);
    for _ in 0..4 {
        (0..rng.random_range(1..10)).for_each(|_| aged.decide());
        if rng.random() {
            strand_a_tail(&mut aged.script, &mut rng);
        }
        for _ in 0..rng.random_range(1..4) {
            aged.script.cut_power(&all);
            aged.script.world.cuts.clear();
            for &node in &all {
                if rng.random_bool(0.7) && !aged.files(node, "log", ".log").is_empty() {
                    Store::doubt(&aged.disk(node), "log").unwrap();
                }
            }
            aged.script.start(&all);
            aged.script.world.sleep(*[0, 3, 30, 300, 3000].choose(&mut rng).unwrap());
        }
    }
    aged.decide();
    aged.assert_all_reads();
    aged.script.world.sleep(30_000);
    for node in all {
        let metrics = aged.script.world.metrics(node).unwrap();
        assert_eq!((metrics.ready, metrics.health.damaged), (true, 0), "node {node}");
        assert_eq!(aged.files(node, "log", ".aside"), [], "node {node}");
        assert_eq!(aged.files(node, "log", "/unvetted"), [], "node {node}");
    }
}

#[test]
fn a_fleet_with_no_foreign_segment_serves_and_keeps_all_however_its_vetting_is_interrupted() {
    let seeds = std::env::var("VETTING_SEEDS").unwrap_or("0..40".into());
    let (first, end) = seeds.split_once("..").expect("VETTING_SEEDS is FIRST..END");
    let seeds = first.parse().unwrap()..end.parse().unwrap();
    let failed = Vec::from_iter(seeds.filter(|seed| catch_unwind(|| play(*seed)).is_err()));
    assert!(failed.is_empty(), "{} seeds failed: {failed:?}", failed.len());
}
