//! The schedules of random seeds that once stalled.

use crate::script::Script;
use quorate_core::LOG_DIR;
use quorate_protocol::fleet::Order;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Choice, Reply, Request, Topic};
use quorate_sim::{Lane, Scenario, World, node, operator};
use quorate_store::Disk;

#[test]
fn a_leader_whose_slow_disk_only_searches_for_references_hands_over() {
    // An idle shard writes now and then, which would give the disk away.
    for idle_ms in [0, 700, 1400] {
        let mut script = Script::new(Scenario::calm(5, 5, 1));
        script.ended(0, "first", Choice::Approve);
        script.world.sleep(3 * script.world.scenario.tuning.checkpoint_ms);
        let replicas = script.replicas(0);
        let item = script.refer(replicas[1], "second", "pay");
        script.world.sleep(idle_ms);
        script.world.machine(replicas[0]).slow_disk_ms = 2000;
        let began = script.world.now();
        assert!(matches!(script.insist(replicas[1], item.request), Ok(Reply::Opened(_))));
        let took_ms = script.world.now() - began;
        assert!(took_ms < 2000, "it took {took_ms} ms");
    }
}

/// The search ends before ten ticks have seen it. The sync after it is young at the next tick, and must not pass for fast.
#[test]
fn a_slow_search_and_the_slow_sync_after_it_add_up() {
    let [plain_ms, took_ms] = [false, true].map(|has_reference| {
        let mut script = Script::new(Scenario::calm(5, 5, 1));
        script.ended(0, "first", Choice::Approve);
        script.world.sleep(3 * script.world.scenario.tuning.checkpoint_ms);
        let [leader, other, ..] = script.replicas(0)[..] else { panic!("five replicas") };
        let open = match has_reference {
            true => script.refer(other, "second", "pay").request,
            false => script.decision(other).0,
        };
        let later = [750, 1500, 2250].map(|after_ms| (after_ms, script.decision(other).0));
        script.world.machine(leader).slow_disk_ms = 700;
        for (after_ms, open) in [(0, open)].into_iter().chain(later) {
            script.world.submit_after(after_ms, other, after_ms, open);
        }
        let began = script.world.now();
        while script.world.replica(other, 0).unwrap().leader() == Some(leader) {
            assert!(script.world.now() < began + 3000, "it never hands over");
            script.world.sleep(10);
        }
        script.world.now() - began
    });
    assert!(took_ms < plain_ms + 300, "it took {took_ms} ms instead of {plain_ms}");
}

/// An idle node went on telling its peers of its last syncs, however old they were.
#[test]
fn a_slow_leader_hands_over_though_its_idle_peers_were_once_slower() {
    let [usual_ms, took_ms] = [0, 2000].map(|earlier_ms| {
        let mut script = Script::new(Scenario::calm(6, 3, 2));
        let (replicas, shard) = (script.replicas(0), script.name.shard(2));
        let others = script.others(&replicas);
        script.turn_to(1 - shard);
        others.iter().for_each(|id| script.world.machine(*id).slow_disk_ms = earlier_ms);
        script.decide(others[0]);
        others.iter().for_each(|id| script.world.machine(*id).slow_disk_ms = 0);
        script.turn_to(shard);
        let mut opens = [(); 300].map(|()| script.decision(replicas[0]).0).into_iter();
        // The leader hears those nodes because requests enter there.
        let mut entries = others.iter().cycle();
        script.world.sleep(10_000);
        script.world.machine(replicas[0]).slow_disk_ms = 700;
        let began = script.world.now();
        while script.world.replica(replicas[1], shard).unwrap().leader() == Some(replicas[0]) {
            assert!(script.world.now() < began + 60_000, "it never hands over");
            let node = *entries.next().unwrap();
            script.world.submit(node, script.world.now() << 20, opens.next().unwrap());
            script.world.sleep(200);
        }
        script.world.now() - began
    });
    assert!(usual_ms < 3000, "it took {usual_ms} ms");
    assert!(took_ms < 3000, "it took {took_ms} ms instead of {usual_ms}");
}

/// A shard of five whose `nth` replica has stored its checkpoints slowly, until `rested` decisions ago.
fn with_backlog_of_checkpoints(seed: u64, nth: usize, rested: u32) -> Script {
    with_backlog_in(Scenario::calm(5, 5, 2), seed, nth, rested)
}

fn with_backlog_in(scenario: Scenario, seed: u64, nth: usize, rested: u32) -> Script {
    let mut scenario = Scenario { sync_ms: 50, ..scenario };
    (scenario.tuning.checkpoint_ms, scenario.tuning.checkpoint_bytes) = (300, 500);
    let mut script = Script::seeded(scenario, seed);
    script.turn_to(0);
    let replicas = script.replicas(0);
    for (prefix, count, lag_ms) in [("w", 300, 700), ("x", rested, 0)] {
        script.world.machine(replicas[nth]).slow_lanes_ms.insert(Lane::Background, lag_ms);
        for number in 0..count {
            script.ended(replicas[2], &format!("{prefix}/{number}"), Choice::Approve);
            script.world.sleep(300);
        }
    }
    script
}

fn time_to_open_a_reference(mut script: Script, wipes_leader: bool) -> u64 {
    let [leader, _, other, ..] = script.replicas(0)[..] else { panic!("five replicas") };
    let item = script.refer(other, "last", "pay");
    if wipes_leader {
        script.wipe_disks(&[leader]);
        script.world.start(leader);
    }
    let began = script.world.now();
    assert!(matches!(script.insist(other, item.request), Ok(Reply::Opened(_))));
    script.world.now() - began
}

#[test]
fn a_successor_that_has_checkpoints_to_store_does_not_hold_up_references() {
    // In about half of all schedules, another node soon leads anyway.
    for seed in 0..8 {
        let took_ms = time_to_open_a_reference(with_backlog_of_checkpoints(seed, 1, 15), true);
        assert!(took_ms < 1500, "seed {seed} took {took_ms} ms");
    }
}

/// It cannot keep what its index lacks, so another replica must lead.
#[test]
fn a_leader_that_has_checkpoints_to_store_and_little_memory_does_not_hold_up_references() {
    let mut scenario = Scenario::calm(5, 5, 2);
    scenario.tuning.state_bytes = 400 << 10;
    let took_ms = time_to_open_a_reference(with_backlog_in(scenario, 0, 0, 0), false);
    assert!(took_ms < 1500, "it took {took_ms} ms");
}

#[test]
fn a_leader_that_has_checkpoints_to_store_does_not_hold_up_references() {
    let took_ms = time_to_open_a_reference(with_backlog_of_checkpoints(1, 0, 0), false);
    assert!(took_ms < 1500, "it took {took_ms} ms");
}

#[test]
fn a_voter_that_cannot_start_repairs_its_log_from_a_stand_in() {
    assert_eq!(left_damaged_beside_a_stand_in(1), 0);
}

/// The first segment has two entries from after the absent voter left, and before the stand-in's checkpoint.
#[test]
fn such_a_voter_waits_only_for_the_entries_that_no_running_node_has() {
    assert_eq!(left_damaged_beside_a_stand_in(0), 2);
}

/// The voter loses its sealed segments, but for the first `kept`. So it cannot read its membership, and the
/// absent one left before there was a stand-in. The leader returns only if some records stay damaged.
fn left_damaged_beside_a_stand_in(kept: usize) -> u32 {
    let mut scenario = Scenario { has_one_zone: true, ..Scenario::calm(6, 3, 1) };
    (scenario.tuning.heal_after_ms, scenario.tuning.checkpoint_ms) = (1500, 300);
    (scenario.tuning.spare_log_bytes, scenario.tuning.consensus.tail_bytes) = (0, 0);
    scenario.tuning.segment_bytes = 8192;
    let mut script = Script::new(scenario);
    let [leader, absent, voter] = script.replicas(0)[..] else { panic!("three replicas") };
    script.approved(leader);
    script.world.sleep(2000);
    script.world.lost_pieces = 1.0;
    script.world.machine(voter).slow_lanes_ms.insert(Lane::Background, 600_000);
    script.world.kill(absent);
    script.world.sleep(5000);
    let items = [(); 100].map(|()| script.approved(leader));
    script.world.sleep(500);
    let commit = |id| Some(script.world.replica(id, 0)?.commit_index());
    let spares = script.others(&[leader, absent, voter]);
    assert!(spares.into_iter().any(|id| commit(id) == commit(voter)), "no stand-in keeps up");

    [leader, voter].into_iter().for_each(|id| script.world.kill(id));
    script.world.lost_pieces = 0.0;
    script.world.machine(voter).slow_lanes_ms.clear();
    let disk = script.world.machine(voter).disk.clone();
    let is_segment = |it: &String| it.starts_with(&format!("{LOG_DIR}/0")) && it.ends_with(".log");
    let segments = Vec::from_iter(disk.files().into_iter().map(|it| it.0).filter(is_segment));
    segments[kept..segments.len() - 1].iter().for_each(|path| disk.remove(path).unwrap());
    // A stand-in that had kept running would take itself for a leaver, and be asked as one.
    let survivors = script.others(&[leader]);
    survivors.iter().for_each(|id| script.world.kill(*id));
    script.start(&survivors);
    let damaged = |script: &mut Script| {
        script.world.sleep(30_000);
        script.world.metrics(voter).unwrap().health.damaged
    };
    let unaided = damaged(&mut script);

    match unaided {
        0 => drop(script.order(absent, Order::WriteOff { nodes: [leader].into() }).unwrap()),
        _ => script.start(&[leader]),
    }
    assert_eq!(damaged(&mut script), 0);
    for item in items {
        let answer = script.insist(absent, item.request);
        let Ok(Reply::Opened(opened)) = answer else { panic!("{answer:?}") };
        assert_eq!(opened.tally.outcome, Outcome::Approved);
    }
    unaided
}

/// Founder 2 reaches only the newcomers, so it cannot have the founders witness anything.
#[test]
fn shards_serve_after_they_move_to_a_founder_that_is_cut_from_the_others() {
    for seed in 0..20 {
        let mut script =
            Script::seeded(Scenario { latency_ms: 40, ..Scenario::calm(3, 3, 9) }, seed);
        script.world.isolate(&[2]);
        let later = [(); 2].map(|()| script.world.add_machine(Vec::from_iter(0..5)));
        let put = later.map(node).into();
        script.order(0, Order::ChangeRoster { from_version: 0, put, remove: Vec::new() }).unwrap();
        script.world.sleep(20_000);
        for shard in 0..9 {
            let topic = Topic::Inbox { key: operator(1).1.key, shard };
            let pending = Request::Pending { topic, after: None, limit: 1 };
            let answers = [3, 4, 0, 1].map(|id| script.world.call(id, pending.clone()));
            assert!(answers.iter().any(Result::is_ok), "seed {seed}: {answers:?}");
        }
    }
}

/// Each first sweep must hear all eleven nodes.
#[test]
fn every_shard_soon_serves_in_a_fleet_that_starts_while_frames_are_lost() {
    for seed in 0..500 {
        let lossy =
            Scenario { loss: 0.05, latency_ms: 5, refusals: false, ..Scenario::calm(11, 3, 3) };
        let mut world = World::new(lossy, seed);
        while !world.ids().any(|id| world.metrics(id).unwrap().witness_sure) {
            assert!(world.now() < 5000, "seed {seed}");
            world.sleep(100);
        }
    }
}

/// A follower was patient while it caught up on a slow disk, and stayed so for ten seconds more.
#[test]
fn a_follower_that_started_on_a_slow_disk_does_not_delay_the_next_failover() {
    let took_ms = failover_after_a_slow_start(true);
    assert!(took_ms < 1500, "it took {took_ms} ms");
}

#[test]
fn nor_does_it_if_a_slow_job_of_that_disk_is_left_to_run() {
    let took_ms = failover_after_a_slow_start(false);
    assert!(took_ms < 1500, "it took {took_ms} ms");
}

fn failover_after_a_slow_start(finishes_jobs: bool) -> u64 {
    let mut script = Script::new(Scenario { refusals: false, ..Scenario::calm(3, 3, 1) });
    let [leader, other, slow] = script.replicas(0)[..] else { panic!("three replicas") };
    script.world.kill(slow);
    script.rotate(leader);
    script.world.machine(slow).slow_disk_ms = 4000;
    script.world.start(slow);
    while !script.world.metrics(slow).is_some_and(|it| it.witness_sure) {
        script.world.sleep(100);
    }
    script.world.machine(slow).slow_disk_ms = 0;
    if finishes_jobs {
        script.world.finish_jobs();
    }
    while !script.world.metrics(slow).is_some_and(|it| it.ready) {
        script.world.sleep(100);
    }
    script.world.kill(leader);
    let began = script.world.now();
    script.decide(other);
    script.world.now() - began
}

#[test]
fn a_follower_that_was_starved_does_not_delay_the_next_failover() {
    let [usual_ms, took_ms] = [0, 600].map(|starved_ms| {
        let mut script = Script::new(Scenario { refusals: false, ..Scenario::calm(3, 3, 1) });
        let [leader, other, starved] = script.replicas(0)[..] else { panic!("three replicas") };
        script.world.machine(starved).starved_ms = starved_ms;
        script.world.sleep(3000);
        script.world.machine(starved).starved_ms = 0;
        script.world.sleep(1000);
        script.world.kill(leader);
        let began = script.world.now();
        script.decide(other);
        script.world.now() - began
    });
    assert!(usual_ms < 1500, "it took {usual_ms} ms");
    assert!(took_ms < 1500, "it took {took_ms} ms instead of {usual_ms}");
}

/// Its patience outlasts the starvation by a second, and a lost frame must not cost a sweep all of that.
#[test]
fn a_fleet_that_was_starved_at_its_start_soon_serves_though_frames_are_lost() {
    let time_to_serve = |seed| {
        let lossy =
            Scenario { loss: 0.05, latency_ms: 40, refusals: false, ..Scenario::calm(10, 5, 1) };
        let mut world = World::new(lossy, seed);
        let leader = loop {
            world.sleep(1);
            if let Some(leader) = world.ids().find_map(|id| world.replica(id, 0)?.leader()) {
                break leader;
            }
        };
        world.machine(leader).starved_ms = 1500;
        world.sleep(500);
        world.machine(leader).starved_ms = 0;
        let fed_at = world.machine(leader).paused_until.max(world.now());
        while !world.ids().any(|id| world.metrics(id).unwrap().witness_sure) {
            world.sleep(20);
        }
        world.now().saturating_sub(fed_at)
    };
    let mut times_ms = Vec::from_iter((0..200).map(time_to_serve));
    times_ms.sort_unstable();
    let [median, worst] = [100, 199].map(|at| times_ms[at]);
    assert!(median < 1500 && worst < 8000, "the median is {median} ms, and the worst {worst}");
}

/// An idle leader measures few round trips, so the first long ones show late.
#[test]
fn a_dozing_leader_whose_link_slows_is_replaced_in_time() {
    for (phase_ms, idle_ms) in (0..10).flat_map(|it| (0..8).map(move |at| (100 * it, 200 * at))) {
        let mut script = Script::new(Scenario::calm(7, 3, 3));
        let shard = script.replicas(0);
        let (open, _) = script.decision(shard[1]);
        script.world.sleep(20_000 + phase_ms);
        assert!(script.world.core(shard[0]).unwrap().is_dozing());
        script.world.machine(shard[0]).slow_link_ms = 400;
        script.world.submit_after(idle_ms, shard[1], 0, open);
        let (began, number) = (script.world.now(), script.name.shard(3));
        while script.world.replica(shard[1], number).unwrap().leader() == Some(shard[0]) {
            script.world.sleep(10);
        }
        let took_ms = script.world.now() - began;
        assert!(took_ms < 3000, "it took {took_ms} ms, with a request after {idle_ms}");
    }
}

/// The leader's only quorum needs the slow disk, whereas three followers are sound and in touch.
#[test]
fn a_leader_that_is_cut_down_to_a_slow_quorum_is_replaced() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    let replicas = script.replicas(0);
    let [leader, slow, sound, ..] = replicas[..] else { panic!("five replicas") };
    script.world.cuts.extend(replicas[3..].iter().map(|id| (*id, leader)));
    script.world.machine(slow).slow_disk_ms = 2000;
    let time_of_last_open = |script: &mut Script| {
        let opens = [(); 8].map(|()| script.decision(sound).0);
        let [.., last_ms] = opens.map(|open| {
            let began = script.world.now();
            script.insist(sound, open).unwrap();
            script.world.now() - began
        });
        last_ms
    };
    let took_ms = time_of_last_open(&mut script);
    script.world.kill(leader);
    assert!(time_of_last_open(&mut script) < 100, "it is slow without that leader too");
    assert!(took_ms < 1000, "an open still takes {took_ms} ms");
}

#[test]
fn it_stays_if_every_heir_would_need_the_slow_disk_too() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    let replicas = script.replicas(0);
    let term = |script: &Script| script.world.replica(replicas[2], 0).unwrap().term();
    let first = term(&script);
    script.cut_power(&replicas[3..]);
    script.world.machine(replicas[1]).slow_disk_ms = 700;
    (0..15).for_each(|_| script.decide(replicas[2]));
    assert_eq!(term(&script), first);
}

/// Another checkpoint is always waiting for the background lane.
#[test]
fn a_refill_ends_though_checkpoints_keep_the_disk_busy() {
    let mut scenario = Scenario::calm(3, 3, 1);
    (scenario.tuning.checkpoint_ms, scenario.tuning.checkpoint_bytes) = (300, 500);
    (scenario.tuning.spare_log_bytes, scenario.tuning.consensus.tail_bytes) = (0, 0);
    let mut script = Script::new(scenario);
    let [leader, _, wiped] = script.replicas(0)[..] else { panic!("three replicas") };
    let work = |script: &mut Script, decisions| {
        for _ in 0..decisions {
            script.decide(leader);
            script.world.sleep(300);
        }
    };
    let left = |script: &Script| script.world.metrics(wiped).unwrap().entries_to_copy;
    work(&mut script, 20);
    script.wipe_disks(&[wiped]);
    script.world.machine(wiped).slow_lanes_ms.insert(Lane::Background, 700);
    script.world.start(wiped);
    work(&mut script, 200);
    let left_under_load = left(&script);
    script.world.machine(wiped).slow_lanes_ms.clear();
    work(&mut script, 20);
    assert_eq!(left(&script), 0);
    assert!(left_under_load == 0, "it lacks {left_under_load} entries after a minute");
}

/// An order holds until its deadline, whatever the node has done since it was signed.
#[test]
fn a_write_off_that_comes_after_its_node_was_back_stops_only_that_node() {
    let mut script = Script::new(Scenario::calm(5, 3, 1));
    let [leader, _, gone] = script.replicas(0)[..] else { panic!("three replicas") };
    script.cut_power(&[gone]);
    let order = script.sign_order(Order::WriteOff { nodes: vec![gone] });
    script.start(&[gone]);
    script.world.sleep(5000);
    script.insist(leader, order.clone()).expect_err("the node runs");
    let item = script.approved(gone);
    script.cut_power(&[gone]);
    script.insist(leader, order).unwrap();
    script.start(&[gone]);
    script.world.sleep(10_000);
    assert!(matches!(script.world.machine(gone).stopped, Some(quorate_core::Stop::WrittenOff)));
    assert_eq!(script.outcome(leader, &item), Ok(Outcome::Approved));
    assert_eq!(script.gaps(leader), []);
}

/// Seed 600001926. The shard's replicas are all unsure, so only another node can tell the stray one that it is.
#[test]
fn a_replica_on_an_abandoned_disk_soon_stops_though_the_others_are_unsure_too() {
    for seed in 0..20 {
        let mut script = Script::seeded(Scenario::calm(7, 3, 1), seed);
        let (all, shard) = (script.others(&[]), script.replicas(0));
        let (first, first_epoch) = (script.back_up(&all), script.epoch.clone());
        script.rotate(0);
        script.restart(&all);
        script.world.sleep(5000);
        let abandoned = script.back_up(&shard[2..]);
        script.world.drop_frames();
        script.restore(&first);
        script.epoch = first_epoch;
        for _ in 0..3 {
            script.rotate(0);
            script.restart(&all);
        }
        script.world.sleep(5000);

        script.world.isolate(&shard);
        script.restart(&shard[..2]);
        script.restore(&abandoned);
        script.world.sleep(3000);
        assert!(script.world.is_up(shard[2]));
        script.world.cuts.clear();
        script.world.sleep(5000);
        let stopped = &script.world.machine(shard[2]).stopped;
        assert!(matches!(stopped, Some(quorate_core::Stop::Contradicted { .. })), "seed {seed}");
    }
}

/// The leader gives the handover up, and is deposed when the successor has at last stored its new term.
#[test]
fn a_failed_handover_to_a_slow_disk_costs_no_later_election() {
    let after_a_restart = || {
        let mut script = Script::new(Scenario::calm(5, 5, 1));
        script.cut_power(&[0]);
        script.decide(1);
        let opens = [(); 50].map(|()| script.decision(1).0);
        script.start(&[0]);
        script.world.sleep(1000);
        (script, opens)
    };
    let term = |script: &Script, id| script.world.replica(id, 0).unwrap().term();
    let (mut rehearsal, _) = after_a_restart();
    let (first_term, began) = (term(&rehearsal, 1), rehearsal.world.now());
    while term(&rehearsal, 0) <= first_term {
        assert!(rehearsal.world.now() < began + 60_000, "the shard never returns");
        rehearsal.world.sleep(10);
    }

    let (mut script, opens) = after_a_restart();
    script.world.sleep(rehearsal.world.now() - began - 50);
    script.world.machine(0).slow_disk_ms = 2000;
    script.world.sleep(1500);
    assert!(term(&script, 0) > first_term && term(&script, 1) == first_term);
    for open in opens {
        let sent = script.world.now();
        script.insist(1, open).unwrap();
        let wait_ms = script.world.now() - sent;
        let is_deposed = term(&script, 1) > first_term;
        assert!(wait_ms < 200 || !is_deposed, "an election took {wait_ms} ms");
        assert!(wait_ms < 200, "an open took {wait_ms} ms");
        script.world.sleep(100);
    }
}
