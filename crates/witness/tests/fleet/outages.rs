//! Liveness and cost: founding, dead nodes and idle traffic. Times are simulated.

use quorate_protocol::NodeId;
use quorate_protocol::fleet::{LEVEL, Level, OLDEST_LEVEL};
use quorate_witness::{Effect, Event};

use crate::world::{Link, World};

#[test]
fn five_nodes_found_twenty_shards_in_a_few_round_trips() {
    assert!(World::founded(1, 5, 20).now < 50);
}

#[test]
fn one_node_is_a_fleet() {
    let mut world = World::founded(1, 1, 2);
    let head = world.rotate_and_wait(1);
    assert_eq!(world.refresh(0, 1), Some(head));
}

#[test]
fn founding_waits_for_nodes_that_start_late() {
    let mut world = World::new(1, 30, 6);
    for node in world.nodes() {
        world.start(node);
        for shard in 0..6 {
            if world.founding.planned(shard)[0] == node {
                world.elect_unanimously(shard, node);
            }
        }
        world.run(300);
    }
    world.expect_within(1_000, "founding", World::is_settled);
}

#[test]
fn every_survivor_of_a_bare_majority_reads_every_shard() {
    for (nodes, is_silent) in [(15, false), (15, true), (301, false), (301, true)] {
        let mut world = World::founded(1, nodes, 4);
        (0..4).for_each(|shard| _ = world.rotate_and_wait(shard));
        let survivors = nodes / 2..nodes;
        (0..survivors.start).for_each(|node| world.stop(node));
        if is_silent {
            world.isolate(survivors.clone());
        }
        survivors.clone().for_each(|node| _ = world.start_refresh(node, &[0, 1, 2, 3]));
        world.expect_within(5_000, "the reads", |world| !world.is_refreshing());
        let is_whole = |(_, event): &&(NodeId, Event)| matches!(event, Event::Refreshed { heads, .. } if heads.iter().all(|(_, head)| head.is_some()));
        assert_eq!(world.events.iter().filter(is_whole).count(), survivors.len(), "{nodes} nodes");
    }
}

#[test]
fn a_minority_reads_nothing_and_reports_nothing() {
    let mut world = World::founded(1, 15, 1);
    let voters = world.shards[0].placement.voters.clone();
    world.isolate(voters.clone());
    let head = world.rotate(0);
    assert_eq!(world.refresh(voters[1], 0), None);
    assert_ne!(world.shards[0].reported, head);
    world.heal();
    world.expect_within(3_000, "the rotation", |world| world.shards[0].reported == head);
}

#[test]
fn a_paused_relay_delays_no_rotation() {
    let mut world = World::founded(1, 64, 1);
    let leader = world.shards[0].leader.unwrap();
    for node in world.nodes().filter(|&node| node != leader) {
        world.hosts[node as usize].paused_until = world.now + 50;
        world.rotate(0);
        world.expect_within(20, "a rotation", |world| world.shards[0].is_at_rest());
        world.run(60);
    }
}

#[test]
fn a_rotation_costs_two_packets_a_node_for_each_wave_and_idling_one_a_second() {
    assert_costs(OLDEST_LEVEL, 1);
    assert_costs(LEVEL, 2);
}

fn assert_costs(level: Level, waves: u64) {
    let mut world = World::new(1, 301, 20);
    world.level = level;
    let mut world = world.found();
    // A ledger's first record is a founding, and costs a second wave.
    world.rotate_and_wait(0);
    world.expect_within(20_000, "gossip", World::has_converged);
    world.run(10_000);
    let before = world.traffic.packets;
    world.run(10_000);
    let idle = world.traffic.packets;
    assert!(idle - before < 301 * 11, "{} packets", idle - before);

    world.rotate_and_wait(0);
    assert!(world.traffic.packets - idle < waves * (301 * 2 + 20));
    assert!(world.hosts.iter().all(|host| host.peers.len() < 40));
}

#[test]
fn a_survey_lists_those_who_can_be_reached() {
    let mut world = World::founded(1, 100, 1);
    world.nodes().for_each(|node| world.call(node).set_status(vec![node as u8].into()));
    world.isolate(0..10);
    let now = world.now;
    world.call(50).survey(now);
    world.expect_within(2_500, "the survey", |world| !world.events.is_empty());
    let Event::Surveyed { statuses, .. } = &world.events[0].1 else { panic!("{:?}", world.events) };
    assert_eq!(*statuses, Vec::from_iter((10..100).map(|node| (node, vec![node as u8].into()))));
}

#[test]
fn next_hop_reaches_anyone_in_three_hops_around_dead_nodes() {
    let mut world = World::founded(1, 100, 1);
    let (now, dead) = (world.now, 0..20);
    for node in 20..100 {
        dead.clone().for_each(|peer| world.call(node).peer_down(peer));
    }
    for to in 20..100 {
        let end = (0..3).fold(99, |at, _| world.call(at).next_hop(now, to));
        assert_eq!(end, to);
    }
}

#[test]
fn a_full_disk_delays_acknowledgements_until_there_is_room() {
    let mut world = World::founded(1, 5, 1);
    world.hosts.iter().for_each(|host| host.disk.set_capacity(0));
    let head = world.rotate(0);
    world.run(2_000);
    assert_ne!(world.shards[0].reported, head);
    world.hosts.iter().for_each(|host| host.disk.set_capacity(u64::MAX));
    world.expect_within(1_000, "the rotation", |world| world.shards[0].reported == head);
}

/// One of the five reads for all the others, and cannot fetch what it has missed.
#[test]
fn a_full_disk_stops_no_other_nodes_reads() {
    for full in 0..5 {
        let mut world = World::founded(1, 5, 1);
        let other = (full + 1) % 5;
        world.elect(0, other);
        world.hosts[full as usize].disk.set_capacity(0);
        world.rotate_and_wait(0);
        world.isolate([full]);
        world.rotate_and_wait(0);
        let head = world.rotate_and_wait(0);
        world.run(5_000);
        world.heal();
        world.run(5_000);
        assert_eq!(world.refresh(other, 0), Some(head), "node {full} is full");
    }
}

/// Node 0 reads for all the others, and answers pings.
#[test]
fn a_reader_that_hears_no_majority_stops_no_reads() {
    for nodes in [7, 15, 64] {
        for asker in [1, nodes / 2, nodes - 1] {
            let mut world = World::founded(1, nodes, 1);
            let head = world.rotate_and_wait(0);
            world.set_links(move |a, b| {
                if a.min(b) > 0 || [0, asker].contains(&a.max(b)) { Link::Open } else { Link::Cut }
            });
            world.run(5_000);
            for _ in 0..5 {
                assert_eq!(world.refresh(asker, 0), Some(head), "node {asker} of {nodes}");
            }
        }
    }
}

/// The same for a newcomer, while the shard is still with the founders' roster.
#[test]
fn a_reader_that_hears_no_majority_stops_no_newcomers_reads() {
    for (nodes, cut) in [5, 15].into_iter().flat_map(|nodes| (0..nodes).map(move |it| (nodes, it)))
    {
        let mut world = World::founded(1, nodes, 1);
        let new = world.add_host();
        world.start(new);
        world.order_roster(&[new], &[]);
        world.expect_within(10_000, "admission", World::has_converged);
        let head = world.refresh(new, 0).expect("a read with no fault");
        world.set_links(move |a, b| {
            let is_open = a == b || ![a, b].contains(&cut) || [a, b].contains(&new);
            if is_open { Link::Open } else { Link::Cut }
        });
        world.run(5_000);
        for asker in [(cut + 1) % nodes, new, new, new] {
            assert_eq!(world.refresh(asker, 0), Some(head), "node {asker}, past {cut} of {nodes}");
        }
    }
}

/// The reader reaches only one neighbour, and that one only a bridge to the rest.
#[test]
fn a_stand_in_that_hears_no_majority_either_stops_no_reads() {
    for nodes in [7, 15, 64] {
        for (neighbour, bridge) in [(1, 2), (nodes / 2, nodes - 1), (nodes - 1, nodes / 2)] {
            let mut world = World::founded(1, nodes, 1);
            let head = world.rotate_and_wait(0);
            world.set_links(move |a, b| {
                let has = |node| [a, b].contains(&node);
                let is_open = if has(neighbour) { has(0) || has(bridge) } else { !has(0) };
                if is_open || a == b { Link::Open } else { Link::Cut }
            });
            world.run(5_000);
            // In a large fleet it takes a while to find its bridge.
            assert!((0..5).any(|_| world.refresh(neighbour, 0).is_some()), "{nodes} nodes");
            for asker in [neighbour, 5].repeat(5) {
                assert_eq!(world.refresh(asker, 0), Some(head), "node {asker} of {nodes}");
            }
        }
    }
}

/// The first rotation waits for a restarted witness, which must catch up to the second.
#[test]
fn a_witness_catches_up_to_records_queued_behind_an_open_gate() {
    let mut world = World::founded(1, 6, 1);
    world.elect(0, 0);
    (3..6).for_each(|node| world.stop(node));
    world.rotate(0);
    world.run(10);
    world.rotate(0);
    world.start(3);
    world.expect_within(2_000, "both rotations", World::is_settled);
}

/// The same among five. The restarted witness cannot tell half of the fleet of its start until a fourth runs.
#[test]
fn rotations_behind_a_restart_in_a_bare_majority_wait_for_one_more_node() {
    let mut world = World::founded(1, 5, 1);
    world.elect(0, 0);
    (2..5).for_each(|node| world.stop(node));
    world.rotate(0);
    world.run(10);
    world.rotate(0);
    world.start(2);
    assert_eq!(world.run_until(10_000, |world| world.shards[0].is_at_rest()), None);
    world.start(3);
    world.expect_within(2_000, "both rotations", World::is_settled);
}

#[test]
fn a_message_about_an_unknown_shard_is_ignored() {
    let (mut small, mut large) = (World::founded(1, 5, 1), World::founded(1, 5, 9));
    large.restart(0);
    let (now, mut messages) = (large.now, 0);
    while let Some(effect) = large.call(0).poll_effect(now).unwrap() {
        if let Effect::Send { message, .. } = effect {
            small.call(1).handle_message(now, 0, message).unwrap();
            messages += 1;
        }
    }
    small.rotate_and_wait(0);
    assert!(messages > 0 && small.is_settled());
}
