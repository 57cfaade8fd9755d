//! How often nodes wake, send and sync for their work. That is most of what a large fleet costs.

#[path = "scripts/script.rs"]
mod script;

use quorate_protocol::NodeId;
use quorate_sim::{Scenario, Work};
use script::Script;
use std::collections::BTreeSet;

/// Fifty nodes around one shard, whose syncs take up to so long. Gives its replicas too, the leader first.
fn fleet(sync_ms: u64) -> (Script, Vec<NodeId>) {
    let mut script = Script::new(Scenario { latency_ms: 2, sync_ms, ..Scenario::calm(50, 5, 1) });
    script.world.keep_frames_in_order();
    let replicas = script.replicas(0);
    (script, replicas)
}

/// The work of these nodes together, since it was last taken.
fn take_work(script: &mut Script, nodes: &[NodeId]) -> Work {
    nodes.iter().fold(Work::default(), |sum, node| {
        let Work { steps, frames, syncs } = std::mem::take(&mut script.world.machine(*node).work);
        Work { steps: sum.steps + steps, frames: sum.frames + frames, syncs: sum.syncs + syncs }
    })
}

/// The work of a leader, and of its four followers, for the 250 batches that a light load takes in four seconds.
fn light_load(sync_ms: u64) -> [Work; 2] {
    let (mut script, replicas) = fleet(sync_ms);
    let opens = Vec::from_iter((0..3000).map(|_| script.decision(replicas[0]).0));
    for (nth, open) in (0..).zip(opens) {
        script.world.submit_after(nth / 2 * 4, replicas[0], nth, open);
    }
    let mut run_for = |ms| {
        let until = script.world.now() + ms;
        while script.world.now() < until {
            script.world.advance(until).into_iter().for_each(|(_, answer)| _ = answer.unwrap());
        }
        assert_eq!(script.world.core(replicas[0]).unwrap().period_us(), Some(16_000));
        [&replicas[..1], &replicas[1..]].map(|nodes| take_work(&mut script, nodes))
    };
    run_for(1900);
    run_for(4000)
}

#[test]
fn a_follower_syncs_once_for_a_batch_although_the_slowest_of_them_often_misses_the_next_beat() {
    let [leader, followers] = light_load(14);
    println!("{leader:?}, and {followers:?}");
    assert!(100 * followers.syncs <= 102 * 4 * leader.syncs);
}

#[test]
fn a_witness_dozes_through_rotations_and_wakes_three_times_for_a_wave() {
    let (mut script, replicas) = fleet(20);
    let witnesses = script.others(&replicas);
    let mut steps_in_ten_seconds = |rotations| {
        take_work(&mut script, &witnesses);
        let began = script.world.now();
        for nth in 1..=rotations {
            let (_, consent) = script.prepare_rotation(replicas[0]);
            script.world.submit(replicas[0], nth, consent);
            while script.world.now() < began + 10_000 * nth / rotations {
                script.world.sleep(5);
                assert!(witnesses.iter().all(|it| script.world.core(*it).unwrap().is_dozing()));
            }
            script.epoch = script.view(replicas[0]).epoch;
        }
        script.world.sleep((began + 10_000).saturating_sub(script.world.now()));
        take_work(&mut script, &witnesses).steps as f64 / witnesses.len() as f64
    };
    let [idle, busy] = [0, 20].map(&mut steps_in_ten_seconds);
    println!("{idle} steps, and {busy} with 40 waves");
    assert!(idle < 45.0 && busy - idle < 3.0 * 40.0);
}

#[test]
fn the_witnesses_of_a_large_fleet_read_their_stores_back_less_often_and_not_together() {
    let passes = |nodes| {
        let mut script = Script::new(Scenario::calm(nodes, 5, 1));
        script.world.sleep(65_000);
        let store = |id| script.world.core(id).unwrap().witness().store();
        BTreeSet::from_iter((0..nodes).map(|id| store(id).health().scrub_passes))
    };
    assert_eq!([passes(5), passes(192)], [[3].into(), [1, 2].into()]);
}

#[test]
fn a_relayed_read_wakes_no_hop_for_a_ping_of_its_own() {
    let mut script = Script::new(Scenario::calm(100, 5, 1));
    let replicas = script.replicas(0);
    let witnesses = script.others(&replicas);
    let pings = |script: &Script| -> u64 {
        let sent = script.world.ids().map(|id| script.world.metrics(id).unwrap().sent);
        sent.filter_map(|it| Some(it.get("witness-ping")?.messages)).sum()
    };
    script.world.sleep(3000);
    let before = pings(&script);
    for witness in &witnesses[..30] {
        script.read(*witness);
        script.world.sleep(700);
    }
    println!("{} pings and pongs", pings(&script) - before);
    assert!(pings(&script) - before < 30);
}

#[test]
fn a_dozing_witness_tells_a_survey_how_it_is_now() {
    let (mut script, replicas) = fleet(1);
    let [asked, other] = script.others(&replicas)[..2] else { unreachable!() };
    script.world.sleep(20_000);
    for node in [asked, other] {
        script.world.machine(node).disk.set_capacity(0);
    }
    script.world.sleep(1000);
    let reports = script.fleet(asked).reports;
    let low = reports.iter().filter(|it| it.disk_low).map(|it| it.node);
    assert_eq!(BTreeSet::from_iter(low), [asked, other].into());
}
