//! What the status says of certificates that are in date.

use crate::harness::{BINARY, Network, fleet_file, run, until};
use quorate_cluster::{Health, LocalCluster};
use std::fs;

#[test]
#[should_panic(expected = "open bug A20: healthy with a certificate that clients refuse")]
fn a_fleet_is_not_healthy_while_a_node_has_a_certificate_of_another_authority() {
    let dir = tempfile::tempdir().unwrap();
    let root = dir.path().to_owned();
    fs::write(root.join("fleet.toml"), fleet_file("replicas = 3\nshards = 1", 3)).unwrap();
    run(BINARY, &["cluster", "found", "fleet.toml", "--out", "net"], &root);
    let machine = root.join("net/machines/127.0.0.1");
    let own = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    fs::write(machine.join("own.pem"), own.cert.pem()).unwrap();
    fs::write(machine.join("own.key"), own.signing_key.serialize_pem()).unwrap();
    run("sed", &["-i", r"s/server\./own./", "nodes/2/node.toml"], &machine);
    let network = Network::of(LocalCluster::open(BINARY.as_ref(), &machine).unwrap(), dir);
    network.heal();
    until("the status names it", || {
        let health = Health::of(&network.with_client(async |it| it.via(0).fleet().await.unwrap()));
        assert!(!health.healthy, "open bug A20: healthy with a certificate that clients refuse");
        health.bad_certificate == [2]
    });
}
