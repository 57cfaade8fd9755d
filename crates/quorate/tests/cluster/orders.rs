//! Orders to the fleet, and the status that advises them.

use crate::harness::{BINARY, Network, run};
use quorate_cluster::LocalCluster;
use std::fs;

#[test]
fn a_cluster_grows_after_one_of_its_nodes_was_voted_out() {
    let network = Network::up(3, 3);
    network.cluster.grow(1).unwrap();
    network.quorate("fleet remove 3 --key fleet/operator.key --yes");
    network.quorate("fleet status --healthy --wait 90s");
    assert_eq!(network.cluster.grow(1).unwrap(), [4]);
    network.quorate("cluster remove --dir . 3");
    assert!(network.quorate("cluster up --dir .").starts_with("4 nodes serve"));
}

#[test]
fn two_growths_at_once_take_turns() {
    let network = Network::up(3, 3);
    let grow = || LocalCluster::open(BINARY.as_ref(), network.dir.path())?.grow(1);
    let joined =
        std::thread::scope(|scope| [(); 2].map(|()| scope.spawn(grow)).map(|it| it.join()));
    let status = network.quorate("fleet status --healthy --wait 90s");
    // The first handle does not know the new nodes, so it would leave them running.
    network.quorate("cluster down --dir .");
    let mut joined = joined.map(|it| it.unwrap().unwrap());
    joined.sort();
    assert_eq!(joined, [[3], [4]]);
    assert!(status.contains("5 of 5 nodes up"), "{status}");
}

#[test]
fn a_node_does_not_start_with_a_limit_that_would_serve_nobody() {
    let dir = tempfile::tempdir().unwrap();
    LocalCluster::found(BINARY.as_ref(), dir.path(), &Default::default()).unwrap();
    let path = dir.path().join("nodes/0/node.toml");
    let sound = fs::read_to_string(&path).unwrap();
    for name in ["connections", "in_flight", "reply_bytes"] {
        fs::write(&path, format!("{sound}\n[limits]\n{name} = 0\n")).unwrap();
        let start = format!("! timeout 60 '{BINARY}' node --config nodes/0/node.toml 2>&1");
        let said = run("sh", &["-c", &start], dir.path());
        assert!(said.contains(&format!("`limits.{name}` must be at least")), "{said}");
    }
}
