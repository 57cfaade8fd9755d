//! Counts what witnesses send, on fleets held in memory. Times are simulated, at 1 ms a hop.
//!
//! `cargo run --release -p quorate-witness --example traffic -- NODES [TICK_MS]`
//!
//! A host gathers inputs for `TICK_MS` (default 2) and sends each peer one packet per tick.

#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../tests/fleet/world/mod.rs"]
mod world;

use quorate_witness::Event;
use world::World;

const LIMIT_MS: u64 = 120_000;

fn main() {
    let mut numbers = std::env::args().skip(1).map(|text| text.parse().expect("a number"));
    let nodes: u32 = numbers.next().expect("usage: traffic NODES [TICK_MS]");
    let shards = (nodes / 5).max(20);
    let mut world = World::new(1, nodes, shards);
    world.tick_ms = numbers.next().unwrap_or(2).into();
    println!("{nodes} nodes, {shards} shards; traffic is per node");
    println!("{:<28}{:>8}{:>10}{:>10}{:>10}", "", "ms", "messages", "packets", "KiB");

    measure(&mut world, "boot, over 3 ms a node", |world| {
        for node in world.nodes() {
            world.start(node);
            for shard in 0..shards {
                if world.founding.planned(shard)[0] == node {
                    world.elect_unanimously(shard, node);
                }
            }
            world.run(3);
        }
        settle(world);
    });
    world.run(30_000);
    count_peers(&mut world, "during boot");
    measure(&mut world, "idle", |world| world.run(10_000));
    measure(&mut world, "one rotation", |world| _ = world.rotate_and_wait(0));
    world.run(20_000);
    measure(&mut world, "500 rotations in a second", |world| {
        for turn in 0..500 {
            world.rotate(turn % shards);
            world.run(2);
        }
        world.expect_within(LIMIT_MS, "the storm", |world| {
            world.shards.iter().all(|s| s.is_at_rest())
        });
    });
    world.run(20_000);
    count_peers(&mut world, "since boot");

    let follower = world.nodes().find(|&node| world.shards.iter().all(|s| s.leader != Some(node)));
    let node = follower.unwrap_or(0);
    measure(&mut world, "one restart", |world| {
        world.restart(node);
        for shard in 0..shards {
            if world.shards[shard as usize].leader.is_none() {
                world.elect(shard, node);
            }
        }
        world.expect_within(LIMIT_MS, "catch-up", |w| {
            (0..shards).all(|s| w.witness(node).is_sure(s))
        });
    });
    measure(&mut world, "one listing", |world| read(world, node..node + 1, shards));

    let survivors = (nodes - 1) / 2..nodes;
    world.isolate(survivors.clone());
    (0..survivors.start).for_each(|node| world.stop(node));
    measure(&mut world, "half cut off, all read one", |world| read(world, survivors.clone(), 1));
    measure(&mut world, "the same again", |world| read(world, survivors.clone(), 1));
}

/// Checking every witness is slow, so this looks only now and then.
fn settle(world: &mut World) {
    while !world.is_settled() {
        assert!(world.now < LIMIT_MS, "the fleet did not settle");
        world.run(10);
    }
}

fn count_peers(world: &mut World, when: &str) {
    let counts: Vec<_> =
        world.hosts.iter_mut().map(|host| std::mem::take(&mut host.peers).len()).collect();
    let (mean, most) =
        (counts.iter().sum::<usize>() / counts.len(), counts.iter().max().unwrap_or(&0));
    println!("  peers {when}: mean {mean}, most {most}");
}

fn read(world: &mut World, readers: std::ops::Range<u32>, shards: u32) {
    world.events.clear();
    let shards: Vec<_> = (0..shards).collect();
    readers.for_each(|node| _ = world.start_refresh(node, &shards));
    world.expect_within(LIMIT_MS, "the reads", |world| !world.is_refreshing());
    for (node, event) in &world.events {
        if let Event::Refreshed { heads, .. } = event {
            assert!(heads.iter().all(|(_, head)| head.is_some()), "node {node} could not read");
        }
    }
}

fn measure(world: &mut World, label: &str, act: impl FnOnce(&mut World)) {
    let (start, before) = (world.now, world.traffic);
    act(world);
    let each = |after: u64, before: u64| (after - before) as f64 / world.hosts.len() as f64;
    println!(
        "{label:<28}{:>8}{:>10.1}{:>10.1}{:>10.1}",
        world.now - start,
        each(world.traffic.messages, before.messages),
        each(world.traffic.packets, before.packets),
        each(world.traffic.bytes, before.bytes) / 1024.0,
    );
}
