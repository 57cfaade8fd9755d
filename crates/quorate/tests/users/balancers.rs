//! A client that reaches the fleet only through a load balancer, which its `cluster.toml` names.

use crate::desk::{Desk, treasury};
use quorate_client::ClusterFile;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::{io, thread};

const OUTSIDE: &str = "-c net/outside.toml";

/// Gives each connection to the next of these addresses.
fn balance(nodes: Vec<String>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for (near, node) in listener.incoming().flatten().zip(nodes.iter().cycle()) {
            let Ok(far) = TcpStream::connect(node) else { continue };
            let ways = [(near.try_clone().unwrap(), far.try_clone().unwrap()), (far, near)];
            for (mut from, mut to) in ways {
                thread::spawn(move || (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Write)));
            }
        }
    });
    address
}

fn addresses(desk: &Desk, file: &str) -> Vec<String> {
    ClusterFile::load(desk.path(file)).unwrap().nodes.into_iter().map(|it| it.address).collect()
}

/// Writes `net/outside.toml`, with only its first so many nodes.
fn send_through(desk: &Desk, balancer: &str, entries: usize) {
    let mut file = ClusterFile::load(desk.path("net/cluster.toml")).unwrap();
    file.nodes.truncate(entries);
    file.nodes.iter_mut().for_each(|node| node.address = balancer.into());
    desk.write("net/outside.toml", file.to_toml());
}

/// Moves each node away from its address in the roster, and returns where they are.
fn hide_nodes(desk: &Desk) -> Vec<String> {
    desk.ok("quorate cluster down --dir net");
    let hide = |(id, listed): (usize, String)| {
        let (path, own) = (format!("net/nodes/{id}/node.toml"), listed.replace(".1:", ".2:"));
        desk.write(&path, format!("client_listen = {own:?}\n{}", desk.read(&path)));
        own
    };
    let own = addresses(desk, "net/cluster.toml").into_iter().enumerate().map(hide).collect();
    desk.ok("quorate cluster start --dir net");
    own
}

#[test]
fn a_backup_is_made_through_a_balancer() {
    let desk = treasury("--nodes 3 --replicas 3 --shards 2");
    let nodes = hide_nodes(&desk);
    // The others keep a client to one node, as one that hashes its address does.
    for (nth, nodes) in [&nodes[..], &nodes[..1], &nodes[2..]].into_iter().enumerate() {
        send_through(&desk, &balance(nodes.into()), 3);
        desk.ok(&format!("quorate fleet status --healthy --wait 120s {OUTSIDE}"));
        desk.ok(&format!("quorate fleet backup --out backup{nth} {OUTSIDE}"));
        desk.exits(0, &format!("quorate fleet backup --verify backup{nth}"), "whole");
    }
}

#[test]
fn the_cluster_file_keeps_its_balancer_as_the_roster_changes() {
    let desk = treasury("--nodes 3 --replicas 3 --shards 2");
    let balancer = balance(addresses(&desk, "net/cluster.toml"));
    for entries in [1, 3] {
        send_through(&desk, &balancer, entries);
        desk.json(&format!("quorate fleet trust --prune --timeout 60s {OUTSIDE}"));
        assert_eq!(addresses(&desk, "net/outside.toml"), [&*balancer; 3]);
    }
    desk.json(&format!("quorate fleet rekey 2 dana.pub -k net/fleet/operator.key {OUTSIDE}"));
    assert!(desk.read("net/outside.toml").contains(desk.read("dana.pub").trim()));
    assert_eq!(addresses(&desk, "net/outside.toml"), [&*balancer; 3]);
}
