//! B23: a segment that ends in an entry of another log, while its successor has been rewritten.

use crate::{ALL, Aged, open_copy};
use bytes::Bytes;
use quorate_protocol::NodeId;
use quorate_store::{Disk, Options, Store, Supply};
use std::sync::Arc;

/// Has a stopped node's store write a segment anew, and returns its last index.
/// Given that index, `foreign` names the entry to give another term.
fn rewrite(aged: &mut Aged, node: NodeId, nth: usize, foreign: impl Fn(u64) -> Option<u64>) -> u64 {
    let (disk, path) = (aged.disk(node), aged.files(node, "log", ".log").remove(nth).0);
    let before = open_copy(&disk, "log");
    for path in [path.replace(".log", ".twin"), path] {
        disk.remove(&path).unwrap();
    }
    let mut store = Store::open(Arc::new(disk), "log", Options::default()).unwrap().0;
    store.flush().unwrap();
    let (group, want) = store.wants().remove(0);
    let Supply::Entries(mut entries) = before.lend(group, &want).run() else { panic!("no loan") };
    let last = want.entries().end - 1;
    for (_, entry) in want.entries().zip(&mut entries).filter(|it| Some(it.0) == foreign(last)) {
        let mut bytes = entry.to_vec();
        give_another_term(&mut bytes);
        *entry = bytes.into();
    }
    assert!(store.supply(group, &want, Supply::Entries(entries)));
    store.flush().unwrap();
    assert_eq!(store.health().damaged, 0);
    last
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
fn with_a_foreign_segment(seed: u64) -> (Aged, u64) {
    let mut aged = Aged::new(seed);
    aged.script.cut_power(&ALL);
    for node in ALL {
        rewrite(&mut aged, node, 2, |_| None);
    }
    let index = rewrite(&mut aged, 0, 1, Some);
    assert_ne!(entry(&mut aged, 0, index), entry(&mut aged, 1, index));
    (aged, index)
}

fn repairs(aged: &mut Aged, node: NodeId) -> u64 {
    aged.script.world.metrics(node).unwrap().health.repaired
}

#[test]
fn only_the_segment_that_the_others_contradict_is_replaced() {
    let (mut aged, index) = with_a_foreign_segment(1);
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
    let (mut aged, index) = with_a_foreign_segment(1);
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

/// Nodes 3 and 4 are refilled before any verdict. Returns which nodes end with the committed entry.
fn refill_beside_a_foreign_segment(seed: u64) -> [bool; 5] {
    let (mut aged, index) = with_a_foreign_segment(seed);
    let committed = entry(&mut aged, 1, index);
    [3, 4].into_iter().for_each(|node| aged.disk(node).wipe());
    aged.script.start(&ALL);
    aged.wait_for_the_scrubber();
    ALL.map(|node| entry(&mut aged, node, index) == committed)
}

/// As if nodes 3 and 4 had copied it from node 0.
#[test]
fn a_foreign_entry_that_has_spread_does_not_outvote_two_sound_copies() {
    let (mut aged, index) = with_a_foreign_segment(1);
    let committed = entry(&mut aged, 1, index);
    for node in [3, 4] {
        (0..3).for_each(|nth| _ = rewrite(&mut aged, node, nth, |_| Some(index)));
        assert_eq!(entry(&mut aged, node, index), entry(&mut aged, 0, index));
    }
    aged.script.start(&ALL);
    aged.wait_for_the_scrubber();
    for node in [1, 2] {
        assert_eq!(repairs(&mut aged, node), 0, "node {node}");
        assert_eq!(entry(&mut aged, node, index), committed, "node {node}");
    }
}

/// A refill draws its lender at random, and about every other run draws node 0.
#[test]
#[should_panic(expected = "open bug B23: ")]
fn no_refill_copies_a_foreign_entry() {
    for seed in 1..=40 {
        let sound = refill_beside_a_foreign_segment(seed);
        assert!(sound[1] && sound[2], "a sound segment was replaced");
        assert_eq!(sound, [true; 5], "open bug B23: a foreign entry stays");
    }
}

#[test]
fn no_sound_segment_is_given_up_to_peers_that_lag_or_were_rolled_back_or_wiped() {
    for (behind, is_wiped) in [(2, false), (3, false), (4, false), (2, true), (3, true)] {
        let mut aged = Aged::new(1);
        let images = ALL.map(|node| aged.disk(node).snapshot());
        let older = aged.files(0, "log", ".log").len();
        for _ in 0..4 {
            aged.restart_all();
            (0..30).for_each(|_| aged.decide());
        }
        aged.script.cut_power(&ALL);
        for nth in (1..aged.files(0, "log", ".log").len() - 1).rev() {
            rewrite(&mut aged, 0, nth, |_| None);
        }
        assert!(aged.files(0, "log", ".log").len() > older + 1, "no seam is past the copies");
        for node in 1..=behind {
            match is_wiped {
                true => aged.disk(node).wipe(),
                false => aged.disk(node).restore(&images[node as usize]),
            }
        }
        aged.script.start(&ALL);
        aged.wait_for_the_scrubber();
        assert_eq!((aged.damaged()[0], repairs(&mut aged, 0)), (0, 0), "{behind}, {is_wiped}");
    }
}
