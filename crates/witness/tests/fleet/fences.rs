//! A move from nodes 0, 1 and 2 to nodes 0, 7 and 8 loses the last two, as its leader 0 ends it.

use quorate_protocol::fleet::{Order, SignedOrder};
use quorate_protocol::ledger::{Ballot, Head, Placement, Record};
use quorate_witness::Event;

use crate::world::{World, fixtures};

const FENCER: u32 = 3;

fn step(version: u64, voters: &[u32], outgoing: &[u32]) -> Record {
    let (voters, outgoing) = (voters.to_vec(), outgoing.to_vec());
    Record::Placement(Placement { lineage: 0, version, voters, outgoing })
}

/// Everyone knows that the joint step is witnessed.
fn joint() -> (World, Head) {
    let mut world = World::founded(1, 9, 1);
    world.elect(0, 0);
    let joint = world.append(0, step(1, &[0, 7, 8], &[0, 1, 2]));
    world.expect_within(10_000, "gossip", World::has_converged);
    (world, joint)
}

fn end(world: &mut World) -> Head {
    let end = world.append(0, step(2, &[0, 7, 8], &[]));
    world.run(100);
    end
}

fn order() -> SignedOrder {
    fixtures::signed(Order::WriteOff { nodes: vec![7, 8] })
}

fn write_off(world: &mut World) {
    world.lose_records(0, u64::MAX);
    [7, 8].into_iter().for_each(|node| world.stop(node));
    let now = world.now;
    world.call(FENCER).add_order(now, order());
    world.call(FENCER).fence_broken_moves(now);
    assert!(world.witness(FENCER).is_fencing());
    world.run(5_000);
}

fn held(world: &World) -> Vec<Head> {
    (0..7).map(|node| world.witness(node).accepted(0).head()).collect()
}

#[test]
fn an_end_that_the_fence_missed_leaves_its_last_holder() {
    let (mut world, joint) = joint();
    let ballot = world.witness(FENCER).witnessed_ballot(0);
    world.isolate([0]);
    let end = end(&mut world);
    write_off(&mut world);
    assert_eq!(held(&world)[..2], [end, joint]);
    let next = Ballot { tiebreak: ballot.tiebreak | u64::from(u32::MAX), ..ballot };
    assert_eq!(ballot.tiebreak as u32, 0, "a sweep leaves those bits clear");
    assert_eq!(world.witness(FENCER).witnessed_ballot(0), next, "no sweep can come between");

    world.stop(0);
    world.heal();
    world.start(0);
    world.run(10_000);
    assert_eq!(held(&world), [joint; 7]);
}

#[test]
fn a_fence_keeps_an_end_that_passed_the_gate_unknown_to_it() {
    let (mut world, _) = joint();
    world.isolate([FENCER, 4, 5, 6]);
    let end = end(&mut world);
    world.expect_within(10_000, "the gate", |world| world.shards[0].reported == end);
    world.drop_packets_in_flight();
    world.isolate([0, 1]);
    write_off(&mut world);
    assert!(!world.witness(FENCER).is_fencing());
    assert_eq!(world.refresh(4, 0), Some(end));
}

/// Its replica wins the election before its witness has heard of the fence.
#[test]
fn the_last_holder_of_a_void_end_can_sweep_to_go_back() {
    let (mut world, joint) = joint();
    world.isolate([0]);
    end(&mut world);
    write_off(&mut world);
    world.restart(0);
    let (now, Record::Placement(placement)) = (world.now, step(1, &[0, 7, 8], &[0, 1, 2])) else {
        unreachable!()
    };
    world.call(0).add_order(now, order());
    world.call(0).sweep(now, 0, placement, 0);
    world.run(100);
    world.heal();
    world.run(10_000);
    let found = |(_, it): &(_, Event)| matches!(it, Event::Swept { best, .. } if *best == joint);
    assert!(world.events.iter().any(found));
}

/// They may have acknowledged the end, and lost it. No poll waits for its last holder.
#[test]
fn witnesses_that_have_restarted_raise_no_fence() {
    let (mut world, _) = joint();
    world.isolate([0, 8]);
    let end = end(&mut world);
    world.run(5_000);
    [0, 8].into_iter().for_each(|node| world.stop(node));
    world.lose_records(0, u64::MAX);
    world.heal();
    world.restart_wiped(0);
    (1..7).for_each(|node| world.restart(node));
    write_off(&mut world);
    world.start(8);
    world.run(20_000);
    assert_eq!(held(&world), [end; 7]);
}

/// The shard has since moved on, and its leader still publishes under the same ballot.
#[test]
fn a_fence_from_a_node_that_lags_leaves_a_living_shard_its_ballot() {
    let (mut world, _) = joint();
    let ballot = world.witness(FENCER).witnessed_ballot(0);
    world.isolate([FENCER]);
    end(&mut world);
    world.append(0, step(3, &[0, 1, 2], &[0, 7, 8]));
    let home = world.append(0, step(4, &[0, 1, 2], &[]));
    world.expect_within(10_000, "the gate", |world| world.shards[0].reported == home);
    world.run(5_000);
    world.heal();
    write_off(&mut world);
    assert!(!world.witness(FENCER).is_fencing());
    assert!((0..7).all(|node| world.witness(node).witnessed_ballot(0) == ballot));
}

/// Says whether the sweep wins its ballot.
fn sweep(world: &mut World, node: u32, under: Record) -> bool {
    let (now, Record::Placement(placement)) = (world.now, under) else { unreachable!() };
    world.events.clear();
    world.call(node).sweep(now, 0, placement, 0);
    world.run(1_000);
    has_swept(world)
}

fn has_swept(world: &World) -> bool {
    world.events.iter().any(|(_, it)| matches!(it, Event::Swept { .. }))
}

/// The new voters elected one of their own, which died with its promises.
#[test]
fn a_fence_gets_past_the_promise_to_a_leader_of_the_lost_voters() {
    for under in [step(1, &[0, 7, 8], &[0, 1, 2]), step(2, &[0, 7, 8], &[])] {
        let (mut world, joint) = joint();
        world.isolate([0]);
        end(&mut world);
        world.lose_records(0, u64::MAX);
        assert!(sweep(&mut world, 7, under));
        write_off(&mut world);
        world.stop(0);
        world.heal();
        world.start(0);
        world.run(10_000);
        assert_eq!(held(&world), [joint; 7]);
    }
}

/// That leader lives, and could make a forgetful witness sure.
#[test]
fn no_fence_outbids_a_leader_that_goes_back() {
    let (mut world, _) = joint();
    world.lose_records(0, u64::MAX);
    [7, 8].into_iter().for_each(|node| world.stop(node));
    let (now, round) = (world.now, world.witness(1).witnessed_ballot(0).round);
    world.call(1).add_order(now, order());
    assert!(sweep(&mut world, 1, step(1, &[0, 7, 8], &[0, 1, 2])));
    world.run(20_000);
    assert!((0..7).all(|node| world.witness(node).witnessed_ballot(0).round == round));
}

/// A deposed leader's higher bid has reached only its own witness.
#[test]
fn no_fence_follows_a_stray_promise_past_a_leader_that_goes_back() {
    let (mut world, _) = joint();
    world.lose_records(0, u64::MAX);
    [7, 8].into_iter().for_each(|node| world.stop(node));
    world.isolate([2]);
    // Each try raises its round.
    (0..3).for_each(|_| assert!(!sweep(&mut world, 2, step(2, &[0, 7, 8], &[]))));
    world.call(2).stop_leading(0);
    let (now, round) = (world.now, world.witness(1).witnessed_ballot(0).round);
    world.call(1).add_order(now, order());
    assert!(sweep(&mut world, 1, step(1, &[0, 7, 8], &[0, 1, 2])));
    world.heal();
    world.run(20_000);
    assert!((0..7).all(|node| world.witness(node).witnessed_ballot(0).round == round));
}

/// The order is untrue, and the leader that it deposes has not heard of it.
#[test]
fn no_sweep_under_the_lost_voters_outbids_a_fence() {
    for under in [step(1, &[0, 7, 8], &[0, 1, 2]), step(2, &[0, 7, 8], &[])] {
        let (mut world, _) = joint();
        world.isolate([2]);
        write_off(&mut world);
        world.heal();
        assert!(world.witness(2).written_off().is_empty());
        sweep(&mut world, 2, under);
        world.run(20_000);
        let news = world.events.iter().position(|it| matches!(it, (2, Event::OrdersChanged)));
        world.events.truncate(news.expect("it hears of the order"));
        assert!(!has_swept(&world));
    }
}
