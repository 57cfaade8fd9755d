//! A shard stops waiting for a replica that has long been dead, and loses nothing by it.

use crate::items::DAY_MS;
use crate::script::Script;
use quorate_protocol::fleet::Order;
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;
use quorate_sim::Scenario;

fn five_nodes(seed: u64, shards: u32) -> (Script, Vec<NodeId>) {
    let mut script = Script::seeded(Scenario::calm(5, 5, shards), seed);
    let nodes = script.replicas(0);
    (script, nodes)
}

#[test]
fn two_restart_while_a_third_is_long_dead() {
    for seed in 0..6 {
        let (mut script, mut nodes) = five_nodes(seed, 5);
        let committees = Vec::from_iter((0..5).map(|shard| {
            script.turn_to(shard);
            (script.name, script.epoch.clone())
        }));
        nodes.rotate_left(seed as usize % 5);
        script.cut_power(&nodes[4..]);
        script.world.sleep(15_000);
        let (generation, start) = (script.read(nodes[0]).1, script.world.now());
        script.restart(&nodes[2..4]);
        for committee in committees {
            (script.name, script.epoch) = committee;
            script.decide(nodes[2]);
        }
        script.rotate(nodes[3]);
        let wait = script.world.now() - start;
        assert!(wait <= 3000, "{wait} ms, with seed {seed}");
        assert_eq!(script.read(nodes[0]).1, generation);
    }
}

#[test]
fn the_two_may_come_back_empty_and_the_third_later() {
    let (mut script, nodes) = five_nodes(1, 1);
    script.cut_power(&nodes[4..]);
    script.world.sleep(15_000);
    // The last epoch and the open reach the fewest disks that will do, and two of those are lost.
    script.world.isolate(&nodes[1..2]);
    script.rotate(nodes[0]);
    let item = script.open(nodes[0], DAY_MS);
    let lost = [nodes[0], nodes[2]];
    script.cut_power(&lost);
    lost.iter().for_each(|id| script.world.machine(*id).disk.wipe());
    script.world.cuts.clear();
    script.start(&lost);
    assert_eq!(script.read(nodes[1]), (2, 0));
    assert_eq!(script.send(nodes[1], item.vote(Choice::Approve)), Ok(Outcome::Approved));

    // Once it is back it counts again, so any two may be down.
    script.start(&nodes[4..]);
    script.world.sleep(3000);
    script.cut_power(&nodes[..2]);
    script.rotate(nodes[4]);
}

#[test]
fn a_replica_that_has_only_just_died_is_waited_for() {
    let (mut script, nodes) = five_nodes(1, 1);
    script.world.isolate(&nodes[..2]);
    script.rotate(nodes[2]);
    script.cut_power(&nodes[2..]);
    nodes[2..4].iter().for_each(|id| script.world.machine(*id).disk.wipe());
    script.world.cuts.clear();
    script.start(&nodes[2..4]);
    script.world.sleep(30_000);
    assert!(matches!(script.world.call(nodes[0], script.reading()), Err(Failure::Unknown(_))));
    script.start(&nodes[4..]);
    assert_eq!(script.read(nodes[0]).0, 2);
}

#[test]
fn two_write_offs_bring_an_excused_replica_back_in() {
    let (mut script, nodes) = five_nodes(1, 1);
    script.cut_power(&nodes[4..]);
    script.world.sleep(15_000);
    let item = script.open(nodes[0], DAY_MS);
    script.cut_power(&nodes[2..4]);
    script.start(&nodes[4..]);
    script.world.sleep(3000);
    let mut gone = nodes[2..4].to_vec();
    gone.sort_unstable();
    script.order(nodes[0], Order::WriteOff { nodes: gone }).unwrap();
    assert_eq!(script.send(nodes[1], item.vote(Choice::Approve)), Ok(Outcome::Approved));
    script.rotate(nodes[4]);
    assert_eq!(script.read(nodes[4]).0, 2);
}

#[test]
fn a_replica_that_was_only_silent_makes_a_majority_with_any_two() {
    for is_paused in [false, true] {
        let (mut script, nodes) = five_nodes(1, 1);
        match is_paused {
            true => script.world.machine(nodes[4]).paused_until = script.world.now() + 30_100,
            false => script.world.isolate(&nodes[4..]),
        }
        script.world.sleep(30_000);
        script.cut_power(&nodes[..2]);
        script.world.cuts.clear();
        let start = script.world.now();
        script.rotate(nodes[4]);
        assert!(script.world.now() - start < 3000);
    }
}

#[test]
fn once_it_is_ready_again_any_two_may_go() {
    let (mut script, nodes) = five_nodes(1, 1);
    script.cut_power(&nodes[4..]);
    script.world.sleep(15_000);
    script.start(&nodes[4..]);
    let until = script.world.now() + 3000;
    while !script.world.metrics(nodes[4]).unwrap().ready {
        assert!(script.world.now() < until);
        script.world.sleep(1);
    }
    script.cut_power(&nodes[..2]);
    script.rotate(nodes[4]);
}
