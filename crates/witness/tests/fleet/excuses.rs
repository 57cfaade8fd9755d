//! Sweeps and gates of a ledger that has excused a node.
//!
//! The world itself fails a test when a reported record is lost or the ledger forks.

use quorate_protocol::NodeId;
use quorate_protocol::fleet::Order;
use quorate_protocol::ledger::{Placement, Record};

use crate::world::shard::Phase;
use crate::world::{World, fixtures};

const E: NodeId = 4;

/// Five nodes, and one shard on the first three of them.
fn five_nodes() -> World {
    let mut world = World::founded(1, 5, 1);
    world.elect(0, 0);
    move_to(&mut world, &[0, 1, 2]);
    world
}

fn with_e_excused() -> World {
    let mut world = five_nodes();
    excuse(&mut world, &[E]);
    world.expect_within(10_000, "the excuse", World::has_converged);
    world
}

fn move_to(world: &mut World, voters: &[NodeId]) {
    let version = world.shards[0].placement.version + 1;
    world.shards[0].placement = Placement { version, ..Placement::first(0, voters) };
    world.append(0, Record::Placement(world.shards[0].placement.clone()));
    world.expect_within(10_000, "the move", World::has_converged);
}

fn excuse(world: &mut World, nodes: &[NodeId]) {
    world.append(0, Record::Excused(nodes.iter().copied().collect()));
}

fn cut_power(world: &mut World) {
    world.nodes().for_each(|node| world.stop(node));
    world.drop_packets_in_flight();
    world.heal();
    world.lose_records(0, 0);
}

/// Starts all but E, and says whether a sweep then ends.
fn sweeps_without_e(world: &mut World) -> bool {
    world.nodes().filter(|it| *it != E).for_each(|node| world.start(node));
    world.elect_unanimously(0, 2);
    world.run(10_000);
    world.shards[0].phase != Phase::Sweeping
}

#[test]
fn a_sweep_does_without_a_node_from_its_excuse_until_its_return() {
    let mut world = with_e_excused();
    world.stop(E);
    let head = world.rotate_and_wait(0);
    cut_power(&mut world);
    (0..2).for_each(|node| world.hosts[node].disk.wipe());
    assert!(sweeps_without_e(&mut world));
    assert_eq!(world.shards[0].head(), head);

    excuse(&mut world, &[]);
    world.expect_within(10_000, "the return", World::has_converged);
    cut_power(&mut world);
    assert!(!sweeps_without_e(&mut world));
    assert_eq!(world.witness(2).unheard(0), [E].into());
}

#[test]
fn a_sweep_waits_for_all_the_others() {
    let mut world = with_e_excused();
    cut_power(&mut world);
    (0..3).for_each(|node| world.start(node));
    world.elect_unanimously(0, 2);
    world.run(10_000);
    assert_eq!(world.shards[0].phase, Phase::Sweeping);
    assert_eq!(world.witness(2).unheard(0), [3].into());
}

/// A record reaches nodes 0, 1 and E, and the first two then go back.
fn lose_what_only_e_keeps(append: impl Fn(&mut World)) {
    let mut world = with_e_excused();
    let old = [0, 1].map(|node| world.hosts[node].disk.snapshot());
    world.isolate([0, 1, E]);
    append(&mut world);
    world.run(5_000);
    cut_power(&mut world);
    (0..2).for_each(|node| world.hosts[node].disk.restore(&old[node]));
    assert!(sweeps_without_e(&mut world));
}

#[test]
fn no_record_passes_on_an_excused_node() {
    lose_what_only_e_keeps(|world| _ = world.rotate(0));
}

#[test]
fn its_return_does_not_either() {
    lose_what_only_e_keeps(|world| excuse(world, &[]));
}

/// Were a ballot won on nodes 0, 1 and E, then E could come back with it after a lower one had reported an epoch.
#[test]
fn no_ballot_is_won_on_an_excused_node() {
    let mut world = with_e_excused();
    world.isolate([0, 1, E]);
    world.elect_unanimously(0, 0);
    world.run(10_000);
    assert_eq!(world.shards[0].phase, Phase::Sweeping);
}

/// Only node 3 stores the excuse. A later ballot's rotation passes on 0, 1 and E, and the first two go back.
#[test]
fn an_orphaned_excuse_excuses_nobody() {
    let mut world = five_nodes();
    let (old, length) = ([0, 1].map(|it| world.hosts[it].disk.snapshot()), world.shards[0].head());
    world.isolate([3]);
    world.call(0).stop_leading(0);
    world.elect(0, 3);
    excuse(&mut world, &[E]);
    world.run(1_000);
    world.stop(3);
    world.isolate([0, 1, E]);
    world.lose_records(0, length.length);
    world.elect_unanimously(0, 0);
    world.expect_within(10_000, "a new ballot", |world| world.shards[0].is_serving());
    let head = world.rotate_and_wait(0);

    cut_power(&mut world);
    (0..2).for_each(|node| world.hosts[node].disk.restore(&old[node]));
    assert!(!sweeps_without_e(&mut world));
    world.start(E);
    world.expect_within(20_000, "the sweep", |world| world.shards[0].is_serving());
    assert_eq!(world.shards[0].head(), head);
}

#[test]
fn a_sweep_hears_an_excused_node_to_which_its_shard_has_moved() {
    let mut world = with_e_excused();
    move_to(&mut world, &[0, 2, E]);
    cut_power(&mut world);
    assert!(!sweeps_without_e(&mut world));
    assert_eq!(world.witness(2).unheard(0), [E].into());
}

/// Every other disk goes back, and the shard's log knows that a later record was witnessed.
#[test]
fn a_sweep_that_finds_too_little_waits_for_an_excused_node() {
    let mut world = with_e_excused();
    let old = [0, 1, 2, 3].map(|node| world.hosts[node].disk.snapshot());
    let head = world.rotate_and_wait(0);
    world.expect_within(10_000, "gossip", World::has_converged);
    world.nodes().for_each(|node| world.stop(node));
    (0..4).for_each(|node| world.hosts[node].disk.restore(&old[node]));
    world.drop_packets_in_flight();
    assert!(!sweeps_without_e(&mut world));
    world.start(E);
    world.expect_within(20_000, "the sweep", |world| world.shards[0].is_serving());
    assert_eq!(world.witness(2).witnessed(0).head(), head);
}

#[test]
fn each_write_off_lets_an_excused_node_count() {
    let mut world = with_e_excused();
    [2, 3].into_iter().for_each(|node| world.stop(node));
    let head = world.rotate(0);
    world.run(5_000);
    assert_ne!(world.shards[0].reported, head);
    let now = world.now;
    world.call(0).add_order(now, fixtures::signed(Order::WriteOff { nodes: vec![3] }));
    world.expect_within(10_000, "the rotation", |world| world.shards[0].reported == head);
}

#[test]
fn a_change_of_roster_ends_an_excuse() {
    let mut world = with_e_excused();
    let newcomers = Vec::from_iter((0..2).map(|_| world.add_host()));
    newcomers.iter().for_each(|&node| world.start(node));
    world.order_roster(&newcomers, &[]);
    world.expect_within(10_000, "admission", World::has_converged);
    world.append(0, Record::Witnesses(1));
    world.expect_within(10_000, "the change", World::has_converged);
    let view = world.witness(0).witnessed(0);
    assert_eq!((view.excused(), view.absentees()), (&[].into(), &[E].into()));
    cut_power(&mut world);
    assert!(!sweeps_without_e(&mut world));
}

/// The change of witnesses passes on 0, 1, 2 and E, of seven nodes. The first three then go back.
#[test]
fn a_sweep_waits_for_an_excused_node_once_there_is_a_newer_roster() {
    let mut world = with_e_excused();
    let newcomers = Vec::from_iter((0..2).map(|_| world.add_host()));
    newcomers.iter().for_each(|&node| world.start(node));
    world.order_roster(&newcomers, &[]);
    world.expect_within(10_000, "admission", World::has_converged);
    let old = [0, 1, 2].map(|node| world.hosts[node].disk.snapshot());
    world.isolate([0, 1, 2, E]);
    world.append(0, Record::Witnesses(1));
    let head = world.rotate_and_wait(0);

    cut_power(&mut world);
    (0..3).for_each(|node| world.hosts[node].disk.restore(&old[node]));
    assert!(!sweeps_without_e(&mut world));
    world.start(E);
    world.expect_within(20_000, "the sweep", |world| world.shards[0].is_serving());
    assert_eq!(world.shards[0].head(), head);
}

#[test]
fn a_witness_keeps_only_the_last_excuse_in_memory() {
    let mut world = five_nodes();
    for round in 0..100 {
        excuse(&mut world, &[3 + round % 2]);
        world.run(50);
    }
    world.expect_within(10_000, "gossip", World::has_converged);
    world.restart(1);
    excuse(&mut world, &[3]);
    world.expect_within(10_000, "a restart", World::has_converged);
    for view in [0, 1].map(|node| world.witness(node).witnessed(0)) {
        let kept = view.landmarks().filter(|it| matches!(it, Record::Excused(_)));
        assert_eq!((kept.count(), view.excused()), (1, &[3].into()));
    }
}
