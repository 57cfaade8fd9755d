//! What a calm rotation costs a large fleet, whose waves each leave some nodes in reserve.

use quorate_protocol::ledger::{Head, Placement, Record};
use quorate_protocol::{NodeId, ShardId};

use crate::world::{Traffic, World};

const NODES: u32 = 400;
const SHARDS: u32 = 10;
/// An origin's second try comes no sooner.
const FIRST_TRY_MS: u64 = 300 + NODES as u64;

fn fleet() -> World {
    let mut world = World::founded(1, NODES, SHARDS);
    (0..SHARDS).for_each(|shard| _ = (world.seal(shard), world.run(200)));
    world.run(20_000);
    world
}

fn await_showing(world: &mut World, shard: ShardId, head: Head) -> u64 {
    world.expect_within(5000, "the rotation", |it| it.shards[shard as usize].shown == head)
}

fn holders(world: &World, shard: ShardId, head: Head) -> Vec<NodeId> {
    Vec::from_iter(world.nodes().filter(|it| world.witness(*it).accepted(shard).head() == head))
}

#[test]
fn a_calm_rotation_costs_a_node_three_syncs_in_two_and_reaches_every_one() {
    let mut world = fleet();
    for rotate in [World::rotate, World::seal] {
        world.traffic = Traffic::default();
        for shard in 0..SHARDS {
            let head = rotate(&mut world, shard);
            await_showing(&mut world, shard, head);
            assert_eq!(holders(&world, shard, head).len(), NODES as usize);
            world.run(200);
        }
        let each = world.traffic.syncs as f64 / f64::from(NODES * SHARDS);
        assert!(each < 1.6, "{each} syncs");
    }
}

/// The leader activates a seal, and reveals any epoch, only once most of them hold it.
#[test]
fn the_first_wave_leaves_none_of_the_shards_replicas_in_reserve() {
    let mut world = fleet();
    for shard in 0..SHARDS {
        let head = world.seal(shard);
        world.expect_within(100, "the first wave", |it| it.shards[shard as usize].active() == head);
        let holders = holders(&world, shard, head);
        assert!(holders.len() < NODES as usize * 4 / 5);
        let voters = &world.shards[shard as usize].placement.voters;
        assert!(voters.iter().all(|it| holders.contains(it)), "shard {shard}");
        world.run(200);
    }
}

#[test]
fn a_move_is_announced_to_every_node() {
    let mut world = fleet();
    let placement = Placement { version: 1, ..world.shards[0].placement.clone() };
    world.rotate(0);
    let head = world.append(0, Record::Placement(placement));
    world.run(40);
    assert!(world.nodes().all(|it| world.witness(it).witnessed(0).head() == head));
}

/// Three quarters of the other nodes are then too few for a majority.
#[test]
fn the_reserve_is_called_long_before_a_second_try_if_two_nodes_in_five_are_slow_or_dead() {
    let mut world = fleet();
    world.sync_ms = |rng| if rand::Rng::random_ratio(rng, 2, 5) { 2 * FIRST_TRY_MS } else { 2 };
    let longest_ms = |world: &mut World| {
        let waits = (0..SHARDS).map(|shard| {
            world.run(10 * FIRST_TRY_MS);
            let head = world.seal(shard);
            let is_stored = |it: &World| it.shards[shard as usize].reported == head;
            world.expect_within(5000, "the first wave", is_stored)
        });
        waits.max().unwrap()
    };
    let slow_ms = longest_ms(&mut world);

    world.sync_ms = |_| 2;
    let leads = |world: &World, node| world.shards.iter().any(|it| it.leader == Some(node));
    let dead = Vec::from_iter(world.nodes().filter(|it| it % 5 < 2 && !leads(&world, *it)));
    dead.into_iter().for_each(|node| world.stop(node));
    let dead_ms = longest_ms(&mut world);
    assert!(slow_ms.max(dead_ms) < FIRST_TRY_MS / 3, "{slow_ms} and {dead_ms} ms");
}
