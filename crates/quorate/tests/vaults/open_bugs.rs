//! Bugs of the gate, the relay and their commands that are still open.

use crate::rig::{ETH, Program, Rig, await_line, start, until, with_tools};
use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;

/// Passes on what comes to `tap.sock`. `see` gets each request and the gate's answer, and may delay that answer.
fn tap(rig: &Rig, gate: &str, see: impl Fn(&str, &str) + Send + Sync + 'static) {
    let (gate, see) = (rig.desk.path(gate), Arc::new(see));
    let listener = UnixListener::bind(rig.desk.path("tap.sock")).unwrap();
    thread::spawn(move || {
        for mut relay in listener.incoming().flatten() {
            let (gate, see) = (gate.clone(), see.clone());
            thread::spawn(move || {
                let (mut request, mut answer) = (String::new(), String::new());
                BufReader::new(&relay).read_line(&mut request)?;
                let mut gate = UnixStream::connect(gate)?;
                let sent = gate.write_all(request.as_bytes());
                let read = sent.and_then(|()| gate.read_to_string(&mut answer));
                see(&request, &answer);
                read.and_then(|_| relay.write_all(answer.as_bytes()))
            });
        }
    });
}

fn anvil(rig: &Rig) -> String {
    rig.await_line("anvil", "Listening on ")
}

/// A relay whose gate is behind the [`tap`].
fn tapped_relay(rig: &Rig, ethereum: &str) -> Program {
    let options = format!("--rpc http://{ethereum} --policies . --confirmations 1");
    start(&rig.desk, "tapped", &format!("quorate relay --gate tap.sock {options}"))
}

/// The second gate has a token and a record of its own. Its vote is on its way while the first gate pays.
#[test]
#[should_panic(expected = "open bug Z5: ")]
fn two_gates_do_not_both_pay_one_reference() {
    static HAS_VOTED: AtomicBool = AtomicBool::new(false);
    static MAY_GO_ON: AtomicBool = AtomicBool::new(false);
    static HAS_ENDED: AtomicBool = AtomicBool::new(false);
    static HAS_SIGNED: AtomicBool = AtomicBool::new(false);
    let mut rig = Rig::new(1, "");
    rig.desk.ok("mkdir -p second/tokens && cp gate.toml gate.key pin pins.json second");
    rig.desk.ok(
        "cd second && ln -s ../net && echo \"directories.tokendir = $PWD/tokens\" > softhsm2.conf",
    );
    let there = |command| format!("cd second; {}", with_tools(command));
    rig.desk
        .ok(&there("softhsm2-util --init-token --free --label assets --pin 1234 --so-pin 5678"));
    rig.desk.ok(&there("quorate-gate init"));
    let added = rig.desk.ok(&there("quorate-gate add --pins pins.json"));
    let account = added.lines().find_map(|it| it.strip_prefix("v0 ")).unwrap();
    rig.fund(account[..42].parse().unwrap(), 100 * ETH);
    let _gate = start(&rig.desk, "second", &format!("sh -c '{}'", there("exec quorate-gate run")));
    await_line(&rig.desk, "second", "listens at ");
    tap(&rig, "second/gate.sock", |_, answer| {
        HAS_SIGNED.fetch_or(answer.contains(r#""sealed":{"signed""#), SeqCst);
        HAS_ENDED
            .fetch_or(answer.contains(r#""sealed""#) || answer.contains(r#""dropped""#), SeqCst);
        if answer.contains(r#""vote""#) {
            HAS_VOTED.store(true, SeqCst);
            until("the first gate's payment", || {
                MAY_GO_ON.load(SeqCst).then_some(()).ok_or_else(String::new)
            });
        }
    });
    let _relay = tapped_relay(&rig, &anvil(&rig));
    let log = |rig: &Rig| rig.desk.read("tapped.log");
    rig.open("w-1", "1 ETH");
    until("the second gate's vote", || HAS_VOTED.load(SeqCst).then_some(()).ok_or(log(&rig)));
    rig.start_relay("--confirmations 1");
    rig.await_status("w-1", "is paid by");
    MAY_GO_ON.store(true, SeqCst);
    until("the second gate's verdict", || HAS_ENDED.load(SeqCst).then_some(()).ok_or(log(&rig)));
    if HAS_SIGNED.load(SeqCst) {
        until("its payment", || (rig.received(None) > ETH).then_some(()).ok_or(log(&rig)));
    }
    assert!(rig.received(None) == ETH, "open bug Z5: Acme has {} wei", rig.received(None));
}
