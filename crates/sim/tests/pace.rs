//! How many beats and round trips a write waits for, in simulated time.

#[path = "scripts/script.rs"]
mod script;

use quorate_protocol::NodeId;
use quorate_protocol::fleet::{LEVEL, OLDEST_LEVEL};
use quorate_sim::Scenario;
use script::Script;

/// Sends the leader 200 pairs of opens, `apart_ms` apart. Gives the median wait, and the frames of all nodes meanwhile.
fn play(script: &mut Script, leader: NodeId, apart_ms: u64) -> (u64, u64) {
    let opens = Vec::from_iter((0..400).map(|_| script.decision(leader).0));
    let (world, count) = (&mut script.world, opens.len());
    let (began, frames) = (world.now(), world.frames_sent);
    for (nth, open) in (0..).zip(opens) {
        world.submit_after(nth / 2 * apart_ms, leader, nth, open);
    }
    let mut waits = Vec::new();
    while waits.len() < count {
        for (nth, answer) in world.advance(u64::MAX) {
            answer.unwrap();
            waits.push(world.now() - began - nth / 2 * apart_ms);
        }
    }
    waits.sort_unstable();
    (waits[count / 2], world.frames_sent - frames)
}

#[test]
fn a_write_waits_for_half_a_beat_and_not_for_one_more() {
    for (latency_ms, heavy_rate, period_ms) in [(1, 10_000, 16), (2, 10_000, 16), (2, 50, 32)] {
        let mut scenario = Scenario { latency_ms, ..Scenario::calm(5, 5, 1) };
        let tuning = &mut scenario.tuning;
        (tuning.pace_ms, tuning.heavy_pace_ms, tuning.heavy_rate) = (16, 32, heavy_rate);
        let mut script = Script::new(scenario);
        script.world.keep_frames_in_order();
        let leader = script.replicas(0)[0];
        let (waited_ms, _) = play(&mut script, leader, 11);
        println!("{waited_ms} ms, with journeys of {latency_ms} and a beat of {period_ms}");
        assert_eq!(script.world.core(leader).unwrap().period_us(), Some(1000 * period_ms));
        assert!(waited_ms <= period_ms / 2 + 4 * latency_ms + 5);
    }
}

#[test]
fn followers_find_the_commit_only_from_level_8_and_only_if_they_are_far() {
    let with_one_down = |latency_ms, first_level| {
        let mut script =
            Script::new(Scenario { latency_ms, first_level, ..Scenario::calm(5, 5, 1) });
        script.world.keep_frames_in_order();
        let replicas = script.replicas(0);
        script.world.kill(replicas[4]);
        play(&mut script, replicas[0], 3 * latency_ms + 30)
    };
    let [near, far] = [1, 20].map(|ms| [OLDEST_LEVEL, LEVEL].map(|level| with_one_down(ms, level)));
    println!("near {near:?}, and far {far:?}");
    assert!(100 * near[1].1 <= 102 * near[0].1, "frames in one data centre");
    assert!(far[1].0 + 10 <= far[0].0, "a journey is saved");
}

#[test]
fn a_light_node_of_a_large_fleet_asks_only_a_quorum_for_its_clocks() {
    let [light, usual] = [1, 8].map(|pace_ms| {
        let mut scenario = Scenario::calm(25, 5, 1);
        (scenario.tuning.pace_ms, scenario.tuning.light_pace_ms) = (pace_ms, 8);
        let mut script = Script::new(scenario);
        script.world.keep_frames_in_order();
        let leader = script.replicas(0)[0];
        let played = play(&mut script, leader, 5);
        assert_eq!(script.world.core(leader).unwrap().period_us(), Some(8000));
        played
    });
    println!("light {light:?}, and usual {usual:?}");
    assert!(light.0 <= usual.0 + 2 && 100 * light.1 < 90 * usual.1);
}
