//! What a storm of rotations costs each witness, and what becomes of it without its collector.

use quorate_protocol::ledger::{Head, Record};
use quorate_protocol::{NodeId, ShardId};
use rand::Rng;

use crate::world::{Link, Traffic, World};

const SHARDS: u32 = 60;

fn fleet(nodes: u32) -> World {
    let mut world = World::founded(1, nodes, SHARDS);
    (0..SHARDS).for_each(|shard| _ = world.rotate_and_wait(shard));
    world.tick_ms = 2;
    world.run(5000);
    world
}

/// Rotates for a second, and returns how long the last rotation then took.
fn storm(world: &mut World, per_second: u32) -> u64 {
    storm_of(world, per_second, World::rotate)
}

fn storm_of(world: &mut World, per_second: u32, rotate: fn(&mut World, ShardId) -> Head) -> u64 {
    for ms in 0..1000 {
        let due = ms * per_second / 1000..(ms + 1) * per_second / 1000;
        due.for_each(|nth| _ = rotate(world, nth % SHARDS));
        world.run(1);
    }
    world.expect_within(10_000, "the storm", |it| it.shards.iter().all(|it| it.is_at_rest()))
}

#[test]
fn twenty_five_times_the_rotations_cost_at_most_half_as_many_packets_and_syncs_again() {
    let mut world = fleet(300);
    let [slow, fast] = [100, 2500].map(|rate| {
        storm(&mut world, rate);
        world.traffic = Traffic::default();
        let tail_ms = storm(&mut world, rate);
        let Traffic { packets, syncs, .. } = world.traffic;
        println!("{rate}/s: {} packets, {} syncs, {tail_ms} ms", packets / 300, syncs / 300);
        [packets, syncs]
    });
    assert!([0, 1].iter().all(|&at| 2 * fast[at] <= 3 * slow[at]));
}

/// Most nodes of so small a fleet lead a shard, and sync its records out of turn.
#[test]
fn a_storm_of_seals_costs_fewer_syncs_and_at_most_half_as_many_packets_again() {
    let mut world = fleet(100);
    let [plain, sealed] = [World::rotate, World::seal].map(|rotate| {
        storm_of(&mut world, 500, rotate);
        world.traffic = Traffic::default();
        storm_of(&mut world, 500, rotate);
        [world.traffic.syncs, world.traffic.packets]
    });
    assert!(
        10 * sealed[0] <= 9 * plain[0] && 2 * sealed[1] <= 3 * plain[1],
        "{plain:?} {sealed:?}"
    );
}

#[test]
fn a_lone_rotation_waits_for_no_turn_once_the_storm_is_over() {
    let mut world = fleet(100);
    let slowest = |world: &mut World| {
        let each = (0..20).map(|shard| {
            world.run(501);
            let began = world.now;
            world.rotate_and_wait(shard);
            world.now - began
        });
        each.max().unwrap()
    };
    let before = slowest(&mut world);
    storm(&mut world, 500);
    // It takes one wave to be accepted, and one to be announced.
    assert!(before < 2 * 24 && slowest(&mut world) <= before + world.tick_ms);
}

/// A fleet that is large enough for slow turns, which are 96 ms apart.
fn large_fleet() -> World {
    let mut world = World::founded(1, 1152, 10);
    (0..10).for_each(|shard| _ = world.rotate_and_wait(shard));
    world.tick_ms = 2;
    world.run(5000);
    world
}

type Deed = fn(&mut World, ShardId) -> Head;

fn tick(world: &mut World, shard: ShardId) -> Head {
    world.append(shard, Record::Ticks(1))
}

fn wait_for(world: &mut World, shard: ShardId) -> u64 {
    world.expect_within(1000, "the gate", |it| it.shards[shard as usize].is_at_rest())
}

#[test]
fn ticks_share_slow_turns_in_a_large_fleet_and_hold_up_no_rotation() {
    let mut world = large_fleet();
    world.rotate(0);
    let calm_ms = wait_for(&mut world, 0);
    world.run(500);
    tick(&mut world, 0);
    assert!(wait_for(&mut world, 0) <= calm_ms + 24, "a lone tick waits for no slow turn");

    // Too few for a storm, so each used to cost every node a sync.
    world.traffic = Traffic::default();
    for nth in 0..30 {
        tick(&mut world, nth % 10);
        world.run(32);
    }
    assert!(wait_for(&mut world, 9) <= calm_ms + 96);
    let syncs = world.traffic.syncs / 1152;
    assert!(syncs <= 13, "{syncs} syncs for 30 ticks");

    // The rotation comes after a tick, or a tick comes while the rotation has yet to be announced.
    for rotate in [World::rotate, World::seal] {
        let mut wait = |deeds: &[Deed], rotation: usize| {
            // The next slow turn is then as far off as it can be.
            tick(&mut world, 1);
            wait_for(&mut world, 1);
            let began = world.now;
            let heads = Vec::from_iter(deeds.iter().map(|it| (it(&mut world, 0), world.run(4)).0));
            while world.shards[0].floor().length < heads[rotation].length {
                assert!(world.now < began + 1000);
                world.activate(0);
                world.run(1);
            }
            let took_ms = world.now - began;
            wait_for(&mut world, 0);
            took_ms
        };
        let alone_ms = wait(&[rotate], 0);
        let beside_ms = [wait(&[tick, rotate], 1), wait(&[rotate, tick], 0)];
        assert!(beside_ms.iter().all(|it| *it <= alone_ms + 10), "{beside_ms:?}, {alone_ms}");
    }
}

/// A node that hears nothing from the next for 100 ms stands in for the collector.
#[test]
fn a_long_turn_or_slow_disks_raise_no_second_collector() {
    let mut world = World::new(1, 300, 10);
    world.always_storms = true;
    let mut world = world.found();
    (0..10).for_each(|shard| _ = world.rotate_and_wait(shard));
    world.run(5000);
    world.traffic = Traffic::default();
    for nth in 0..30 {
        tick(&mut world, nth % 10);
        world.run(80);
    }
    wait_for(&mut world, 9);
    let syncs = world.traffic.syncs / 300;

    let mut world = fleet(300);
    let disks: [fn(&mut _) -> u64; 2] = [|_| 2, |_| 150];
    let [quick, slow] = disks.map(|sync_ms| {
        world.sync_ms = sync_ms;
        storm(&mut world, 100);
        world.traffic = Traffic::default();
        storm(&mut world, 100);
        world.traffic.packets / 300
    });
    println!("{syncs} syncs for 30 ticks; packets {quick} and {slow}");
    assert!(syncs <= 13 && slow <= 2 * quick);
}

#[test]
fn a_storm_passes_although_its_collector_is_dead_or_deaf_or_mute() {
    for fault in 0..3 {
        let mut world = fleet(100);
        let rank = |node: &NodeId| xxhash_rust::xxh3::xxh3_64(&node.to_le_bytes());
        let collector = world.nodes().min_by_key(rank).unwrap();
        let heir = world.nodes().find(|it| *it != collector).unwrap();
        for shard in 0..SHARDS {
            if world.shards[shard as usize].leader == Some(collector) {
                world.elect(shard, heir);
            }
        }
        storm(&mut world, 500);
        world.set_links(move |from, to| {
            let is_cut = [from == collector || to == collector, to == collector, from == collector];
            if is_cut[fault] { Link::Cut } else { Link::Open }
        });
        world.rotate(1);
        world.expect_within(200, "the first rotation", |it| it.shards[1].is_at_rest());
        assert!(storm(&mut world, 500) < 500, "fault {fault}");
    }
}

/// Y103. With leading zones, the first zone is the block around the collector. A node may call 64 strangers at once.
#[test]
fn no_wave_waits_for_its_second_try_while_the_collectors_third_of_the_fleet_is_dead() {
    let mut world = World::new(1, 600, 2);
    world.always_storms = true;
    let mut world = world.found();
    let mut nodes = Vec::from_iter(world.nodes());
    nodes.sort_by_key(|node| xxhash_rust::xxh3::xxh3_64(&node.to_le_bytes()));
    let (dead, living) = nodes.split_at(200);
    (0..2).for_each(|shard| world.elect(shard, living[399 - 200 * shard as usize]));
    (0..2).for_each(|shard| _ = world.rotate_and_wait(shard));
    dead.iter().for_each(|node| world.stop(*node));
    world.run(3000);
    let waits = Vec::from_iter((0..10).map(|nth| {
        world.run(500);
        tick(&mut world, nth % 2);
        world.expect_within(5000, "the gate", |it| it.shards.iter().all(|it| it.is_at_rest()))
    }));
    // A second try comes after 900 ms, and a slow turn within 240.
    assert!(waits.iter().all(|it| *it < 500), "{waits:?}");
}

/// Nearly every block has a slow disk, so none is complete. Relays used to linger for it at each level in turn.
#[test]
fn a_slow_disk_in_every_block_does_not_slow_a_rotation() {
    let mut world = fleet(300);
    let waits = |world: &mut World| {
        let lone = (0..10).map(|shard| {
            world.run(501);
            let began = world.now;
            world.rotate_and_wait(shard);
            world.now - began
        });
        [lone.max().unwrap(), storm(world, 100)]
    };
    let even = waits(&mut world);
    world.sync_ms = |rng| if rng.random_ratio(1, 20) { 60 } else { 2 };
    let uneven = waits(&mut world);
    println!("{even:?} ms became {uneven:?}");
    assert!([0, 1].iter().all(|&at| 2 * uneven[at] <= 3 * even[at]));
}
