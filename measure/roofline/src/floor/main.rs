//! What the data path costs at the least: a model without failure handling. Linux on x86-64.
//!
//! It does the work that no design can leave out. Five nodes check every signature with the shipped
//! verifier, keep five synced copies, and use AES-GCM on every connection. The keys, the skew and
//! the clients' bytes are those of `workloads/peak.toml`.
//! Left out: HTTP/2, reads, rotations, watches, expiry, new keys, elections, catch-up, checkpoints
//! and the archive's index.
//!
//! ```text
//! floor --dir /var/tmp                                        # everything in one process
//! floor --role node --me 0 --hosts a b c d e --start UNIX     # on each of five servers
//! floor --role load --me 0 --hosts a b c d e --start UNIX     # on each of three generators
//! ```

mod book;
mod front;
mod load;
mod log;
mod node;
mod options;
mod system;
mod wire;
mod world;

use options::{NODES, OPTIONS, Role};
use system::{process_cpu, quantiles, sleep_until};
use world::World;

fn main() {
    let world = &World::new();
    match OPTIONS.role {
        Role::Node => println!("{}", node::serve(OPTIONS.me, world).report()),
        Role::Load => println!("{}", load::play(OPTIONS.me, world).report()),
        Role::All => all_in_one(world),
    }
}

fn all_in_one(world: &World) {
    std::thread::scope(|scope| {
        let nodes =
            Vec::from_iter((0..NODES).map(|me| scope.spawn(move || node::serve(me, world))));
        let loads = (0..OPTIONS.clients).map(|me| scope.spawn(move || load::play(me, world)));
        let loads = Vec::from_iter(loads);
        let [before, after] = [OPTIONS.window().start, OPTIONS.window().end].map(|moment| {
            sleep_until(moment);
            process_cpu()
        });
        let played = load::Played::sum(loads.into_iter().map(|it| it.join().unwrap()));
        let mut served = node::Totals::default();
        nodes.into_iter().for_each(|it| served.add(it.join().unwrap()));
        let decisions = played.decisions as f64;
        let us = (after - before - played.cpu) as f64 / 1e3 / decisions;
        println!(
            "{:.0} a second; {us:.1} us, {:.0} per core; waits {:.1?}; {}",
            decisions / OPTIONS.seconds(),
            1e6 / us,
            quantiles(played.waits),
            served.describe(decisions, NODES),
        );
    });
}
