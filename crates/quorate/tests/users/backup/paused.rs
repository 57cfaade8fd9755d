//! Proving does not close while the old fleet may go on.

use super::{Stopper, UNPINNED, close_proving};
use crate::desk::{ONE_NODE, treasury};
use quorate_protocol::checked;
use serde_json::Value;
use std::net::SocketAddr;
use tokio::net::TcpSocket;

#[test]
fn proving_does_not_close_beside_a_fleet_that_is_only_paused() {
    let desk = treasury(ONE_NODE);
    let _stopper = Stopper(&desk, "restored");
    desk.ok("quorate fleet backup --out backup --timeout 60s");
    let restore = "quorate cluster restore --from backup";
    desk.ok(&format!("{restore} --dir restored && quorate cluster up --dir restored"));
    let old = desk.cluster().status()[0].pid.unwrap();
    desk.ok(&format!("kill -STOP {old}"));
    let tries = [
        format!("{UNPINNED} fleet close-proving -k net/fleet/operator.key --yes --timeout 60s"),
        format!("{restore} --dir closed --close-proving"),
    ];
    let ends = tries.map(|it| desk.run(&it));
    desk.ok(&format!("kill -CONT {old} && quorate cluster down --dir net"));
    for (code, said) in ends {
        assert!(code != 0 && said.contains("may only be paused"), "{code}: {said}");
    }
    close_proving(&desk, "restored");
}

/// The listener stands for a paused node whose queue is full. Its kernel drops each further call.
#[test]
fn proving_does_not_close_beside_a_paused_node_whose_queue_of_calls_is_full() {
    let desk = treasury(ONE_NODE);
    desk.ok("quorate fleet backup --out backup --timeout 60s && quorate cluster down --dir net");
    let manifest = checked::open::<Value>(&desk.read("backup/backup.json")).unwrap().value;
    let address = manifest["network"]["nodes"][0]["peer_address"].as_str().unwrap();
    let address: SocketAddr = address.parse().unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let (_entered, socket) = (runtime.enter(), TcpSocket::new_v4().unwrap());
    socket.set_reuseaddr(true).and_then(|()| socket.bind(address)).unwrap();
    let _listener = socket.listen(0).unwrap();
    let _queued = std::net::TcpStream::connect(address).unwrap();
    let (code, said) =
        desk.run("quorate cluster restore --from backup --dir closed --close-proving");
    assert!(code != 0 && said.contains("may only be paused"), "{code}: {said}");
}

/// The backup does not list the addresses of its first restore.
#[test]
#[should_panic(expected = "open bug Z38")]
fn proving_does_not_close_beside_another_restore_of_the_same_backup() {
    let desk = treasury(ONE_NODE);
    let _stopper = Stopper(&desk, "first");
    desk.ok("quorate fleet backup --out backup --timeout 60s");
    // Its ports are drawn while the old fleet has its own.
    let restore = "quorate cluster restore --from backup";
    desk.ok(&format!("{restore} --dir first && quorate cluster up --dir first"));
    desk.ok("quorate cluster down --dir net");
    let (code, said) = desk.run(&format!("{restore} --dir second --close-proving"));
    assert!(code != 0, "open bug Z38: {said}");
}
