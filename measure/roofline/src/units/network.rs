//! TCP over loopback, where a send also runs the receiver's half of the protocol. Nobody sleeps on these sockets.
//! A network card, or a tunnel, adds its own cost.

use crate::race::{cpu_of, nap, race, row};
use std::cell::RefCell;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

pub struct Network {
    pub send: f64,
    pub receive: f64,
    pub send_byte: f64,
    pub receive_byte: f64,
}

const SOCKETS: usize = 16;
const SMALL: usize = 100;
const LARGE: usize = 24_000;

pub fn measure() -> Network {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let pairs = Vec::from_iter((0..SOCKETS).map(|_| {
        let pair = [
            TcpStream::connect(listener.local_addr().unwrap()).unwrap(),
            listener.accept().unwrap().0,
        ];
        pair.iter().for_each(|it| it.set_nodelay(true).and(it.set_nonblocking(true)).unwrap());
        pair
    }));
    let (bytes, room) = (vec![1; LARGE], RefCell::new(vec![0; 1 << 20]));
    let each =
        |work: &dyn Fn(&[TcpStream; 2])| cpu_of(|| pairs.iter().for_each(work)) / SOCKETS as f64;
    let send = |size: usize| each(&|pair| _ = (&pair[0]).write(&bytes[..size]));
    let receive = || each(&|pair| _ = (&pair[1]).read(&mut room.borrow_mut()));
    let [
        call,
        small_send,
        small_receive,
        empty,
        large_send,
        large_receive,
        late_send,
        late_receive,
    ] = race(
        400,
        [
            &mut || cpu_of(|| (0..200).for_each(|_| _ = rustix::process::getppid())) / 200.0,
            &mut || {
                send(SMALL);
                receive();
                send(SMALL)
            },
            &mut || receive(),
            &mut || receive(),
            &mut || send(LARGE),
            &mut || receive(),
            &mut || {
                nap(1000);
                send(SMALL)
            },
            &mut || {
                nap(1000);
                receive()
            },
        ],
    );
    let a_byte = |large: f64, small: f64| (large - small) / (LARGE - SMALL) as f64;
    let (send_byte, receive_byte) = (
        a_byte(large_send.median, small_send.median),
        a_byte(large_receive.median, small_receive.median),
    );
    println!("\nTCP, on {SOCKETS} loopback sockets in turn");
    row("a system call that does nothing", call, "µs");
    row("a send of 100 bytes", small_send, "µs");
    row("the same after a sleep of 1 ms", late_send, "µs");
    row("a receive of 100 bytes", small_receive, "µs");
    row("the same after a sleep of 1 ms", late_receive, "µs");
    row("a receive that finds nothing", empty, "µs");
    row(
        "each further KB sent; received",
        format!("{:.0}; {:.0}", send_byte * 1e6, receive_byte * 1e6),
        "ns",
    );
    Network { send: small_send.median, receive: small_receive.median, send_byte, receive_byte }
}
