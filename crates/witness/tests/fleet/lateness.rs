//! A storm must cost the same, however late the nodes are.

use quorate_protocol::{NodeId, ShardId};
use rand::Rng;

use crate::world::{Link, Traffic, World, fixtures};

const NODES: NodeId = 200;
const NODES_PER_MACHINE: usize = 5;
const SHARDS: ShardId = 20;
const STORM_MS: u64 = 1500;
const MS_PER_ROTATION: u64 = 5;

fn rotate(world: &mut World, shard: ShardId) {
    let committee = fixtures::name(&format!("c{}", world.shards[shard as usize].head().length));
    world.append(shard, fixtures::endorsed(fixtures::link(committee, None, 0)));
}

/// Plays a storm in which `trouble` is called each millisecond. Returns the bytes sent, and the new connections.
fn storm(bytes_per_ms: u64, trouble: fn(&mut World)) -> (u64, usize) {
    let mut world = World::founded(1, NODES, SHARDS);
    (0..SHARDS).for_each(|shard| _ = world.seal(shard));
    world.tick_ms = 2;
    world.run(5000);
    (world.traffic, world.bytes_per_ms) = (Traffic::default(), Some(bytes_per_ms));
    let links = |world: &World| world.hosts.iter().map(|it| it.peers.len()).sum::<usize>();
    let before = links(&world);
    for ms in 0..STORM_MS {
        if ms.is_multiple_of(MS_PER_ROTATION) {
            rotate(&mut world, (ms / MS_PER_ROTATION) as ShardId % SHARDS);
        }
        trouble(&mut world);
        world.run(1);
    }
    world.expect_within(20_000, "the storm", World::has_converged);
    println!("{:?}", world.sent);
    (world.traffic.bytes, (links(&world) - before) / 2)
}

/// Stops each machine for about a third of the time, in spells of up to 600 ms.
fn steal(world: &mut World) {
    for machine in world.hosts.chunks_mut(NODES_PER_MACHINE) {
        if world.rng.random_ratio(1, 1000) {
            let until = world.now + world.rng.random_range(0..600);
            machine.iter_mut().for_each(|it| it.paused_until = it.paused_until.max(until));
        }
    }
}

/// What the rest of a node does about slow shards: it elects other leaders, and reads from the witnesses.
fn fret(world: &mut World) {
    let shard = world.rng.random_range(0..SHARDS);
    if world.rng.random_ratio(1, 50) {
        let heir = world.founding.planned(shard)[world.rng.random_range(0..5)];
        world.elect(shard, heir);
    } else if world.rng.random_ratio(1, 20) {
        let reader = world.rng.random_range(world.nodes());
        world.start_refresh(reader, &[shard]);
    }
}

/// Z83. Each stand-in, new leader and write-back used to send its links to a whole block again.
#[test]
fn a_storm_sends_each_link_about_once_to_each_node_however_late_the_nodes_are() {
    let (quick, _) = storm(1_000_000, |_| {});
    let slow_lines = storm(3000, |_| {});
    let stolen_time = storm(20_000, steal);
    let all = storm(3000, |world| {
        steal(world);
        fret(world);
    });
    println!("{quick} bytes became {slow_lines:?}, {stolen_time:?} and {all:?}");
    for (bytes, connections) in [slow_lines, stolen_time, all] {
        assert!(4 * bytes <= 5 * quick && connections <= NODES as usize);
    }
}

/// In a small fleet a try ends before a silent relay is suspected, so the next must still bring its stand-in the link.
#[test]
fn a_stand_in_for_a_silent_relay_is_handed_the_link() {
    for nodes in [15, 40] {
        let mut world = World::founded(1, nodes, 1);
        world.rotate_and_wait(0);
        world.run(5000);
        let leader = world.shards[0].leader.unwrap();
        let silent = move |it: NodeId| (it + nodes - leader) % nodes > nodes / 2;
        world.set_links(move |a, b| if silent(a) || silent(b) { Link::Cut } else { Link::Open });
        world.bytes_per_ms = Some(1_000_000);
        rotate(&mut world, 0);
        world.expect_within(600, "the rotation", |it| it.shards[0].is_at_rest());
        let [fetches, _] = world.sent.get("fetch").copied().unwrap_or_default();
        assert!(fetches <= u64::from(nodes) / 10, "{:?}", world.sent);
    }
}

/// Each shard has one gate at a time, but many shards would still fill every turn.
#[test]
fn a_large_fleet_whose_waves_are_slow_takes_fewer_turns() {
    let mut world = World::founded(1, 1152, SHARDS);
    (0..SHARDS).for_each(|shard| _ = world.seal(shard));
    world.run(5000);
    (world.tick_ms, world.traffic) = (16, Traffic::default());
    for nth in 0..200 {
        world.seal(nth % SHARDS);
        world.run(10);
    }
    world.expect_within(1000, "the storm", |it| it.shards.iter().all(|it| it.is_at_rest()));
    // With the usual turns it is 43.
    let syncs = world.traffic.syncs / 1152;
    assert!(syncs <= 38, "{syncs} syncs");
}

/// The storm asks for more than twice what the machines can do. A replica would wait for as long as its machine is busy.
#[test]
fn a_storm_on_crowded_machines_waits_at_the_collector_and_not_on_them() {
    let (nodes, per_machine) = (1152, 30);
    let mut world = World::founded(1, nodes, SHARDS);
    (0..SHARDS).for_each(|shard| _ = world.seal(shard));
    world.tick_ms = 4;
    world.run(5000);
    (world.bytes_per_ms, world.hosts_per_machine) = (Some(25_000), per_machine);
    let mut waits = Vec::new();
    for ms in 0.. {
        if ms < 1000 && ms % 2 == 0 {
            let shard = world.rng.random_range(0..SHARDS);
            rotate(&mut world, shard);
        } else if ms >= 1000 && world.shards.iter().all(|it| it.is_at_rest()) {
            println!("it took {ms} ms");
            break;
        }
        assert!(ms < 4000, "with no window it takes 3,330 ms");
        world.run(1);
        let machines = world.hosts.iter().step_by(per_machine);
        waits.extend(machines.map(|it| it.paused_until.saturating_sub(world.now)));
    }
    waits.sort_unstable();
    let p99 = waits[waits.len() * 99 / 100];
    println!("a machine's backlog has a p99 of {p99} ms");
    assert!(p99 < 220, "with no window it is 315 ms");
}

/// A try lasts 400 ms here. The least window lets one wave through in each turn, so the last waits for several tries.
#[test]
fn an_origin_does_not_try_again_while_its_wave_is_queued() {
    let mut world = World::new(1, 100, SHARDS);
    world.always_storms = true;
    let mut world = world.found();
    world.run(5000);
    (world.tick_ms, world.bytes_per_ms) = (8, Some(1_000_000));
    (0..2 * SHARDS).for_each(|nth| rotate(&mut world, nth % SHARDS));
    let took_ms =
        world.expect_within(10_000, "the storm", |it| it.shards.iter().all(|it| it.is_at_rest()));
    let [waves, _] = world.sent["wave-accept"];
    println!("{waves} messages in {took_ms} ms");
    assert!(took_ms > 1000 && waves <= u64::from(SHARDS) * 100);
}

/// Y190. A shard serves nothing until its new leader's first gate has passed, and that carries the links that were queued.
#[test]
fn a_new_leader_does_not_queue_behind_a_storm() {
    let mut world = World::new(1, 100, SHARDS);
    world.always_storms = true;
    let mut world = world.found();
    world.run(5000);
    (world.tick_ms, world.bytes_per_ms) = (8, Some(1_000_000));
    (0..2 * SHARDS).for_each(|nth| rotate(&mut world, 1 + nth % (SHARDS - 1)));
    world.run(50);
    (0..3).for_each(|_| rotate(&mut world, 0));
    let old = world.shards[0].leader;
    let heir = *world.founding.planned(0).iter().find(|it| Some(**it) != old).unwrap();
    world.elect(0, heir);
    let took_ms = world.expect_within(10_000, "the failover", |it| it.shards[0].is_at_rest());
    let queued = world.shards.iter().filter(|it| !it.is_at_rest()).count();
    println!("it took {took_ms} ms, and {queued} shards still wait");
    assert!(queued >= SHARDS as usize / 2);
}

/// A fleet with the least window, in which a wave takes some 50 ms.
fn narrow() -> World {
    let mut world = World::new(1, 100, SHARDS);
    world.always_storms = true;
    let mut world = world.found();
    world.run(5000);
    (world.tick_ms, world.bytes_per_ms) = (8, Some(1_000_000));
    world
}

/// Y280. Its shard's open gate is queued, and more links come after it.
#[test]
fn a_freeze_does_not_queue_behind_a_storm() {
    let mut world = narrow();
    (0..2 * SHARDS).for_each(|nth| rotate(&mut world, 1 + nth % (SHARDS - 1)));
    world.run(50);
    (0..3).for_each(|_| rotate(&mut world, 0));
    world.run(50);
    let freeze = world.append(0, fixtures::freeze(fixtures::name("robbed")));
    world.run(20);
    (0..3).for_each(|_| rotate(&mut world, 0));
    world.expect_within(10_000, "the freeze", |it| it.shards[0].marked.length >= freeze.length);
    let queued = world.shards.iter().filter(|it| !it.is_at_rest()).count();
    assert!(queued >= SHARDS as usize / 2, "only {queued} shards still wait");
}

/// Y281. Each of the other shards sends a link as soon as its last has passed.
#[test]
fn lone_links_do_not_keep_a_shard_with_two_queued() {
    let mut world = narrow();
    for ms in 0.. {
        let is_free = |world: &World, it: ShardId| world.shards[it as usize].is_at_rest();
        let shard = 1 + ms % (SHARDS - 1);
        if ms % 7 == 0 && is_free(&world, shard) {
            rotate(&mut world, shard);
        }
        if ms == 500 {
            (0..2).for_each(|_| rotate(&mut world, 0));
        } else if ms > 500 && is_free(&world, 0) {
            break;
        }
        assert!(ms < 1500, "the two links are still queued");
        world.run(1);
    }
}
