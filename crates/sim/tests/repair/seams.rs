//! B23: a segment that ends in an entry of another log, while its successor has been rewritten.

use crate::{ALL, Aged, open_copy};
use bytes::Bytes;
use quorate_protocol::NodeId;
use quorate_store::{Disk, Options, Store, Supply};
use std::sync::Arc;

/// Has a stopped node's store write a segment anew, after `change` to its last entry. Returns that one's index.
fn rewrite(aged: &mut Aged, node: NodeId, nth: usize, change: fn(&mut [u8])) -> u64 {
    let (disk, path) = (aged.disk(node), aged.files(node, "log", ".log").remove(nth).0);
    let before = open_copy(&disk, "log");
    for path in [path.replace(".log", ".twin"), path] {
        disk.remove(&path).unwrap();
    }
    let mut store = Store::open(Arc::new(disk), "log", Options::default()).unwrap().0;
    store.flush().unwrap();
    let (group, want) = store.wants().remove(0);
    let Supply::Entries(mut entries) = before.lend(group, &want).run() else { panic!("no loan") };
    let mut last = entries.pop().unwrap().to_vec();
    change(&mut last);
    entries.push(last.into());
    assert!(store.supply(group, &want, Supply::Entries(entries)));
    store.flush().unwrap();
    assert_eq!(store.health().damaged, 0);
    want.entries().end - 1
}

/// An entry begins with a version, and with its index and term as varints.
fn give_another_term(entry: &mut [u8]) {
    let index_ends = 1 + entry[1..].iter().position(|byte| *byte < 128).unwrap();
    entry[index_ends + 1] ^= 1;
}

fn entry(aged: &mut Aged, node: NodeId, index: u64) -> Bytes {
    open_copy(&aged.disk(node), "log").entry(0, index).unwrap()
}

/// All are stopped. Nothing on any disk vouches for the second segment, and that of node 0 is foreign.
fn with_a_foreign_segment() -> (Aged, u64) {
    let mut aged = Aged::new(1);
    aged.script.cut_power(&ALL);
    for node in ALL {
        rewrite(&mut aged, node, 2, |_| {});
    }
    let index = rewrite(&mut aged, 0, 1, give_another_term);
    assert_ne!(entry(&mut aged, 0, index), entry(&mut aged, 1, index));
    (aged, index)
}

fn repairs(aged: &mut Aged, node: NodeId) -> u64 {
    aged.script.world.metrics(node).unwrap().health.repaired
}

#[test]
fn only_the_segment_that_most_replicas_contradict_is_replaced() {
    let (mut aged, index) = with_a_foreign_segment();
    let committed = entry(&mut aged, 1, index);
    aged.script.start(&ALL);
    aged.wait_for_the_scrubber();
    for node in ALL {
        assert_eq!(entry(&mut aged, node, index), committed, "node {node}");
        assert_eq!(repairs(&mut aged, node) > 0, node == 0, "node {node}");
    }
    aged.assert_heals();
}

#[test]
fn two_replicas_that_differ_give_up_nothing_until_the_others_are_back() {
    let (mut aged, index) = with_a_foreign_segment();
    let before = [0, 1].map(|node| entry(&mut aged, node, index));
    aged.script.start(&[0, 1]);
    aged.wait_for_the_scrubber();
    assert_eq!([0, 1].map(|node| entry(&mut aged, node, index)), before);
    assert!((0..2).all(|node| aged.script.world.metrics(node).unwrap().health.damaged == 0));
    aged.script.start(&[2, 3, 4]);
    aged.script.world.sleep(70_000);
    assert_eq!(entry(&mut aged, 0, index), before[1]);
    aged.assert_heals();
}
