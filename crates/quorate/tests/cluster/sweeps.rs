//! A fleet that may have lost data waits for the nodes that it has not heard.

use crate::harness::{Network, until};
use std::fs;
use std::time::{Duration, Instant};

#[test]
fn after_a_power_cut_status_names_the_missing_nodes_and_one_order_writes_them_off() {
    let network = Network::up(9, 3);
    let mut committees = network.found_committees();
    committees.iter_mut().for_each(|committee| committee.may_sign_anew = true);
    network.work(&mut committees);
    let missing = [0, 4, 8];
    network.kill(network.cluster.ids());
    for id in network.cluster.ids().into_iter().filter(|id| !missing.contains(id)) {
        network.cluster.start(id).unwrap();
    }

    let advice = "run `quorate fleet write-off 0,4,8`";
    let mut status = String::new();
    until("status names the missing nodes", || {
        status = network.quorate("fleet status");
        status.contains(advice)
    });
    assert!(status.contains("0 of 4 shards serving"), "{status}");
    network.quorate("fleet write-off 0,4,8 --key fleet/operator.key --yes");
    network.quorate("fleet status --wait 60s");
    network.check(&committees);
    network.work(&mut committees);
}

/// The three are all of the roster that their charter knows, and a minority of today's.
#[test]
fn founders_that_are_wiped_after_the_fleet_has_grown_wait_for_the_later_nodes() {
    let network = Network::up(3, 3);
    let committees = network.found_committees();
    network.cluster.grow(4).unwrap();
    network.kill(network.cluster.ids());
    for id in 0..3 {
        fs::remove_dir_all(network.data_dir(id)).unwrap();
        network.cluster.start(id).unwrap();
    }
    let (started, path) = (Instant::now(), format!("/v1/committees/{}", committees[0].name()));
    while started.elapsed() < Duration::from_secs(4) {
        let response = network.get(0, &path);
        assert!(response.starts_with("HTTP/1.1 503"), "{response}");
    }
    network.heal();
    network.check(&committees);
}

#[test]
fn a_grown_fleet_with_every_disk_empty_begins_again_once_all_its_nodes_have_said_so() {
    let network = Network::up(3, 3);
    network.cluster.grow(1).unwrap();
    network.kill(0..4);
    for id in 0..4 {
        fs::remove_dir_all(network.data_dir(id)).unwrap();
        network.cluster.start(id).unwrap();
    }
    until("a founder serves", || network.get(0, "/v1/committees/c0").starts_with("HTTP/1.1 404"));
}
