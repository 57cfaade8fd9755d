//! A node: its connections, its loop, and its verifier.

mod meter;
mod replica;

pub use meter::{Meter, Part, Totals};

use crate::options::{NODES, OPTIONS, Role};
use crate::system::{now, process_cpu, put_clock_forward, sleep_until};
use crate::wire::{CLOCK, PEER, Pipe, dial};
use crate::world::World;
use quorate_crypto::{BulkVerifier, Claim, loadgen::sign_many};
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

#[derive(Default)]
pub struct Links {
    peers: Vec<(usize, Pipe)>,
    clients: Vec<Pipe>,
}

pub fn serve(me: usize, world: &World) -> Totals {
    let listener = TcpListener::bind((
        if OPTIONS.role == Role::All { "127.0.0.1" } else { "0.0.0.0" },
        OPTIONS.port + me as u16,
    ));
    let verifier = &BulkVerifier::default().growing();
    std::thread::scope(|scope| {
        let meeting = scope.spawn(|| meet_keys(me, world, verifier));
        let links = connect(me, listener.expect("the port"));
        meeting.join().unwrap();
        assert!(now() < OPTIONS.window().start, "setting up took longer than the warm-up");
        let running = scope.spawn(move || replica::run(me, world, verifier, links));
        scope.spawn(|| tend(verifier));
        let [before, after] = [OPTIONS.window().start, OPTIONS.window().end].map(|moment| {
            sleep_until(moment);
            process_cpu()
        });
        let mut totals = running.join().unwrap();
        totals.process_cpu = after - before;
        totals
    })
}

/// A long run has met the members of the committees that it leads.
fn meet_keys(me: usize, world: &World, verifier: &BulkVerifier) {
    let led =
        world.epochs.iter().zip(&world.members).filter(|it| usize::from(it.0.shard) % NODES == me);
    for members in Vec::from_iter(led.flat_map(|it| it.1)).chunks(128) {
        let signatures =
            sign_many(&Vec::from_iter(members.iter().map(|it| (&world.keys[**it], &b"x"[..]))));
        let keys = Vec::from_iter(members.iter().map(|it| world.keys[**it].public_key()));
        let claims = keys.iter().zip(&signatures).map(|(key, signature)| Claim {
            key,
            message: b"x",
            signature,
        });
        verifier.verify(&Vec::from_iter(claims));
    }
}

/// As a real node does, moves tables to huge pages and lets busy keys earn wide ones.
fn tend(verifier: &BulkVerifier) {
    let mut period_ends = 2_000_000;
    while now() < OPTIONS.window().end {
        let moved = verifier.has_grown() && verifier.move_to_huge_pages();
        sleep_until(now() + if moved { 20_000 } else { 200_000 });
        if now() >= period_ends {
            verifier.end_period();
            period_ends += 2_000_000;
        }
    }
}

fn connect(me: usize, listener: TcpListener) -> Links {
    let mut links = Links::default();
    let sets_clocks = OPTIONS.role == Role::Node;
    if sets_clocks && me > 0 {
        follow_clock(dial(0, [CLOCK, 0]));
    }
    links.peers.extend((0..me).map(|peer| (peer, Pipe::new(dial(peer, [PEER, me as u8])))));
    let callers = NODES - 1 - me + OPTIONS.clients * OPTIONS.lanes;
    for socket in
        listener.incoming().take(callers + if sets_clocks && me == 0 { NODES - 1 } else { 0 })
    {
        let (mut socket, mut hello) = (socket.unwrap(), [0; 2]);
        socket.set_nodelay(true).unwrap();
        socket.read_exact(&mut hello).unwrap();
        match hello {
            [CLOCK, ..] => {
                _ = std::thread::spawn(move || {
                    while socket.read_exact(&mut [0]).is_ok()
                        && socket.write_all(&now().to_le_bytes()).is_ok()
                    {}
                })
            }
            [PEER, peer] => links.peers.push((peer.into(), Pipe::new(socket))),
            _ => links.clients.push(Pipe::new(socket)),
        }
    }
    links
}

/// Beats must fall together, and machines' clocks differ by more than a beat. So all take node 0's, from the quickest of some pings.
fn follow_clock(mut socket: TcpStream) {
    let pings = (0..40).map(|_| {
        let (asked, mut theirs) = (now(), [0; 8]);
        socket.write_all(&[0]).unwrap();
        socket.read_exact(&mut theirs).unwrap();
        let answered = now();
        (answered - asked, i64::from_le_bytes(theirs) - (asked + answered) / 2)
    });
    put_clock_forward(pings.min().unwrap().1);
}
