//! A minority's troubles cost the rest a moment, however long they last. All times are simulated.

use crate::items::{DAY_MS, outcome_of};
use crate::script::Script;
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;
use quorate_sim::{Lane, Scenario};

impl Script {
    /// How long `node` takes to carry out a request.
    fn wait_for(&mut self, node: NodeId, request: Request) -> u64 {
        let start = self.world.now();
        self.insist(node, request).unwrap();
        self.world.now() - start
    }

    /// Sends the requests through `node`, one every `gap_ms`, and gives the wait of each.
    fn waits_for(&mut self, node: NodeId, requests: Vec<Request>, gap_ms: u64) -> Vec<u64> {
        let (start, count) = (self.world.now(), requests.len());
        for (nth, request) in (0..).zip(requests) {
            self.world.submit_after(nth * gap_ms, node, nth, request);
        }
        let mut waits = vec![None; count];
        while waits.contains(&None) {
            for (nth, answer) in self.world.advance(u64::MAX) {
                answer.unwrap_or_else(|why| panic!("request {nth}: {why}"));
                waits[nth as usize] = Some(self.world.now() - start - nth * gap_ms);
            }
        }
        waits.into_iter().flatten().collect()
    }

    fn elections(&self) -> u64 {
        self.world.ids().filter_map(|id| self.world.metrics(id)).map(|it| it.elections_won).sum()
    }

    /// Sends an open every 5 ms for two seconds, and gives as many more for the caller to send.
    fn get_busy(&mut self, node: NodeId) -> Vec<Request> {
        let (early, late) = (self.opens(node, 400), self.opens(node, 400));
        self.waits_for(node, early, 5);
        late
    }

    fn opens(&mut self, node: NodeId, count: usize) -> Vec<Request> {
        (0..count).map(|_| self.decision(node).0).collect()
    }
}

fn worst(waits: &[u64]) -> u64 {
    *waits.iter().max().unwrap()
}

#[test]
fn a_zone_that_returns_brings_no_second_wave_of_waits() {
    for (seed, heal_after_ms) in [(1, 60_000), (2, 60_000), (3, 2000), (4, 2000)] {
        let mut scenario = Scenario { refusals: false, ..Scenario::calm(15, 5, 20) };
        scenario.tuning.heal_after_ms = heal_after_ms;
        let mut script = Script::seeded(scenario, seed);
        let mut by_shard = Vec::from_iter((0..20).map(|shard| {
            script.turn_to(shard);
            script.opens(0, 120)
        }));
        // A frame that is overtaken can be dropped, which costs a resend and which no real connection does.
        script.world.keep_frames_in_order();
        let mut opens = |rounds: usize| {
            Vec::from_iter((0..rounds * 20).map(|nth| by_shard[nth % 20].remove(0)))
        };
        let zone = Vec::from_iter(script.world.ids().filter(|id| id % 3 == 1));
        script.world.isolate(&zone);
        script.waits_for(0, opens(20), 40);
        script.world.cuts.clear();
        let wait = worst(&script.waits_for(0, opens(100), 6));
        assert!(wait <= 100, "an open waited {wait} ms, with seed {seed}");
        let unready = |id: &NodeId| !script.world.metrics(*id).unwrap().ready;
        assert_eq!(script.world.ids().find(unready), None, "seed {seed}");
    }
}

#[test]
fn two_plain_restarts_do_not_stall_a_shard_for_a_whole_refill() {
    // A narrow window and a slow disk stand for a long history.
    let mut scenario = Scenario::calm(5, 5, 1);
    scenario.tuning.consensus.append_bytes = 1 << 10;
    scenario.tuning.consensus.in_flight_bytes = 2 << 10;
    let mut script = Script::new(scenario);
    let shard = script.replicas(0);
    (0..2000).for_each(|_| script.decide(shard[0]));
    script.cut_power(&shard[4..]);
    script.world.machine(shard[4]).disk.wipe();
    script.world.machine(shard[4]).slow_disk_ms = 30;
    script.start(&shard[4..]);
    script.world.sleep(500);

    script.restart(&shard[2..4]);
    let start = script.world.now();
    // Three of five have restarted, so the first open may be signed for the old generation.
    let first = script.decision(shard[1]).0;
    assert!(matches!(script.insist(shard[1], first), Ok(_) | Err(Refusal::Interrupted)));
    script.decide(shard[1]);
    let wait = script.world.now() - start;
    assert!(wait < 3000, "{wait} ms");
}

/// From three seconds after the leader's machine has slowed, nothing waits for it.
fn leadership_leaves(slow_down: impl Fn(&mut Script, NodeId, u64)) {
    for slow_ms in [300, 700, 2000, 5000] {
        let mut script = Script::new(Scenario::calm(5, 5, 1));
        let shard = script.replicas(0);
        let (early, late) = (script.opens(shard[1], 30), script.opens(shard[1], 600));
        let before = script.elections();
        slow_down(&mut script, shard[0], slow_ms);
        script.waits_for(shard[1], early, 100);
        let wait = worst(&script.waits_for(shard[1], late, 100));
        assert!(wait <= 40, "an open waited {wait} ms with a node that is {slow_ms} ms slow");
        assert_eq!(script.elections() - before, 1, "with {slow_ms} ms");
    }
}

#[test]
fn a_busy_shard_leaves_a_crowded_node_within_three_seconds_and_returns_once_it_has_long_had_room() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    let shard = script.replicas(0);
    script.get_busy(shard[1]);
    let leader_after = |script: &mut Script, waiting: [u8; 5], opens| {
        let opens = script.opens(shard[1], opens);
        for (node, waiting) in shard.iter().zip(waiting) {
            script.world.set_load(*node, quorate_core::Load::new(10, waiting));
        }
        let wait = worst(&script.waits_for(shard[1], opens, 10));
        assert!(wait <= 60, "an open waited {wait} ms");
        shard.iter().position(|node| script.world.metrics(*node).unwrap().leading == 1).unwrap()
    };
    let before = script.elections();
    assert_eq!(leader_after(&mut script, [60, 12, 60, 2, 8], 100), 0);
    assert_eq!(leader_after(&mut script, [60, 12, 60, 2, 8], 190), 3);
    assert_eq!(leader_after(&mut script, [60, 12, 60, 2, 8], 250), 3);
    assert_eq!(leader_after(&mut script, [2; 5], 1000), 3);
    assert_eq!(leader_after(&mut script, [2; 5], 2000), 0);
    assert_eq!(leader_after(&mut script, [60; 5], 500), 0);
    assert_eq!(script.elections() - before, 2);
}

#[test]
fn a_crowded_node_gives_its_shard_to_the_leading_zone_though_another_is_idler() {
    let leading_zones = vec!["zone0".into()];
    let mut script = Script::new(Scenario { leading_zones, ..Scenario::calm(5, 5, 1) });
    let (leader, neighbour) = (script.replicas(0)[0], script.replicas(0)[1]);
    assert_eq!([leader % 3, neighbour % 3], [0, 0]);
    script.get_busy(neighbour);
    let (opens, before) = (script.opens(neighbour, 400), script.elections());
    for (node, waiting) in [(leader, 60), (neighbour, 12), (1, 2), (2, 2), (4, 2)] {
        script.world.set_load(node, quorate_core::Load::new(10, waiting));
    }
    script.waits_for(neighbour, opens, 10);
    assert_eq!((script.replicas(0)[0], script.elections() - before), (neighbour, 1));
}

#[test]
fn one_slow_disk_costs_one_handover() {
    leadership_leaves(|script, node, slow_ms| script.world.machine(node).slow_disk_ms = slow_ms);
}

#[test]
fn one_slow_link_costs_one_handover() {
    leadership_leaves(|script, node, slow_ms| {
        script.world.machine(node).slow_link_ms = slow_ms / 3
    });
}

#[test]
fn a_node_that_is_a_little_slow_keeps_its_shard_unless_that_lasts() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    let (shard, before) = (script.replicas(0), script.elections());
    for (opens, elections) in [(30, 0), (30, 0), (100, 1)] {
        let (early, late) = (script.opens(shard[1], 10), script.opens(shard[1], opens));
        script.waits_for(shard[1], early, 100);
        script.world.machine(shard[0]).slow_disk_ms = 60;
        script.waits_for(shard[1], late, 100);
        script.world.machine(shard[0]).slow_disk_ms = 0;
        assert_eq!(script.elections() - before, elections);
    }
}

#[test]
fn a_waiting_read_follows_the_leader() {
    for refusals in [true, false] {
        let mut script = Script::new(Scenario { refusals, ..Scenario::calm(15, 5, 3) });
        let shard = script.replicas(0);
        let item = script.open(shard[0], DAY_MS);
        let (committee, subject, id) = (script.name, Subject::Decision, item.id);
        for (ticket, entry) in (0..).zip(script.others(&shard)) {
            let read =
                Request::Item { committee, subject, id, wait_ms: 30_000, generation_id: None };
            script.world.submit(entry, ticket, read);
        }
        script.world.sleep(100);
        script.cut_power(&shard[..1]);
        assert_eq!(script.send(shard[1], item.vote(Choice::Approve)), Ok(Outcome::Approved));
        let (until, mut told) = (script.world.now() + 3000, 0);
        while told < 10 {
            assert!(script.world.now() < until, "{told} of 10 were told; refusals: {refusals}");
            for (_, answer) in script.world.advance(until) {
                assert_eq!(outcome_of(answer.unwrap()), Outcome::Approved);
                told += 1;
            }
        }
    }
}

#[test]
fn a_waiting_read_outlives_the_loss_of_its_frame_or_its_answers() {
    for loses_answer in [false, true] {
        let mut script = Script::new(Scenario::calm(5, 5, 1));
        script.world.keep_frames_in_order();
        let shard = script.replicas(0);
        let (item, committee) = (script.open(shard[0], DAY_MS), script.name);
        let link = if loses_answer { (shard[0], shard[1]) } else { (shard[1], shard[0]) };
        script.world.sleep(200);
        script.world.cuts.insert(link);
        let (subject, id) = (Subject::Decision, item.id);
        script.world.submit(
            shard[1],
            0,
            Request::Item { committee, subject, id, wait_ms: 30_000, generation_id: None },
        );
        script.world.sleep(20);
        assert_eq!(script.send(shard[0], item.vote(Choice::Approve)), Ok(Outcome::Approved));
        script.world.sleep(20);
        script.world.cuts.clear();
        let answers = script.world.advance(script.world.now() + 1200);
        let outcomes = Vec::from_iter(answers.into_iter().map(|it| outcome_of(it.1.unwrap())));
        assert_eq!(outcomes, [Outcome::Approved], "loses its answer: {loses_answer}");
    }
}

#[test]
fn reads_of_a_frozen_shard_go_straight_to_the_witnesses_once_that_is_known() {
    let mut script = Script::new(Scenario::calm(71, 5, 14));
    let mut frozen = script.replicas(0);
    frozen.extend(script.others(&frozen).into_iter().step_by(2).take(30));
    frozen.iter().for_each(|id| script.world.machine(*id).paused_until = u64::MAX / 2);
    script.world.sleep(5000);
    for node in script.others(&frozen).into_iter().take(4) {
        let waits = Vec::from_iter((0..12).map(|_| script.wait_for(node, script.reading())));
        assert!(worst(&waits[6..]) < 500, "node {node}: {waits:?}");
    }
}

#[test]
fn a_busy_leader_that_falls_silent_is_replaced_in_a_quarter_second() {
    for (seed, refusals, most_ms) in
        [(1, true, 60), (2, true, 60), (3, false, 260), (4, false, 260)]
    {
        let mut script = Script::seeded(Scenario { refusals, ..Scenario::calm(5, 5, 1) }, seed);
        let shard = script.replicas(0);
        let opens = script.get_busy(shard[1]);
        script.cut_power(&shard[..1]);
        let wait = worst(&script.waits_for(shard[1], opens, 5));
        assert!(wait <= most_ms, "{wait} ms, with seed {seed}");
    }
}

#[test]
fn a_busy_leader_that_is_cut_off_gives_its_waiting_reads_back() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    let shard = script.replicas(0);
    let (id, committee) = (script.open(shard[0], DAY_MS).id, script.name);
    script.get_busy(shard[1]);
    let read = Request::Item {
        committee,
        subject: Subject::Decision,
        id,
        wait_ms: 30_000,
        generation_id: None,
    };
    script.world.submit(shard[0], 0, read);
    script.world.sleep(20);
    script.world.isolate(&shard[..1]);
    let answers = script.world.advance(script.world.now() + 260);
    assert!(matches!(answers[..], [(0, Err(Failure::Unknown(_)))]), "{answers:?}");
}

#[test]
fn distance_stalls_and_the_end_of_a_burst_cause_no_election() {
    for latency_ms in [1, 40] {
        let mut script = Script::new(Scenario { latency_ms, ..Scenario::calm(5, 5, 1) });
        let (shard, before) = (script.replicas(0), script.elections());
        // Stalls that have been seen make the longer ones bearable.
        let bursts = [0, 150, 250, 350].map(|stall_ms| (stall_ms, script.opens(shard[0], 200)));
        for (stall_ms, opens) in bursts {
            script.waits_for(shard[1], opens, 8);
            script.world.machine(shard[0]).paused_until = script.world.now() + stall_ms;
            script.world.sleep(500);
            assert_eq!(
                script.elections(),
                before,
                "with {latency_ms} ms, and a stall of {stall_ms}"
            );
        }
        for id in script.world.ids() {
            script.world.machine(id).slow_disk_ms = 100;
        }
        let opens = script.opens(shard[1], 100);
        script.waits_for(shard[1], opens, 50);
        assert_eq!(script.elections(), before, "with {latency_ms} ms");
    }
}

#[test]
fn a_disk_that_is_slow_by_turns_gets_the_shard_back_ever_more_seldom() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    let (shard, before) = (script.replicas(0), script.elections());
    for slow_ms in [300, 0].repeat(8) {
        script.world.machine(shard[0]).slow_disk_ms = 0;
        let opens = script.opens(shard[1], if slow_ms > 0 { 30 } else { 120 });
        script.world.machine(shard[0]).slow_disk_ms = slow_ms;
        script.waits_for(shard[1], opens, 100);
    }
    assert!(script.elections() - before <= 5, "{} elections", script.elections() - before);
    script.world.sleep(25_000);
    assert_eq!(script.replicas(0)[0], shard[0]);
}

#[test]
fn a_planned_stop_and_a_return_cost_one_short_handover_each() {
    for nodes in [5, 7] {
        let mut script = Script::new(Scenario::calm(nodes, 5, 1));
        let shard = script.replicas(0);
        let entry = script.others(&shard).pop().unwrap_or(shard[1]);
        let (early, late) = (script.opens(entry, 100), script.opens(entry, 1000));
        script.world.hand_over(shard[0]);
        let mut waits = script.waits_for(entry, early, 5);
        script.restart(&shard[..1]);
        waits.extend(script.waits_for(entry, late, 5));
        assert!(worst(&waits) <= 40, "{} ms, with {nodes} nodes", worst(&waits));
        assert_eq!(script.replicas(0)[0], shard[0]);
    }
}

#[test]
fn a_leader_that_is_back_at_once_with_an_empty_disk_is_not_waited_for() {
    for (refusals, entry) in [(true, 0), (true, 1), (false, 0), (false, 1)] {
        let mut script = Script::new(Scenario { refusals, ..Scenario::calm(5, 5, 1) });
        let shard = script.replicas(0);
        let opens = script.get_busy(shard[1]);
        script.cut_power(&shard[..1]);
        script.world.machine(shard[0]).disk.wipe();
        script.start(&shard[..1]);
        let wait = worst(&script.waits_for(shard[entry], opens, 5));
        assert!(wait <= 100, "{wait} ms through replica {entry}; refusals: {refusals}");
    }
}

#[test]
fn a_lost_nodes_shards_go_one_to_each_heir_that_the_map_names() {
    for seed in 0..3 {
        let mut script = Script::seeded(Scenario::calm(5, 5, 20), seed);
        let before = script.fleet(0).network.shards;
        script.cut_power(&[4]);
        script.world.sleep(200);
        assert!((0..4).all(|node| script.world.metrics(node).unwrap().leading == 5), "seed {seed}");
        for (was, is) in before.iter().zip(script.fleet(0).network.shards) {
            assert_eq!(is.replicas[0], was.replicas[usize::from(was.replicas[0] == 4)]);
        }
    }
}

#[test]
fn a_read_whose_relay_is_frozen_goes_straight_to_the_leader() {
    let mut script = Script::new(Scenario::calm(71, 5, 14));
    let shard = script.replicas(0);
    let frozen = Vec::from_iter(script.others(&shard).into_iter().step_by(3));
    let readers = script.others(&[shard, frozen.clone()].concat());
    frozen.iter().for_each(|id| script.world.machine(*id).paused_until = u64::MAX / 2);
    for (nth, node) in (0..).zip(&readers) {
        script.world.submit(*node, nth, script.reading());
    }
    let (start, mut answered) = (script.world.now(), 0);
    while answered < readers.len() {
        answered += script.world.advance(u64::MAX).into_iter().flat_map(|it| it.1).count();
        let wait = script.world.now() - start;
        assert!(wait <= 500, "{answered} of {} were answered after {wait} ms", readers.len());
    }
}

#[test]
fn a_replica_that_is_still_reading_its_log_back_is_not_handed_the_shard() {
    let mut script = Script::new(Scenario::calm(3, 3, 1));
    let shard = script.replicas(0);
    script.add_history(shard[0], 15);
    script.world.machine(shard[0]).slow_lanes_ms.insert(Lane::Reader, 4000);
    script.restart(&shard[..1]);
    for _ in 0..100 {
        script.world.sleep(100);
        assert_eq!(script.world.metrics(shard[0]).unwrap().leading, 0);
    }
    script.await_that("it led again", |it| it.replicas(shard[1])[0] == shard[0]);
    let (open, _) = script.decision(shard[1]);
    assert!(script.wait_for(shard[1], open) < 100);
}

#[test]
fn a_leader_that_is_cut_from_most_witnesses_still_rotates() {
    let mut script = Script::new(Scenario::calm(7, 3, 1));
    let shard = script.replicas(0);
    let outsiders = script.others(&shard);
    script.world.cuts.extend(outsiders.iter().map(|id| (shard[0], *id)));
    let start = script.world.now();
    script.rotate(shard[1]);
    assert!(script.world.now() - start < 5000);
    let elections = script.elections();
    script.world.sleep(20_000);
    assert_eq!(script.elections(), elections, "the shard went back");
}

#[test]
fn a_fleet_that_is_mostly_down_moves_no_leader() {
    let mut script = Script::new(Scenario::calm(7, 3, 1));
    let shard = script.replicas(0);
    let (_, consent) = script.prepare_rotation(shard[0]);
    script.world.isolate(&shard);
    let elections = script.elections();
    assert!(script.world.call(shard[0], consent.clone()).is_err());
    script.world.sleep(50_000);
    assert_eq!(script.elections(), elections);
    script.world.cuts.clear();
    script.execute(shard[0], consent);
}

#[test]
fn a_shard_stays_with_its_new_leader_while_the_preferred_one_is_a_dead_voter() {
    let mut scenario = Scenario::calm(3, 3, 6);
    scenario.tuning.heal_after_ms = 1500;
    let mut script = Script::new(scenario);
    let nodes = script.replicas(0);
    script.cut_power(&nodes[..1]);
    script.world.sleep(1000);
    let elections = script.elections();
    script.world.sleep(10_000);
    assert_eq!(script.elections(), elections);
}

#[test]
fn a_replica_whose_checkpoints_are_slow_does_not_hold_up_the_shard() {
    let mut scenario = Scenario::calm(3, 3, 1);
    (scenario.tuning.checkpoint_bytes, scenario.tuning.checkpoint_ms) = (500, 300);
    let mut script = Script::new(scenario);
    let nodes = script.replicas(0);
    script.cut_power(&nodes[..1]);
    for _ in 0..8 {
        script.world.sleep(500);
        script.decide(nodes[1]);
    }
    script.world.machine(nodes[0]).slow_lanes_ms.insert(Lane::Background, 4000);
    script.start(&nodes[..1]);
    for open in script.opens(nodes[1], 100) {
        script.world.sleep(200);
        let wait = script.wait_for(nodes[1], open);
        assert!(wait < 2500, "an open waited {wait} ms");
    }
}
