//! What the gate counts on: the witnesses of a shard's own voters, and nodes that say they are ready.

use crate::script::Script;
use quorate_sim::{Lane, Scenario};

/// Each holder of epoch 2 gets an empty disk once the last is ready, and then the power fails.
#[test]
fn a_node_is_ready_only_once_its_witness_has_synced_what_it_copied() {
    let mut script = Script::new(Scenario::calm(8, 5, 1));
    let (shard, all) = (script.replicas(0), script.others(&[]));
    script.world.isolate(&shard);
    script.rotate(shard[0]);
    for &node in &shard {
        script.wipe_disks(&[node]);
        script.world.machine(node).slow_lanes_ms.insert(Lane::Witness, 20_000);
        script.start(&[node]);
        script.await_that("it was ready", |it| it.world.metrics(node).unwrap().ready);
    }
    script.cut_power(&all);
    script.world.machines.iter_mut().for_each(|it| it.slow_lanes_ms.clear());
    script.world.cuts.clear();
    script.start(&all);
    script.world.sleep(5000);
    assert_eq!(script.read(shard[0]).0, 2);
}

/// The same among nine, where the shard is a bare majority. A wiped node cannot tell half of the fleet of
/// its start, so it waits until the cut heals.
#[test]
fn a_wiped_node_of_a_bare_majority_is_ready_only_once_the_rest_return() {
    let mut script = Script::new(Scenario::calm(9, 5, 1));
    let (shard, all) = (script.replicas(0), script.others(&[]));
    script.world.isolate(&shard);
    script.rotate(shard[0]);
    for &node in &shard {
        script.world.isolate(&shard);
        script.wipe_disks(&[node]);
        script.world.machine(node).slow_lanes_ms.insert(Lane::Witness, 20_000);
        script.start(&[node]);
        script.world.sleep(120_000);
        assert!(!script.world.metrics(node).unwrap().ready);
        script.world.cuts.clear();
        script.await_that("it was ready", |it| it.world.metrics(node).unwrap().ready);
    }
    script.cut_power(&all);
    script.world.machines.iter_mut().for_each(|it| it.slow_lanes_ms.clear());
    script.start(&all);
    script.world.sleep(5000);
    assert_eq!(script.read(shard[0]).0, 2);
}

/// A wave ends once a majority has answered, and a voter may lie behind a relay that is silent.
#[test]
fn a_rotation_does_not_wait_for_gossip_to_reach_its_voters() {
    // Gossip is often lucky, so it takes several seeds.
    for (seed, relay) in (1..=6).flat_map(|seed| (0..24).map(move |relay| (seed, relay))) {
        let mut script =
            Script::seeded(Scenario { refusals: false, ..Scenario::calm(40, 3, 1) }, seed);
        let shard = script.replicas(0);
        if shard.contains(&relay) {
            continue;
        }
        let (_, consent) = script.prepare_rotation(shard[0]);
        script.cut_power(&[relay, shard[1]]);
        let start = script.world.now();
        script.execute(shard[0], consent);
        let wait = script.world.now() - start;
        assert!(wait < 500, "seed {seed}: {wait} ms without node {relay}");
    }
}
