//! `cluster stop` and `cluster down` exit 0 only when the nodes have stopped, however those began.

use crate::desk::{BINARY, ONE_NODE, Running, treasury};
use quorate_cluster::LocalCluster;

const NODE: &str = "quorate node --config net/nodes/0/node.toml";
const SERVES: &str = "quorate fleet status --healthy --wait 60s";

#[test]
fn a_node_that_a_service_manager_runs_is_not_called_stopped() {
    let desk = treasury(ONE_NODE);
    desk.ok("quorate cluster down --dir net");
    let mut service = Running::start(&desk, NODE);
    desk.ok(SERVES);
    for stop in ["stop 0", "down"] {
        desk.exits(1, &format!("quorate cluster {stop} --dir net"), "nodes [0] still run");
    }
    assert!(service.is_alive());
    drop(service);
    desk.ok("quorate cluster stop 0 --dir net");
}

#[test]
fn a_node_whose_starter_died_before_it_wrote_the_pid_is_found() {
    let desk = treasury(ONE_NODE);
    desk.ok("quorate cluster down --dir net");
    // Takes back the starter's last step, which leaves the file locked and empty.
    let pid = desk.path("net/nodes/0/node.pid").display().to_string();
    let undo = format!("until [ -s '{pid}' ]; do sleep 0.01; done; : > '{pid}'");
    desk.write("text", format!("#!/bin/sh\n{undo}\nexec '{BINARY}' \"$@\"\n"));
    desk.ok("install text node");
    LocalCluster::open(&desk.path("node"), &desk.path("net")).unwrap().start(0).unwrap();
    desk.ok(SERVES);
    assert!(desk.cluster().pid(0).is_some());
    desk.ok("quorate cluster up --dir net && quorate cluster down --dir net");
}
