//! A shard that has a quorum serves every node that reaches one of its replicas, whichever links are cut.

use crate::script::Script;
use quorate_protocol::fleet::Order;
use quorate_protocol::*;
use quorate_sim::{Lane, Scenario, operator};

impl Script {
    fn cut_between(&mut self, node: NodeId, others: &[NodeId]) {
        self.world.cuts.extend(others.iter().flat_map(|id| [(*id, node), (node, *id)]));
    }

    /// How often the shard comes to have no leader in so many seconds.
    fn stalls_in(&mut self, seconds: u32) -> usize {
        let leads = |it: &Self, id| it.world.metrics(id).is_some_and(|it| it.leading > 0);
        let is_led = |it: &Self| it.world.ids().any(|id| leads(it, id));
        let stalls = (0..10 * seconds).filter(|_| {
            let was_led = is_led(self);
            self.world.sleep(100);
            was_led && !is_led(self)
        });
        stalls.count()
    }

    /// The one replica that has been elected, whether or not it serves.
    pub fn winner(&self) -> NodeId {
        let leads = |id: &NodeId| self.world.metrics(*id).is_some_and(|it| it.leading > 0);
        self.world.ids().find(leads).expect("a replica leads")
    }
}

/// The old leader alone has the last entry, so only it can win, and it needs every vote.
#[test]
fn a_shard_comes_back_from_a_power_cut_with_a_link_of_its_best_log_broken() {
    for (nodes, ways) in [5, 3].into_iter().flat_map(|it| [0..2, 0..1, 1..2].map(|ways| (it, ways)))
    {
        let mut script = Script::new(Scenario::calm(nodes, nodes, 1));
        let shard = script.replicas(0);
        let open = script.sign_open(shard[0], 60_000).request;
        script.send_to_be_logged(shard[0], &[open], 0);
        script.world.isolate(&shard[..1]);
        script.world.sleep(100);
        script.cut_power(&shard);
        script.world.cuts.clear();
        script.world.cuts.extend(&[(shard[0], shard[1]), (shard[1], shard[0])][ways.clone()]);
        script.start(&shard);
        script.world.sleep(30_000);
        let answer = script.world.call(shard[2], script.reading());
        assert!(answer.is_ok(), "{nodes} nodes, cut in the ways {ways:?}: {answer:?}");
        script.rotate(shard[2]);
        script.world.cuts.clear();
        script.await_standing(shard[1], None);
        assert_eq!(script.read(shard[1]).0, 2);
    }
}

/// Too few have kept running to elect by themselves, or the two that could are cut from each other.
#[test]
fn an_election_by_all_gets_round_a_broken_link_at_a_replica_that_kept_running() {
    // The old leader, in place 0, has the best log and is cut from place 1.
    let restarts: [(u32, &[usize]); 6] =
        [(5, &[2, 3, 4]), (5, &[1, 2, 3]), (5, &[0, 2, 3]), (3, &[1, 2]), (3, &[0, 2]), (3, &[2])];
    for ((nodes, places), ways) in
        restarts.into_iter().flat_map(|it| [0..2, 0..1, 1..2].map(|ways| (it, ways)))
    {
        let mut script = Script::new(Scenario::calm(nodes, nodes, 1));
        let shard = script.replicas(0);
        let restarted = Vec::from_iter(places.iter().map(|place| shard[*place]));
        let open = script.sign_open(shard[0], 60_000).request;
        script.send_to_be_logged(shard[0], &[open], 0);
        shard.iter().for_each(|id| script.world.isolate(&[*id]));
        script.world.sleep(2000);
        script.cut_power(&restarted);
        script.world.cuts.clear();
        script.world.cuts.extend(&[(shard[0], shard[1]), (shard[1], shard[0])][ways.clone()]);
        script.start(&restarted);
        script.world.sleep(30_000);
        let open = script.sign_open(shard[2], 60_000).request;
        let answer = script.world.call(shard[2], open);
        assert!(answer.is_ok(), "{places:?} of {nodes}, cut in the ways {ways:?}: {answer:?}");
        script.rotate(shard[2]);
    }
}

/// The vote of the second replica goes round by the third, and makes it unsure. Entries do not go round.
#[test]
fn two_replicas_that_kept_running_serve_without_the_third_once_their_link_is_mended() {
    for (seed, ways) in (0..4).flat_map(|it| [0..2, 0..1, 1..2].map(|ways| (it, ways))) {
        let answer = open_after_a_relay_that_ran_for(8000, seed, ways.clone());
        assert!(answer.is_ok(), "seed {seed}, cut in the ways {ways:?}: {answer:?}");
    }
}

#[test]
#[should_panic(expected = "open bug K3: ")]
fn so_they_do_if_the_third_dies_before_the_second_has_caught_up() {
    for relay_ms in (0..8000).step_by(250) {
        let answer = open_after_a_relay_that_ran_for(relay_ms, 0, 0..2);
        let waits = matches!(answer, Err(Failure::Unknown(Unknown::WaitingForReplicas { .. })));
        assert!(!waits, "open bug K3: they wait for a relay that ran for {relay_ms} ms");
        answer.unwrap();
    }
}

fn open_after_a_relay_that_ran_for(
    relay_ms: u64,
    seed: u64,
    ways: std::ops::Range<usize>,
) -> Answer {
    let mut script = Script::seeded(Scenario::calm(3, 3, 1), seed);
    let shard = script.replicas(0);
    script.cut_power(&shard[2..]);
    script.approved(shard[0]);
    script.world.cuts.extend(&[(shard[0], shard[1]), (shard[1], shard[0])][ways]);
    script.world.sleep(2000);
    script.start(&shard[2..]);
    script.world.sleep(relay_ms);
    script.cut_power(&shard[2..]);
    script.world.sleep(3000);
    script.world.cuts.clear();
    script.world.sleep(10_000);
    let open = script.sign_open(shard[0], 60_000).request;
    script.world.call(shard[0], open)
}

/// The second replica may hear the leader and say so, though the leader does not hear it.
#[test]
fn a_node_that_is_cut_from_the_leader_goes_round_by_a_follower() {
    for (is_deaf, is_mute) in [(true, false), (false, true), (true, true)] {
        let mut script = Script::new(Scenario::calm(5, 3, 1));
        let shard = script.replicas(0);
        let (leader, entries) = (shard[0], [shard[1], script.others(&shard)[0]]);
        for entry in entries {
            script.world.cuts.extend(is_deaf.then_some((entry, leader)));
            script.world.cuts.extend(is_mute.then_some((leader, entry)));
        }
        for entry in entries {
            let start = script.world.now();
            script.decide(entry);
            script.rotate(entry);
            let wait = script.world.now() - start;
            assert!(wait < 2500, "{wait} ms at node {entry} with {:?}", script.world.cuts);
        }
        assert_eq!(script.winner(), leader);
    }
}

/// The winner of a unanimous election reaches only its fellow replicas. They reach everyone.
/// If it has the longest log, no other can be elected in its place.
#[test]
fn a_sweeping_leader_that_the_fleet_cannot_hear_is_heard_through_its_replicas() {
    for (seed, has_longest_log) in [(0, false), (1, false), (2, true), (3, true)] {
        let mut script = Script::seeded(Scenario::calm(9, 3, 1), seed);
        let shard = script.replicas(0);
        if has_longest_log {
            let (open, _) = script.decision(shard[0]);
            script.send_to_be_logged(shard[0], &[open], 0);
            script.world.isolate(&shard[..1]);
            script.cut_power(&shard[1..]);
            script.world.sleep(100);
            script.world.cuts.clear();
        }
        script.world.isolate(&shard);
        script.restart(&shard);
        script.world.sleep(3000);
        let winner = script.winner();
        script.world.cuts.clear();
        script.cut_between(winner, &script.others(&shard));
        script.world.sleep(6000);
        let (open, _) = script.decision(shard[1]);
        script.world.call(shard[1], open).unwrap();
    }
}

/// The fleet has long been out of every replica's reach.
#[test]
fn a_gate_opens_once_any_one_replica_reaches_the_fleet() {
    for reaching in 0..5 {
        let mut script = Script::new(Scenario::calm(11, 5, 1));
        let shard = script.replicas(0);
        let (_, consent) = script.prepare_rotation(shard[0]);
        script.world.isolate(&shard);
        assert!(script.world.call(shard[0], consent.clone()).is_err());
        script.world.sleep(20_000);
        script.world.cuts.retain(|(from, to)| ![*from, *to].contains(&shard[reaching]));
        let start = script.world.now();
        script.execute(shard[0], consent);
        let wait = script.world.now() - start;
        assert!(wait < 7000, "{wait} ms, by replica {reaching}");
    }
}

#[test]
fn so_does_a_sweep_end() {
    for (reaching, down) in (0..5).flat_map(|it| [(it, 0), (it, 1)]) {
        println!("replica {reaching} reaches the fleet, of which {down} are down");
        // The nodes that keep running are a bare majority.
        let mut script = Script::new(Scenario::calm(11 + 2 * down as u32, 5, 1));
        let shard = script.replicas(0);
        script.rotate(shard[0]);
        let before = script.read(shard[0]);
        script.cut_power(&script.others(&shard)[..down]);
        script.world.isolate(&shard);
        script.world.cuts.retain(|(from, to)| ![*from, *to].contains(&shard[reaching]));
        script.restart(&shard);
        // Until the sweep ends, the witnesses show the old generation, and an open that names it is refused.
        let deadline = script.world.now() + 30_000;
        while script.read(shard[0]) == before {
            assert!(script.world.now() < deadline, "the sweep has not ended");
        }
        script.decide(shard[0]);
    }
}

/// Restarted witnesses ask for the ledger's end by way of one node, which may be any of them.
#[test]
fn witnesses_catch_up_though_one_node_is_cut_from_the_leader() {
    for shards in [1, 2, 3] {
        let mut script = Script::new(Scenario::calm(9, 3, shards));
        let shard = script.replicas(0);
        script.cut_power(&shard[..1]);
        script.world.sleep(2000);
        let leader = script.replicas(shard[1])[0];
        script.cut_between(leader, &shard[..1]);
        script.start(&shard[..1]);
        let outsiders = script.others(&shard);
        script.restart(&outsiders);
        script.rotate(leader);
        assert_eq!(script.replicas(leader)[0], leader);
    }
}

/// Its polls come more often than the others can finish one of their own.
#[test]
fn a_deaf_replica_that_stands_first_keeps_no_other_from_being_elected() {
    for seed in 1..=20 {
        let mut script =
            Script::seeded(Scenario { latency_ms: 120, ..Scenario::calm(3, 3, 1) }, seed);
        let shard = script.replicas(0);
        script.world.cuts.extend([(shard[1], shard[0]), (shard[2], shard[0])]);
        script.world.sleep(5000);
        assert_ne!(script.winner(), shard[0]);
        script.decide(shard[1]);
    }
}

/// Until its shard has left the founders' roster, a new node asks that roster from outside, by way of
/// one founder. Here two of them reach only the new nodes.
#[test]
fn a_new_leader_does_not_ask_the_old_roster_only_through_a_founder_that_is_cut_off() {
    for first in 0..5 {
        let mut script = Script::new(Scenario::calm(5, 5, 11));
        let absent = [first, (first + 2) % 5];
        let present = script.others(&absent);
        absent.iter().for_each(|id| script.world.isolate(&[*id]));
        script.world.sleep(2000);
        let put = [(); 2].map(|()| quorate_sim::node(script.world.add_machine(present.clone())));
        let growth = Order::ChangeRoster { from_version: 0, put: put.to_vec(), remove: vec![] };
        script.order(present[0], growth).unwrap();
        // So that the new nodes lead before any move is witnessed.
        for id in &present {
            script.world.machine(*id).slow_lanes_ms.insert(Lane::Witness, 3000);
        }
        script.world.sleep(3000);
        script.world.machines.iter_mut().for_each(|it| it.slow_lanes_ms.clear());
        script.world.sleep(10_000);
        for shard in 0..11 {
            let topic = Topic::Inbox { key: operator(1).1.key, shard };
            let answer =
                script.world.call(present[0], Request::Pending { topic, after: None, limit: 1 });
            assert!(answer.is_ok(), "shard {shard} without {absent:?}: {answer:?}");
        }
    }
}

/// Six nodes cannot hear the leader. It hears their calls, so it never suspects them for long.
#[test]
fn a_gate_gets_past_deaf_nodes_that_the_leader_still_hears() {
    let wait = longest_rotation_past_deaf_nodes();
    assert!(wait < 7000, "{wait} ms");
}

#[test]
#[should_panic(expected = "open bug M94: ")]
fn it_does_so_before_a_request_times_out() {
    let wait = longest_rotation_past_deaf_nodes();
    assert!(wait < 2000, "open bug M94: a rotation took {wait} ms");
}

fn longest_rotation_past_deaf_nodes() -> u64 {
    let mut script = Script::new(Scenario { latency_ms: 40, ..Scenario::calm(11, 5, 1) });
    let (leader, deaf) = (0, [1, 2, 5, 7, 8, 10]);
    script.world.cuts.extend(deaf.map(|id| (leader, id)));
    for (ticket, node) in (0..1000).zip(deaf.into_iter().cycle()) {
        script.world.submit_after(50 * ticket, node, ticket, script.reading());
    }
    let mut longest = 0;
    for _ in 0..6 {
        let start = script.world.now();
        script.rotate(leader);
        longest = longest.max(script.world.now() - start);
    }
    assert_eq!(script.winner(), leader);
    longest
}

/// The replica that brings the unsure one's polls reaches too few others to win, until a link is mended.
#[test]
fn a_shard_is_handed_over_for_a_cut_voter_only_when_that_helps() {
    for ways in [0..2, 0..1, 1..2] {
        let mut script = Script::new(Scenario::calm(5, 5, 1));
        let [a, b, c, d, e] = script.replicas(0)[..] else { unreachable!() };
        script.cut_power(&[d]);
        script.cut_between(a, &[b]);
        script.world.cuts.extend(&[(c, e), (e, c)][ways.clone()]);
        script.approved(a);
        script.restart(&[b]);
        assert_eq!(script.stalls_in(200), 0, "cut in the ways {ways:?}");
        script.world.cuts.retain(|(from, to)| [*from, *to].contains(&a));
        script.world.sleep(8000);
        script.cut_power(&[e]);
        script.approved(c);
    }
}

#[test]
fn a_shard_is_not_handed_back_to_a_preferred_leader_that_reaches_no_majority() {
    for ways in [0..2, 0..1, 1..2] {
        let mut script = Script::new(Scenario::calm(5, 5, 1));
        let [a, b, c, d, e] = script.replicas(0)[..] else { unreachable!() };
        script.approved(a);
        script.cut_power(&[d, e]);
        script.world.cuts.extend(&[(a, b), (b, a)][ways.clone()]);
        script.world.sleep(8000);
        assert_eq!((script.stalls_in(100), script.winner()), (0, c), "cut in the ways {ways:?}");
        script.world.cuts.clear();
        script.world.sleep(8000);
        assert_eq!(script.winner(), a);
    }
}

/// It reaches a majority, but one of those has a disk that hangs.
#[test]
fn handovers_to_a_preferred_leader_that_loses_become_rare() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    let [a, b, _, d, e] = script.replicas(0)[..] else { unreachable!() };
    script.approved(a);
    script.cut_power(&[d]);
    script.cut_between(a, &[e]);
    script.world.machine(b).slow_lanes_ms.insert(Lane::Log, 1_000_000);
    script.restart(&[b]);
    script.world.sleep(100_000);
    let stalls = script.stalls_in(100);
    assert!(stalls <= 2, "it lost its leader {stalls} times in 100 s");
}

/// Four replicas of five reach each other, and one of them reaches the fifth. Entries take no detour.
#[test]
fn a_shard_comes_back_from_a_power_cut_though_its_best_log_reaches_only_one_replica() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    let shard = script.replicas(0);
    let open = script.sign_open(shard[0], 60_000).request;
    script.send_to_be_logged(shard[0], &[open], 0);
    script.world.isolate(&shard[..1]);
    script.world.sleep(100);
    script.cut_power(&shard);
    script.world.cuts.clear();
    script.world.cuts.extend(shard[2..].iter().flat_map(|id| [(shard[0], *id), (*id, shard[0])]));
    script.start(&shard);
    script.world.sleep(60_000);
    let open = script.sign_open(shard[2], 60_000).request;
    let answer = script.world.call(shard[2], open);
    assert!(answer.is_ok(), "{answer:?}");
}
