//! Nothing waits for what cannot come, and a leader that cannot do its job lets another lead.

use crate::refills::with_history;
use crate::script::Script;
use quorate_protocol::NodeId;
use quorate_protocol::fleet::Order;
use quorate_sim::{Lane, Scenario};

/// A stand-in starts from a checkpoint at the very end of a voter's log, and takes one more entry.
/// One disk of three is lost, so the stand-in has the best log.
#[test]
fn a_stand_in_that_wins_an_election_can_bring_back_a_voter_whose_log_ends_at_its_base() {
    let mut scenario = Scenario { refusals: false, has_one_zone: true, ..Scenario::calm(4, 3, 1) };
    (scenario.tuning.heal_after_ms, scenario.tuning.checkpoint_ms) = (1500, 300);
    (scenario.tuning.spare_log_bytes, scenario.tuning.consensus.tail_bytes) = (0, 0);
    let mut script = Script::new(scenario);
    let nodes = script.replicas(0);
    let (leader, voter, stand_in) = (nodes[0], nodes[1], script.others(&nodes)[0]);
    script.approved(leader);
    script.world.sleep(2000);
    script.world.lost_pieces = 1.0;
    script.cut_power(&nodes[2..]);
    script.await_that("a stand-in began", |it| it.world.metrics(stand_in).unwrap().shards > 0);
    script.world.machine(voter).slow_lanes_ms.insert(Lane::Background, 600_000);
    script.wipe_disks(&[stand_in]);
    let (open, _) = script.decision(leader);
    script.approved(leader);
    script.world.sleep(1000);
    script.send_to_be_logged(leader, &[open], 0);
    script.start(&[stand_in]);
    script.cut_power(&[voter]);
    script.world.sleep(1000);

    script.wipe_disks(&[leader]);
    script.world.drop_frames();
    script.world.lost_pieces = 0.0;
    script.world.machine(voter).slow_lanes_ms.clear();
    script.start(&nodes);
    script.world.sleep(120_000);
    script.decide(voter);
}

/// The same with a wiped replica, and a voter that has not recorded the commit of that entry.
#[test]
fn it_can_do_so_though_the_voter_has_no_record_of_that_commit() {
    for pause_ms in [0, 300, 600, 2000] {
        let mut scenario = Scenario { refusals: false, ..Scenario::calm(7, 3, 1) };
        scenario.tuning.checkpoint_ms = 300;
        (scenario.tuning.spare_log_bytes, scenario.tuning.consensus.tail_bytes) = (0, 0);
        let mut script = Script::new(scenario);
        let nodes = script.replicas(0);
        let (leader, voter, winner) = (nodes[0], nodes[1], nodes[2]);
        script.approved(leader);
        script.world.sleep(2000);
        script.world.lost_pieces = 1.0;
        script.world.machine(voter).slow_lanes_ms.insert(Lane::Background, 600_000);
        let (open, _) = script.decision(leader);
        script.approved(leader);
        script.world.sleep(pause_ms);
        script.wipe_disks(&[winner]);
        script.send_to_be_logged(leader, &[open], 0);
        script.start(&[winner]);
        script.cut_power(&[voter]);
        script.world.sleep(1000);

        script.wipe_disks(&[leader]);
        script.world.drop_frames();
        script.world.lost_pieces = 0.0;
        script.world.machine(voter).slow_lanes_ms.clear();
        script.start(&nodes);
        script.world.sleep(20);
        let [(commit, last), (base, _)] = [voter, winner].map(|id| {
            let (_, raft) = script.world.core(id).unwrap().replicas().next().unwrap();
            (raft.commit_index(), raft.last_index())
        });
        assert!(commit < last && last == base, "{commit}, {last} and {base}");
        script.world.sleep(30_000);
        script.decide(voter);
        script.world.sleep(10_000);
        for id in nodes {
            assert_eq!(script.world.metrics(id).unwrap().unready, None, "{pause_ms} ms, node {id}");
        }
    }
}

/// Both other voters need entries from before the stand-in's checkpoint, and its copy takes for ever.
#[test]
fn a_stand_in_that_wins_an_election_leaves_the_catching_up_to_a_whole_replica() {
    for seed in 0..10 {
        let mut scenario = Scenario { has_one_zone: true, ..Scenario::calm(4, 3, 1) };
        (scenario.tuning.heal_after_ms, scenario.tuning.checkpoint_ms) = (1500, 300);
        (scenario.tuning.spare_log_bytes, scenario.tuning.consensus.tail_bytes) = (0, 0);
        let mut script = Script::seeded(scenario, seed);
        let nodes = script.replicas(0);
        let (stand_in, old) = (script.others(&nodes)[0], script.back_up(&nodes[1..2]));
        script.world.lost_pieces = 1.0;
        script.cut_power(&nodes[2..]);
        script.approved(nodes[0]);
        script.world.sleep(8000);
        script.cut_power(&nodes);
        script.world.sleep(1000);
        script.restore(&old);
        script.start(&nodes);
        let start = script.world.now();
        script.approved(nodes[0]);
        let wait = script.world.now() - start;
        assert!(wait < 2000, "{wait} ms, with seed {seed}");
        assert_ne!(script.world.metrics(stand_in).unwrap().elections_won, 0, "seed {seed}");
    }
}

/// The last replica has some of the middle of the history. What followed its log is on no disk.
#[test]
fn a_history_is_given_up_though_a_replica_that_cannot_catch_up_was_still_copying() {
    let (mut script, _) = with_history(5, 5, 5);
    script.world.lost_pieces = 1.0;
    script.replace_disk(4);
    script.await_standing(4, Some("copying_history"));
    script.world.sleep(1000);
    script.cut_power(&[4]);
    script.add_history(0, 10);
    script.world.sleep(3000);
    for node in 0..4 {
        script.replace_disk(node);
        script.await_standing(node, Some("copying_history"));
    }
    script.world.lost_pieces = 0.0;
    script.start(&[4]);
    (0..5).for_each(|node| _ = script.await_standing(node, None));
}

/// The second replica has been down for a hundred checkpoints, and takes 100 ms over each.
fn with_a_replica_that_is_far_behind() -> (Script, Vec<NodeId>) {
    let mut scenario = Scenario::calm(3, 3, 1);
    scenario.tuning.checkpoint_ms = 300;
    scenario.tuning.consensus.apply_bytes = 1;
    let mut script = Script::new(scenario);
    let shard = script.replicas(0);
    script.cut_power(&shard[1..2]);
    for _ in 0..100 {
        script.decide(shard[0]);
        script.world.sleep(400);
    }
    script.world.machine(shard[1]).slow_lanes_ms.insert(Lane::Background, 100);
    script.start(&shard[1..2]);
    script.world.sleep(2000);
    (script, shard)
}

/// Gives the second replica the longest log, cuts the leader's power, and times an open.
fn wait_after_electing_it(mut script: Script, shard: &[NodeId]) -> u64 {
    let (open, _) = script.decision(shard[0]);
    script.world.cuts.insert((shard[0], shard[2]));
    script.decide(shard[0]);
    script.cut_power(&shard[..1]);
    script.world.cuts.clear();
    let start = script.world.now();
    script.insist(shard[2], open).unwrap();
    assert_eq!(script.world.metrics(shard[1]).unwrap().elections_won, 1);
    script.world.now() - start
}

#[test]
fn a_winner_that_has_much_left_to_apply_hands_over() {
    let (script, shard) = with_a_replica_that_is_far_behind();
    let wait = wait_after_electing_it(script, &shard);
    assert!(wait < 1000, "{wait} ms");
}

#[test]
fn a_replica_that_has_much_left_to_apply_is_not_ready() {
    let (mut script, shard) = with_a_replica_that_is_far_behind();
    script.await_standing(shard[1], None);
    // So that it has no heir.
    script.world.hand_over(shard[2]);
    let wait = wait_after_electing_it(script, &shard);
    assert!(wait < 2000, "{wait} ms");
}

/// Clients avoid a removed node, and a survey may miss it.
#[test]
fn a_removed_leader_that_nobody_can_replace_hands_over() {
    let mut script = Script::new(Scenario::calm(6, 5, 1));
    let shard = script.replicas(0);
    let removal = Order::ChangeRoster { from_version: 0, put: vec![], remove: vec![shard[0]] };
    let preferred = script.world.first_roster.apply(&removal).unwrap().preferred_leader(0);
    script.cut_power(&[script.others(&shard), vec![preferred]].concat());
    let asked = shard[1..].iter().copied().find(|id| *id != preferred).unwrap();
    script.order(asked, removal).unwrap();
    script.world.sleep(5000);
    assert_ne!(script.winner(), shard[0]);
}

/// The peers of its other shards only greet it once a second, so their round trips are old news.
#[test]
fn a_slow_link_is_noticed_as_soon_by_a_leader_with_many_quiet_peers() {
    for phase_ms in (0..1000).step_by(200) {
        let mut script = Script::new(Scenario::calm(9, 3, 1));
        let shard = script.replicas(0);
        script.world.sleep(phase_ms);
        script.world.machine(shard[0]).slow_link_ms = 250;
        let start = script.world.now();
        script.await_that("it led nothing", |it| it.world.metrics(shard[0]).unwrap().leading == 0);
        let wait = script.world.now() - start;
        assert!(wait <= 2600, "{wait} ms, from {phase_ms} ms into a second");
    }
}

/// A node outside the shard has sent one request to the old leader, and the next is pointed to the new one.
#[test]
fn a_request_follows_the_new_leader_as_soon_as_its_node_has_heard_from_that_one() {
    let mut script = Script::new(Scenario::calm(5, 3, 1));
    let shard = script.replicas(0);
    let entry = script.others(&shard)[0];
    let [first, second] = [(); 2].map(|()| script.decision(entry).0);
    script.world.hand_over(shard[0]);
    script.world.sleep(50);
    script.world.cuts.insert((entry, shard[0]));
    script.world.submit(entry, 1, first);
    script.world.sleep(10);
    script.world.cuts.clear();
    script.world.submit(entry, 2, second);
    let (start, mut answered) = (script.world.now(), 0);
    while answered < 2 {
        answered += script.world.advance(u64::MAX).into_iter().flat_map(|it| it.1).count();
    }
    let wait = script.world.now() - start;
    assert!(wait < 50, "{wait} ms");
}

/// No node can join until the fleet committee's shard serves again.
#[test]
fn a_shard_of_five_is_rebuilt_on_the_four_nodes_that_are_left_and_grows_again() {
    let mut script = Script::new(Scenario::calm(7, 5, 1));
    let dead = script.replicas(0)[..3].to_vec();
    let left = script.others(&dead);
    script.cut_power(&dead);
    script.order(left[0], Order::WriteOff { nodes: dead.clone() }).unwrap();
    let fleet = script.fleet(left[0]);
    let rebuild = |on: &[NodeId]| fleet.rebuild(0, on.to_vec());
    script.await_that("it was lost", |it| it.fleet(left[0]).network.shards[0].lost);
    script.order(left[0], rebuild(&left[1..])).unwrap_err();
    script.order(left[0], rebuild(&left)).unwrap();
    script.rotate(left[0]);

    let put = vec![quorate_sim::node(script.world.add_machine(left.clone()))];
    script.order(left[0], Order::ChangeRoster { from_version: 0, put, remove: dead }).unwrap();
    script.await_that("it had five replicas", |it| it.replicas(left[0]).len() == 5);
    script.decide(left[0]);
}

/// No replica reaches another, so each declines whatever a node outside the shard sends it.
#[test]
fn requests_that_wait_for_a_leader_are_not_sent_over_and_over() {
    const PAYLOAD_BYTES: usize = 50_000;
    let mut script = Script::new(Scenario::calm(5, 3, 1));
    let shard = script.replicas(0);
    let entry = script.others(&shard)[0];
    let payload = quorate_protocol::Payload(vec![7; PAYLOAD_BYTES].into());
    let opens = [(); 20].map(|()| script.sign_open_of(entry, 120_000, payload.clone()));
    script.world.isolate(&shard[..1]);
    script.world.isolate(&shard[1..2]);
    script.world.cuts.retain(|(from, to)| *from != entry && *to != entry);
    script.world.sleep(2000);
    let before = script.world.bytes_sent;
    (0..)
        .zip(&opens)
        .for_each(|(ticket, it)| script.world.submit(entry, ticket, it.request.clone()));
    script.world.sleep(500);
    let copies = (script.world.bytes_sent - before) as usize / (opens.len() * PAYLOAD_BYTES);
    assert!(copies < 10, "each was sent {copies} times");

    script.world.cuts.clear();
    let mut answers = Vec::new();
    while answers.len() < opens.len() {
        answers.extend(script.world.advance(u64::MAX));
    }
    assert!(answers.iter().all(|(_, answer)| answer.is_ok()), "{answers:?}");
}

/// The status judges health, and whether another node may stop, by these fields.
#[test]
fn a_node_whose_witness_cannot_sync_is_not_ready() {
    let mut script = Script::new(Scenario::calm(3, 3, 1));
    script.world.machine(2).slow_lanes_ms.insert(Lane::Witness, 30_000);
    script.rotate(0);
    script.world.sleep(10_000);
    assert_eq!(script.world.metrics(2).unwrap().unready, Some("disk_stalled"));
    assert!(script.fleet(0).reports.iter().any(|it| it.node == 2 && !it.witness_sure));
    script.world.machine(2).slow_lanes_ms.clear();
    script.await_standing(2, None);
}

/// Seed 711692. A quiet shard may take no checkpoint for half a minute.
#[test]
fn a_proposal_that_is_over_frees_its_authors_place_before_any_checkpoint() {
    let mut scenario = Scenario::calm(3, 3, 1);
    scenario.limits.proposals_per_member = 2;
    (scenario.tuning.checkpoint_ms, scenario.tuning.checkpoint_bytes) = (3_600_000, 1 << 30);
    let mut script = Script::new(scenario);
    for _ in 0..2 {
        script.propose_for(0, 5000, |_| {});
    }
    script.world.sleep(6000);
    script.rotate(0);
}

/// No heir would do better.
#[test]
fn references_do_not_wait_for_checkpoints_when_the_retention_drops_older_history() {
    let mut scenario =
        Scenario { sync_ms: 50, retention_ms: Some(100_000), ..Scenario::calm(5, 5, 2) };
    (scenario.tuning.checkpoint_ms, scenario.tuning.checkpoint_bytes) = (300, 500);
    let mut script = Script::new(scenario);
    for number in 0..300 {
        if number == 200 {
            for id in script.world.ids() {
                script.world.machine(id).slow_lanes_ms.insert(Lane::Background, 700);
            }
        }
        let began = script.world.now();
        script.ended(0, &format!("w/{number}"), quorate_protocol::Choice::Approve);
        let took_ms = script.world.now() - began;
        assert!(took_ms < 2000, "a decision took {took_ms} ms");
        script.world.sleep(300);
    }
}

/// The longest of 300 decisions with references, while each job for a checkpoint takes `lag_ms` longer.
fn ms_of_a_reference_behind_checkpoints(state_bytes: u64, lag_ms: u64) -> u64 {
    let mut scenario = Scenario { sync_ms: 50, ..Scenario::calm(5, 5, 2) };
    (scenario.tuning.checkpoint_ms, scenario.tuning.checkpoint_bytes) = (300, 500);
    scenario.tuning.state_bytes = state_bytes;
    let mut script = Script::new(scenario);
    for id in script.world.ids() {
        script.world.machine(id).slow_lanes_ms.insert(Lane::Background, lag_ms);
    }
    let mut longest_ms = 0;
    for number in 0..300 {
        let began = script.world.now();
        script.ended(0, &format!("w/{number}"), quorate_protocol::Choice::Approve);
        longest_ms = longest_ms.max(script.world.now() - began);
        if longest_ms >= 2000 {
            break;
        }
        script.world.sleep(300);
    }
    longest_ms
}

#[test]
#[should_panic(expected = "open bug J27: ")]
fn references_do_not_wait_for_checkpoints_on_nodes_with_little_memory() {
    assert!(ms_of_a_reference_behind_checkpoints(1 << 30, 700) < 2000);
    assert!(ms_of_a_reference_behind_checkpoints(200 << 10, 0) < 2000);
    let took_ms = ms_of_a_reference_behind_checkpoints(200 << 10, 700);
    assert!(took_ms < 2000, "open bug J27: a decision took {took_ms} ms");
}

#[test]
fn references_do_not_wait_if_every_replica_has_checkpoints_to_store() {
    let mut scenario = Scenario { sync_ms: 50, ..Scenario::calm(5, 5, 2) };
    (scenario.tuning.checkpoint_ms, scenario.tuning.checkpoint_bytes) = (300, 500);
    let mut script = Script::new(scenario);
    for id in script.world.ids() {
        script.world.machine(id).slow_lanes_ms.insert(Lane::Background, 700);
    }
    for number in 0..300 {
        let began = script.world.now();
        script.ended(0, &format!("w/{number}"), quorate_protocol::Choice::Approve);
        let took_ms = script.world.now() - began;
        assert!(took_ms < 2000, "a decision took {took_ms} ms");
        script.world.sleep(300);
    }
}
