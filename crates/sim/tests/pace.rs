//! How many beats and round trips a write waits for, in simulated time.

#[path = "scripts/script.rs"]
mod script;

use quorate_protocol::fleet::{LEVEL, OLDEST_LEVEL};
use quorate_protocol::*;
use quorate_sim::{Lane, Scenario, operator};
use rand::{Rng, SeedableRng, rngs::SmallRng};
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

/// Makes `count` rotations, a second apart, each while the leader beats for a stream of reads. Only reads of the
/// epoch have it seal. Gives the mean wait of the last votes.
fn rotate_among_reads(scenario: Scenario, count: u64, seals: bool) -> f64 {
    const CONSENT: u64 = 1 << 50;
    let mut script = Script::new(scenario);
    script.world.keep_frames_in_order();
    let leader = script.replicas(0)[0];
    let read = if seals { script.reading() } else { Request::Reports { committee: script.name } };
    let waits = (0..count).map(|nth| {
        let (Request::Propose(proposal), consent) = script.prepare_rotation(leader) else {
            unreachable!()
        };
        script.epoch = proposal.body.next;
        let world = &mut script.world;
        world.sleep(1000);
        let (sent_after_ms, began) = (500 + nth, world.now());
        (0..1400).for_each(|it| world.submit_after(it / 2, leader, it, read.clone()));
        world.submit_after(sent_after_ms, leader, CONSENT, consent);
        while !world.advance(u64::MAX).iter().any(|(ticket, _)| *ticket == CONSENT) {}
        assert!(world.core(leader).unwrap().period_us().is_some());
        let waited_ms = world.now() - began - sent_after_ms;
        world.sleep(200);
        waited_ms
    });
    let mean_ms = waits.sum::<u64>() as f64 / count as f64;
    assert_eq!(script.world.metrics(leader).unwrap().seals, if seals { count } else { 0 });
    mean_ms
}

#[test]
fn a_lone_seal_costs_its_rotation_one_commit_and_no_beat() {
    for (nodes, heavy_rate, count) in [(5, 1, 16), (60, u32::MAX, 16)] {
        let mut scenario = Scenario { sync_ms: 3, ..Scenario::calm(nodes, 5, 1) };
        scenario.tuning.heavy_rate = heavy_rate;
        let commit_ms = scenario.sync_ms + 2 * scenario.latency_ms;
        let [plain, sealed] =
            [false, true].map(|it| rotate_among_reads(scenario.clone(), count, it));
        println!("{plain} ms on {nodes} nodes, and {sealed} ms with a seal");
        assert!(sealed <= plain + commit_ms as f64);
    }
}

/// One shard's part of `rivals.toml` for two seconds, with CPU for free. Gives the p99 of its requests' waits.
fn storm_of_rivals(sync_ms: u64) -> u64 {
    const COMMITTEES: u64 = 150;
    let mut scenario = Scenario::calm(3, 3, 1);
    (scenario.tuning.heavy_rate, scenario.tuning.always_seals) = (1, true);
    let mut script = Script::new(scenario);
    script.world.keep_frames_in_order();
    let (leader, mut rng) = (script.replicas(0)[0], SmallRng::seed_from_u64(1));
    let Request::Open(sample) = script.decision(leader).0 else { unreachable!() };
    let (keys, members): (Vec<_>, _) = (1..=18).map(operator).unzip();
    let (config, mut planned) = (Config::new(members, 12), Vec::new());
    for nth in 0..COMMITTEES {
        let epoch = script.first_epoch(leader, format!("r{nth}").parse().unwrap(), config.clone());
        let founding = Link::found(epoch.clone(), keys.iter().copied());
        script.insist(leader, Request::Found(founding.into())).unwrap();
        let at_ms = nth * 2000 / COMMITTEES;
        for (rival, key) in (0..5).zip(&keys) {
            let next = Config { max_life_ms: 600_000 + rival, ..epoch.config().clone() };
            let (next, terms) = (epoch.successor(next).unwrap().into(), sample.body.terms);
            let proposal = Proposal { next, proposer: key.public_key(), terms };
            for key in &keys {
                let vote =
                    Vote::sign(Subject::Proposal, &epoch, proposal.id(), Choice::Approve, key);
                planned.push((at_ms + rng.random_range(500..1000), Request::Vote(vote)));
            }
            planned.push((at_ms, Request::Propose(proposal.sign(key).into())));
        }
    }
    let world = &mut script.world;
    for node in world.ids() {
        world.machine(node).slow_lanes_ms.insert(Lane::Log, sync_ms);
    }
    let (began, due_ms) = (world.now(), Vec::from_iter(planned.iter().map(|it| it.0)));
    (0..).zip(planned).for_each(|(nth, (at_ms, it))| world.submit_after(at_ms, leader, nth, it));
    let mut waits = Vec::new();
    while waits.len() < due_ms.len() {
        for (nth, answer) in world.advance(u64::MAX) {
            assert!(
                matches!(answer, Ok(_) | Err(Failure::Refused(Refusal::ProposalEnded { .. }))),
                "{answer:?}"
            );
            waits.push(world.now() - began - due_ms[nth as usize]);
        }
    }
    assert_eq!(world.metrics(leader).unwrap().seals, COMMITTEES);
    waits.sort_unstable();
    waits[waits.len() * 99 / 100]
}

#[test]
fn slow_commits_leave_no_backlog_of_a_storms_votes() {
    const SYNC_MS: u64 = 40;
    // A sealed rotation takes two commits, and each may first wait for the sync before it.
    let waited_ms = storm_of_rivals(SYNC_MS);
    assert!(waited_ms < 5 * SYNC_MS, "{waited_ms} ms");
}
