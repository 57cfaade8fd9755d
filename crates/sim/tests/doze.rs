//! An idle shard slows its heartbeats, and must be none the worse for it.

#[path = "scripts/script.rs"]
mod script;

use quorate_protocol::NodeId;
use quorate_sim::Scenario;
use script::Script;

fn dozing(seed: u64) -> (Script, Vec<NodeId>) {
    let mut script = Script::seeded(Scenario::calm(5, 5, 1), seed);
    let replicas = script.replicas(0);
    script.world.sleep(12_000 + 37 * seed);
    assert!(replicas.iter().all(|id| script.world.core(*id).unwrap().is_dozing()));
    (script, replicas)
}

fn elections(script: &Script) -> u64 {
    script.world.ids().filter_map(|id| script.world.metrics(id)).map(|it| it.elections_won).sum()
}

#[test]
fn an_idle_node_sends_a_third_as_much_and_stays_ready_under_its_leader() {
    let (mut script, replicas) = dozing(1);
    let frames_in = |script: &mut Script, seconds| {
        let before = script.world.frames_sent;
        for _ in 0..10 * seconds {
            script.world.sleep(100);
            assert!(replicas.iter().all(|id| script.world.metrics(*id).unwrap().ready));
        }
        (script.world.frames_sent - before) / seconds
    };
    let before = elections(&script);
    let asleep = frames_in(&mut script, 200);
    script.read(replicas[0]);
    let awake = frames_in(&mut script, 5);
    println!("{asleep} frames a second in a doze, and {awake} awake");
    assert!(100 * asleep < 35 * awake && elections(&script) == before);
}

#[test]
fn the_first_request_waits_for_one_more_round_trip_at_most() {
    for seed in 0..10 {
        let (mut script, replicas) = dozing(seed);
        let [first, second] = [(); 2].map(|()| {
            let began = script.world.now();
            script.read(replicas[0]);
            script.world.now() - began
        });
        assert!(first <= second + 6, "{first} ms, and then {second}");
    }
}

#[test]
fn a_dozing_leader_is_replaced_unasked_and_at_once_if_its_connections_close() {
    for (seed, is_killed) in (0..10).flat_map(|seed| [(seed, true), (seed, false)]) {
        let (mut script, replicas) = dozing(seed);
        match is_killed {
            true => script.world.kill(replicas[0]),
            false => script.world.machine(replicas[0]).paused_until = u64::MAX / 2,
        }
        script.world.sleep(if is_killed { 100 } else { 1150 });
        let leads = |id: &NodeId| script.world.metrics(*id).unwrap().leading > 0;
        assert!(replicas[1..].iter().any(leads), "seed {seed}");
    }
}

#[test]
fn a_leader_whose_link_slows_in_a_doze_is_replaced_although_a_request_wakes_it() {
    for seed in 0..14 {
        let (mut script, replicas) = dozing(seed);
        script.world.machine(replicas[0]).slow_link_ms = 700;
        script.world.submit(replicas[0], 1, script.reading());
        script.world.sleep(1200);
        let leads = |id: &NodeId| script.world.metrics(*id).unwrap().leading > 0;
        assert!(replicas[1..].iter().any(leads), "seed {seed}");
    }
}

fn dozes_and_ages(seed: u64, latency_ms: u64) {
    let retention_ms = Some(3_600_000);
    let scenario = Scenario { retention_ms, latency_ms, ..Scenario::calm(5, 5, 1) };
    let mut script = Script::seeded(scenario, seed);
    script.world.sleep(12_000);
    let mut dozed_s = 0;
    for _ in 0..600 {
        script.world.sleep(1000);
        dozed_s += u32::from(script.world.metrics(0).unwrap().dozing);
    }
    let age_ms = script.world.core(0).unwrap().age_ms(0).unwrap();
    println!("seed {seed}: it dozed for {dozed_s} s of 600, and aged by {age_ms} ms");
    assert!(dozed_s > 540 && (540_000..=script.world.now()).contains(&age_ms));
}

#[test]
fn a_shard_under_a_retention_dozes_and_its_history_still_ages() {
    for latency_ms in [1, 40] {
        dozes_and_ages(1, latency_ms);
    }
}

#[test]
fn it_ages_in_whatever_order_its_followers_answer() {
    for seed in 2..=8 {
        dozes_and_ages(seed, 1);
    }
}

/// Forty nodes around one shard, and those of them that only witness.
fn with_witnesses() -> (Script, Vec<NodeId>, Vec<NodeId>) {
    let mut script = Script::new(Scenario::calm(40, 5, 1));
    let replicas = script.replicas(0);
    script.world.sleep(12_000);
    let witnesses = script.others(&replicas);
    (script, replicas, witnesses)
}

fn ready(script: &Script, nodes: &[NodeId]) -> usize {
    nodes.iter().filter(|id| script.world.metrics(**id).unwrap().ready).count()
}

#[test]
fn a_node_that_only_witnesses_dozes_and_costs_three_frames_a_second() {
    let (mut script, _, witnesses) = with_witnesses();
    let before = script.world.frames_sent;
    script.world.sleep(100_000);
    let each = (script.world.frames_sent - before) as f32 / 100.0 / 40.0;
    assert!(each < 3.5, "{each} frames");
    assert!(witnesses.iter().all(|id| script.world.core(*id).unwrap().is_dozing()));
}

#[test]
fn such_a_node_stays_ready_while_two_replicas_fall_silent() {
    for first in 0..4 {
        let (mut script, replicas, witnesses) = with_witnesses();
        replicas[first..first + 2].iter().for_each(|id| script.world.isolate(&[*id]));
        for _ in 0..100 {
            script.world.sleep(50);
            assert_eq!(ready(&script, &witnesses), witnesses.len());
        }
    }
}

#[test]
fn such_a_node_is_unready_once_it_is_cut_off_with_a_minority_of_the_replicas() {
    for first in 0..4 {
        let (mut script, replicas, witnesses) = with_witnesses();
        let (apart, rest) = witnesses.split_at(10);
        script.world.isolate(&[apart, &replicas[first..first + 2]].concat());
        script.world.sleep(4000);
        assert_eq!([ready(&script, apart), ready(&script, rest)], [0, rest.len()]);
    }
}
