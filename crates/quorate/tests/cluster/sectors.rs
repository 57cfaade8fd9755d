//! Disks that lose or spoil parts of their files.

use crate::harness::{Network, until};
use quorate_protocol::NodeId;
use std::fs;
use std::path::{Path, PathBuf};

const STORES: [&str; 2] = ["log", "witness"];

/// The only segment of a young store.
pub fn open_segment(network: &Network, node: NodeId, store: &str) -> PathBuf {
    let files = fs::read_dir(network.data_dir(node).join(store)).unwrap();
    let mut paths = files.map(|file| file.unwrap().path());
    paths.find(|path| path.extension().is_some_and(|it| it == "log")).unwrap()
}

/// Zeroes the start of a batch, and the end of the changes before it. Neither is on any other node.
fn spoil_framing(segment: &Path, batch: usize) {
    let mut bytes = fs::read(segment).unwrap();
    let at = (0..bytes.len()).filter(|at| bytes[*at..].starts_with(b"QRTB")).nth(batch).unwrap();
    bytes[at - 8..at + 16].fill(0);
    fs::write(segment, bytes).unwrap();
}

#[test]
fn damaged_framing_on_every_node_costs_nothing_that_follows_it() {
    let network = Network::up(3, 3);
    let mut committees = network.found_committees();
    network.work(&mut committees);
    committees.iter_mut().for_each(|it| it.may_sign_anew = true);
    network.kill(0..3);
    for (node, store) in (0..3).flat_map(|node| STORES.map(|store| (node, store))) {
        spoil_framing(&open_segment(&network, node, store), 1 + node as usize);
    }
    network.heal();
    network.check(&committees);
    network.work(&mut committees);
}

#[test]
fn an_open_segment_that_is_empty_is_filled_again() {
    let network = Network::up(3, 3);
    let mut committees = network.found_committees();
    network.work(&mut committees);
    committees.iter_mut().for_each(|it| it.may_sign_anew = true);
    // Once all are ready after a restart, no entry is on one node alone.
    network.kill(0..3);
    network.heal();
    network.kill([0]);
    STORES.iter().for_each(|store| fs::write(open_segment(&network, 0, store), []).unwrap());
    network.heal();
    assert!(!network.data_dir(0).join("log.aside-1").exists(), "{}", network.log(0));
    network.kill([1]);
    network.work(&mut committees);
    network.check(&committees);
}

#[test]
fn a_node_whose_log_is_past_repair_stops_until_its_disk_is_replaced() {
    let network = Network::up(3, 3);
    let mut committees = network.found_committees();
    for store in STORES {
        network.work(&mut committees);
        network.kill([0]);
        let segment = open_segment(&network, 0, store);
        spoil_framing(&segment, 1);
        fs::remove_file(segment.with_extension("twin")).unwrap();
        let (before, seen) = (fs::read(&segment).unwrap(), network.log(0).len());
        drop(network.cluster.start(0));
        until("it says why it stops", || network.log(0)[seen..].contains("past repair"));
        network.kill([0]);
        assert!(fs::read(&segment).unwrap() == before);
        fs::remove_dir_all(network.data_dir(0)).unwrap();
        network.heal();
    }
    network.kill([1]);
    network.work(&mut committees);
    network.check(&committees);
}
