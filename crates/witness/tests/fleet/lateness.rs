//! A storm must cost the same, however late the nodes are.

use quorate_protocol::NodeId;
use rand::Rng;

use crate::world::{Traffic, World, fixtures};

const NODES_PER_MACHINE: NodeId = 10;

fn env(name: &str, usual: u64) -> u64 {
    std::env::var(name).map_or(usual, |it| it.parse().unwrap())
}

#[test]
#[ignore]
fn explore() {
    let (nodes, shards, rotations) = (env("NODES", 600) as u32, env("SHARDS", 50) as u32, env("ROT", 1000));
    let cases = [(20_000, 0, 0), (20_000, 10, 100), (20_000, 10, 600), (20_000, 30, 300), (5_000, 0, 0), (5_000, 30, 600)];
    std::thread::scope(|scope| for (rate, stolen, longest) in cases { scope.spawn(move || {
        let mut world = World::founded(env("SEED", 1), nodes, shards);
        for shard in 0..shards {
            world.seal(shard);
        }
        world.tick_ms = 2;
        world.run(5000);
        (world.traffic, world.bytes_per_ms) = (Traffic::default(), Some(rate));
        let links = |world: &World| world.hosts.iter().map(|it| it.peers.len()).sum::<usize>();
        let (before, began) = (links(&world), world.now);
        let mut ms = 0;
        let mut marks = vec![std::collections::VecDeque::<(u64, u64)>::new(); shards as usize];
        let mut waits = Vec::new();
        while ms < 2000 || !world.shards.iter().all(|it| it.is_at_rest()) {
            for nth in (ms * rotations / 2000..(ms + 1) * rotations / 2000).filter(|_| ms < 2000) {
                let link = fixtures::link(fixtures::name(&format!("c{nth}")), None, nth);
                world.append(nth as u32 % shards, fixtures::endorsed(link));
                world.seal(nth as u32 % shards);
            }
            for first in (0..nodes).step_by(NODES_PER_MACHINE as usize).filter(|_| stolen > 0) {
                if world.rng.random_ratio(stolen, 50 * longest) {
                    let until = world.now + world.rng.random_range(0..u64::from(longest));
                    for host in world.hosts.iter_mut().skip(first as usize).take(NODES_PER_MACHINE as usize) {
                        host.paused_until = host.paused_until.max(until);
                    }
                }
            }
            world.run(1);
            for (it, queue) in world.shards.iter().zip(&mut marks) {
                // Only activations: the length just before the next seal is past a seal.
                let length = it.active().length - u64::from(it.active() != it.head());
                if length > it.shown.length && queue.back().is_none_or(|it| it.0 < length) {
                    queue.push_back((length, ms));
                }
                while queue.front().is_some_and(|f| f.0 <= it.shown.length) {
                    waits.push(ms - queue.pop_front().unwrap().1);
                }
            }
            ms += 1;
            assert!(ms < 100_000);
        }
        let tail = world.now - began - 2000;
        let conv = world.expect_within(60_000, "the rest", World::has_converged);
        let n = u64::from(nodes);
        waits.sort_unstable();
        let (w50, w99) = (waits[waits.len() / 2], waits[waits.len() * 99 / 100]);
        let kinds = world.sent.iter().filter(|(_, it)| it[1] / n > 3000).map(|(kind, [count, bytes])| format!("{kind} {}/{}K", count / n, bytes / n / 1000));
        println!("R {rate:7} {stolen:2}% {longest:4}: tail {tail:5} conv {conv:5} mark {w50:4} {w99:5} {:5} KB pk {:4} syncs {:3} links {:5} | {}", world.traffic.bytes / n / 1000, world.traffic.packets / n, world.traffic.syncs / n, links(&world) - before, Vec::from_iter(kinds).join(", "));
    });});
}
