//! Times rotations at the gate, on a fleet held in memory whose syncs vary as real ones did.
//!
//! `cargo run --release -p quorate-witness --example waits -- NODES [STALLED_PERCENT [DEAD_PERCENT [DISK_US]]]`
//!
//! Each rate is played without seals and with them. A bystander waits from the activation until the epoch is shown.
//!
//! Times are simulated. A hop takes 1 ms, and CPU and bytes are free. Nodes share machines in thirties.
//! Each machine stands still for `STALLED_PERCENT` of the time, 1 to 19 ms at once, and `DEAD_PERCENT`
//! of the nodes are silently dead. With `DISK_US`, a machine's nodes queue for its one disk, which takes that many
//! microseconds over each sync, and each write takes 1 to 3 ms more.

#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../tests/fleet/world/mod.rs"]
mod world;

use rand::Rng;
use rand::rngs::SmallRng;
use world::{Traffic, World};

const SHARDS: u32 = 50;
const NODES_PER_MACHINE: usize = 30;
const MEAN_STALL_MS: u64 = 10;
/// Of a thousand writes, how many took up to each time, on eight-core machines with 30 witnesses each.
const MEASURED_SYNCS: [(u32, u64); 5] = [(582, 5), (822, 10), (942, 20), (994, 50), (1000, 100)];

fn main() {
    let mut numbers = std::env::args().skip(1).map(|text| text.parse().expect("a number"));
    let nodes: u32 =
        numbers.next().expect("usage: waits NODES [STALLED_PERCENT [DEAD_PERCENT [DISK_US]]]");
    let [stalled, dead, disk_us] = [(); 3].map(|()| numbers.next().unwrap_or(0));
    let mut world = World::founded(1, nodes, SHARDS);
    (0..SHARDS).for_each(|shard| _ = world.rotate(shard));
    for host in &mut world.hosts {
        host.ahead_ms = world.rng.random_range(0..128);
    }
    // A node expects slow round trips for a while after it starts.
    world.run(20_000);
    world.sync_ms = if disk_us == 0 { measured_sync_ms } else { |rng| rng.random_range(1..4) };
    world.shared_disks = (NODES_PER_MACHINE as u32, disk_us.into());
    let leads = |node| world.shards.iter().any(|shard| shard.leader == Some(node));
    let gone = world.nodes().filter(|&node| !leads(node)).take((nodes * dead / 100) as usize);
    world.isolate(Vec::from_iter(gone));

    println!("sealed  rotations/s  median ms  longest  bystanders  longest  packets/s  syncs/s");
    let rates = [(5, 10), (100, 1), (500, 2)];
    let runs = [false, true].into_iter().flat_map(|seals| rates.map(|rate| (seals, rate)));
    for (seals, (per_second, seconds)) in runs {
        let play = |world: &mut World| rotate(world, seals, per_second, seconds, stalled);
        if seals {
            // A shard's first seal comes with a record that is broadcast.
            (0..SHARDS).for_each(|shard| _ = world.seal(shard));
            world.run(2000);
        }
        if dead > 0 {
            // Finding out who is dead is not counted.
            play(&mut world);
        }
        world.traffic = Traffic::default();
        let [own, others] = play(&mut world).map(|mut waits| {
            waits.sort_unstable();
            format!("{:>11}{:>9}", waits[waits.len() / 2], waits[waits.len() - 1])
        });
        let [packets, syncs] = [world.traffic.packets, world.traffic.syncs]
            .map(|count| count as f64 / f64::from(nodes * seconds));
        println!("{seals:>6}{per_second:>13}{own} {others}{packets:>11.1}{syncs:>9.1}");
    }
}

/// Returns how long each rotation waited, and how long its bystanders did.
fn rotate(
    world: &mut World,
    seals: bool,
    per_second: u32,
    seconds: u32,
    stalled_percent: u32,
) -> [Vec<u64>; 2] {
    let (began, mut started, mut waiting) = (world.now, 0, Vec::new());
    let (mut waits, mut of_bystanders) = (Vec::new(), Vec::new());
    let count = per_second * seconds;
    while waits.len() < count as usize {
        while started < count.min((world.now - began) as u32 * per_second / 1000) {
            let shard = started % SHARDS;
            let head = if seals { world.seal(shard) } else { world.rotate(shard) };
            waiting.push((shard as usize, head.length, world.now, world.now));
            started += 1;
        }
        stall(world, stalled_percent);
        world.run(1);
        waiting.retain_mut(|(shard, length, since, sealed_until)| {
            let shard = &world.shards[*shard];
            if shard.active().length < *length {
                *sealed_until = world.now;
            } else if shard.shown.length >= *length {
                waits.push(world.now - *since);
                of_bystanders.push(world.now - *sealed_until);
            }
            shard.shown.length < *length
        });
    }
    [waits, of_bystanders]
}

fn measured_sync_ms(rng: &mut SmallRng) -> u64 {
    let rank = rng.random_range(0..1000);
    let class = MEASURED_SYNCS.partition_point(|&(count, _)| count <= rank);
    let above = class.checked_sub(1).map_or(1, |below| MEASURED_SYNCS[below].1);
    rng.random_range(above + 1..=MEASURED_SYNCS[class].1)
}

fn stall(world: &mut World, percent: u32) {
    for machine in world.hosts.chunks_mut(NODES_PER_MACHINE) {
        let runs = machine[0].paused_until < world.now;
        if runs && world.rng.random_ratio(percent, (100 - percent) * MEAN_STALL_MS as u32) {
            let until = world.now + world.rng.random_range(1..2 * MEAN_STALL_MS);
            machine.iter_mut().for_each(|host| host.paused_until = until);
        }
    }
}
