//! B23: a segment that ends in an entry of another log, in stores that may have shared their numbers.

#[path = "audits.rs"]
mod audits;
#[path = "comparisons.rs"]
mod comparisons;

use crate::script::Script;
use crate::{ALL, Aged, open_copy};
use bytes::Bytes;
use quorate_protocol::NodeId;
use quorate_protocol::fleet::Order;
use quorate_sim::Scenario;
use quorate_sim::foreign::in_another_term;
use quorate_store::{Disk, Options, Store, Supply};
use std::ops::RangeInclusive;
use std::sync::Arc;

/// More than a checkpoint lists.
const MANY_ELECTIONS: usize = 66;

/// Five stopped nodes. Each has a segment that ends at `index`, and an election right after it.
struct Fleet {
    aged: Aged,
    index: u64,
    committed: Bytes,
    /// That segment, on each node.
    paths: [String; 5],
}

impl Fleet {
    fn new(later_elections: usize) -> Self {
        Self::of(Aged::new(1), later_elections)
    }

    fn of(mut aged: Aged, later_elections: usize) -> Self {
        aged.decide();
        aged.script.world.sleep(500);
        aged.script.cut_power(&ALL);
        let paths = ALL.map(|node| aged.files(node, "log", ".log").pop().unwrap().0);
        let ends = ALL.map(|node| open_copy(&aged.disk(node), "log").last_index(0));
        assert_eq!(ends, [ends[0]; 5]);
        let mut this = Self { aged, index: ends[0], committed: Bytes::new(), paths };
        // A store that is doubted ends its open segment.
        this.upgrade(&ALL);
        for _ in 0..later_elections {
            this.aged.decide();
            this.aged.restart_all();
        }
        this.aged.decide();
        this.aged.script.world.sleep(200_000);
        this.aged.script.cut_power(&ALL);
        Self { committed: this.entry(0).unwrap(), ..this }
    }

    fn upgrade(&mut self, nodes: &[NodeId]) {
        nodes.iter().for_each(|node| Store::doubt(&self.aged.disk(*node), "log").unwrap());
        self.aged.script.start(nodes);
    }

    fn entry(&mut self, node: NodeId) -> Option<Bytes> {
        open_copy(&self.aged.disk(node), "log").entry(0, self.index).ok()
    }

    /// Has the node's store write that segment anew, with another term in its last entry. Returns the file.
    fn swap(&mut self, node: NodeId) -> Vec<u8> {
        self.swap_among(node, self.index..=self.index)
    }

    /// The same for any entries of that segment.
    fn swap_among(&mut self, node: NodeId, indexes: RangeInclusive<u64>) -> Vec<u8> {
        self.alter(node, indexes, in_another_term)
    }

    fn alter(
        &mut self,
        node: NodeId,
        indexes: RangeInclusive<u64>,
        how: impl Fn(&[u8]) -> Bytes,
    ) -> Vec<u8> {
        let before = open_copy(&self.aged.disk(node), "log");
        self.move_out(node);
        let disk = Arc::new(self.aged.disk(node));
        let mut store = Store::open(disk, "log", Options::default()).unwrap().0;
        store.flush().unwrap();
        let (group, want) = store.wants().remove(0);
        assert_eq!(want.entries().end, self.index + 1);
        let Supply::Entries(mut entries) = before.lend(group, &want).run() else { panic!() };
        let swapped = want.entries().zip(&mut entries).filter(|it| indexes.contains(&it.0));
        swapped.for_each(|(_, entry)| *entry = how(entry));
        assert!(store.supply(group, &want, Supply::Entries(entries)));
        store.flush().unwrap();
        self.file(node, "")
    }

    fn move_out(&mut self, node: NodeId) {
        let path = &self.paths[node as usize];
        for path in [&path.replace(".log", ".twin"), path] {
            self.aged.disk(node).remove(path).unwrap();
        }
    }

    /// What the node's log advises for a last copy.
    fn vouch_for(&mut self, node: NodeId) {
        self.aged.script.world.kill(node);
        self.aged.disk(node).remove("log/unvetted").unwrap();
        self.aged.disk(node).create("log/vetted").unwrap();
        self.aged.script.start(&[node]);
    }

    fn file(&mut self, node: NodeId, ending: &str) -> Vec<u8> {
        self.aged.contents(node, &format!("{}{ending}", self.paths[node as usize]))
    }

    fn assert_all_are_sound(&mut self) {
        self.aged.wait_for_the_scrubber();
        assert_eq!(self.aged.damaged(), [0; 5]);
        for node in ALL {
            assert_eq!(self.entry(node).unwrap(), self.committed, "node {node}");
        }
        self.aged.assert_all_reads();
    }
}

#[test]
fn a_segment_that_the_checkpoint_contradicts_is_set_aside_and_never_copied() {
    let mut fleet = Fleet::new(0);
    let foreign = fleet.swap(0);
    [3, 4].into_iter().for_each(|node| fleet.aged.disk(node).wipe());
    fleet.upgrade(&ALL);
    fleet.assert_all_are_sound();
    assert_eq!(fleet.file(0, ".aside"), foreign);
    assert_eq!(fleet.aged.copies_aside(), [0]);
}

#[test]
fn a_segment_that_only_peers_contradict_is_kept_and_never_copied() {
    let mut fleet = Fleet::new(MANY_ELECTIONS);
    let foreign = fleet.swap(0);
    fleet.upgrade(&[0]);
    // Each refill draws its lender at random.
    for node in (1..5).cycle().take(12) {
        fleet.aged.script.world.kill(node);
        fleet.aged.disk(node).wipe();
        fleet.aged.script.start(&ALL);
        fleet.aged.wait_for_the_scrubber();
        assert_eq!(fleet.entry(node).unwrap(), fleet.committed, "node {node}");
    }
    assert_eq!(fleet.aged.damaged(), [1, 0, 0, 0, 0]);
    assert_eq!(fleet.file(0, ""), foreign);

    fleet.aged.script.world.kill(0);
    fleet.move_out(0);
    fleet.aged.script.start(&[0]);
    fleet.assert_all_are_sound();
}

#[test]
fn four_foreign_segments_do_not_outvote_the_last_sound_one() {
    let mut fleet = Fleet::new(MANY_ELECTIONS);
    let files = ALL.map(|node| if node == 0 { fleet.file(0, "") } else { fleet.swap(node) });
    fleet.upgrade(&ALL);
    fleet.aged.wait_for_the_scrubber();
    assert_eq!(fleet.aged.damaged(), [1; 5]);
    assert!(ALL.map(|node| fleet.file(node, "")) == files);
    fleet.aged.decide();

    fleet.aged.script.cut_power(&ALL);
    (1..5).for_each(|node| fleet.move_out(node));
    fleet.aged.script.start(&ALL);
    fleet.vouch_for(0);
    fleet.assert_all_are_sound();
}

#[test]
fn a_foreign_segment_is_not_believed_though_no_peer_is_left_to_contradict_it() {
    let mut fleet = Fleet::new(MANY_ELECTIONS);
    fleet.swap(0);
    (1..5).for_each(|node| fleet.move_out(node));
    fleet.upgrade(&ALL);
    fleet.aged.wait_for_the_scrubber();
    assert!(fleet.entry(1).is_none_or(|it| it == fleet.committed), "it was copied");
}

/// Until it is doubted, a store lends a foreign segment as an earlier release did.
#[test]
fn a_foreign_entry_that_was_copied_before_the_upgrade_is_not_believed() {
    let mut fleet = Fleet::new(0);
    fleet.swap(0);
    let foreign = fleet.entry(0);
    assert!(foreign.as_ref().is_some_and(|it| *it != fleet.committed));
    // Each refill draws its lender at random.
    let is_copied = (0..64).any(|_| {
        fleet.aged.disk(1).wipe();
        fleet.aged.script.start(&ALL);
        fleet.aged.script.world.sleep(20_000);
        fleet.aged.script.cut_power(&ALL);
        fleet.entry(1) == foreign
    });
    assert!(is_copied, "no refill took the foreign entry");
    fleet.upgrade(&ALL);
    fleet.aged.wait_for_the_scrubber();
    (2..5).for_each(|node| assert_eq!(fleet.entry(node).unwrap(), fleet.committed));
    let is_believed = fleet.entry(1) == foreign && fleet.aged.damaged()[1] == 0;
    assert!(!is_believed, "the copy passes for sound");
}

#[test]
fn a_sound_last_copy_looks_the_same_and_mends_the_others_once_the_operator_vouches() {
    let mut fleet = Fleet::new(MANY_ELECTIONS);
    (1..5).for_each(|node| fleet.move_out(node));
    fleet.upgrade(&ALL);
    fleet.aged.wait_for_the_scrubber();
    assert_eq!(fleet.aged.damaged()[0], 1);
    fleet.aged.decide();

    fleet.vouch_for(0);
    fleet.assert_all_are_sound();
}

#[test]
fn sound_segments_that_no_disk_can_vouch_for_pass_once_and_for_all() {
    let mut fleet = Fleet::new(MANY_ELECTIONS);
    fleet.upgrade(&ALL);
    fleet.aged.assert_heals();
    [0, 4].into_iter().for_each(|node| fleet.aged.script.world.kill(node));
    fleet.aged.script.start(&[0]);
    assert_eq!(fleet.aged.script.world.metrics(0).unwrap().health.damaged, 0);
}

#[test]
fn such_segments_wait_for_an_absent_replica_until_it_is_written_off() {
    let mut fleet = Fleet::new(MANY_ELECTIONS);
    fleet.upgrade(&ALL[..4]);
    let damaged = |aged: &mut Aged| {
        aged.wait_for_the_scrubber();
        aged.script.world.metrics(0).unwrap().health.damaged
    };
    assert_eq!(damaged(&mut fleet.aged), 1);
    fleet.aged.script.order(0, Order::WriteOff { nodes: [4].into() }).unwrap();
    assert_eq!(damaged(&mut fleet.aged), 0);
    fleet.aged.assert_all_reads();
}

/// Under a retention they trim it, if the last replica is away for that long.
#[test]
fn peers_that_have_agreed_still_count_once_they_have_lost_the_entry() {
    for seed in 1..=std::env::var("VETTING_SEEDS").map_or(4, |it| it.parse().unwrap()) {
        let mut fleet = Fleet::of(Aged::new(seed), MANY_ELECTIONS);
        fleet.upgrade(&ALL[..4]);
        fleet.aged.script.world.sleep(10_000);
        assert_eq!(fleet.aged.script.world.metrics(0).unwrap().health.damaged, 1);
        fleet.aged.script.cut_power(&ALL[1..4]);
        (1..5).for_each(|node| fleet.move_out(node));
        fleet.aged.script.start(&ALL);
        fleet.assert_all_are_sound();
    }
}

/// A restart has made it forget who had agreed. The others stand for replicas that trimmed further under a
/// retention, before that was lifted.
#[test]
fn a_segment_that_the_others_have_trimmed_needs_no_verdict() {
    let mut fleet = Fleet::new(MANY_ELECTIONS);
    fleet.upgrade(&ALL[..4]);
    fleet.aged.script.world.sleep(10_000);
    fleet.aged.script.cut_power(&ALL[..4]);
    for node in 1..5 {
        let disk = Arc::new(fleet.aged.disk(node));
        let mut store = Store::open(disk, "log", Options::default()).unwrap().0;
        store.trim(0, u64::MAX).and_then(|()| store.flush()).unwrap();
    }
    fleet.aged.script.start(&ALL);
    fleet.aged.wait_for_the_scrubber();
    assert_eq!((fleet.aged.damaged(), fleet.aged.copies_aside()), ([0; 5], vec![0]));
    assert!(fleet.aged.script.world.metrics(0).unwrap().ready);
}

#[test]
fn they_do_not_if_another_has_contradicted_it() {
    let mut fleet = Fleet::new(MANY_ELECTIONS);
    (0..2).for_each(|node| drop(fleet.swap(node)));
    fleet.upgrade(&ALL);
    fleet.aged.script.world.sleep(10_000);
    // The other foreign file goes first, since it would vouch for this one.
    for nodes in [&ALL[1..2], &ALL[2..]] {
        fleet.aged.script.cut_power(nodes);
        nodes.iter().for_each(|node| fleet.move_out(*node));
        fleet.aged.script.start(nodes);
        fleet.aged.script.world.sleep(10_000);
    }
    fleet.aged.wait_for_the_scrubber();
    assert_eq!(fleet.aged.damaged()[0], 1);
    assert!(fleet.entry(2).is_none_or(|it| it == fleet.committed), "it was copied");
}

/// All its entries have another term, and no checkpoint reaches the sound segment before it.
#[test]
fn a_replica_whose_log_ends_in_a_foreign_segment_mends_itself() {
    let (mut aged, paths) = end_a_log_in_foreign_segments(1);
    assert_eq!(aged.damaged(), [0; 5]);
    aged.assert_all_reads();
    let aside = Vec::from_iter(aged.files(0, "log", ".aside").into_iter().map(|it| it.0));
    assert_eq!(aside, [format!("{}.aside", paths[0])]);
}

#[test]
fn so_does_one_whose_log_ends_in_two() {
    let (mut aged, _) = end_a_log_in_foreign_segments(2);
    assert_eq!(aged.damaged(), [0; 5]);
    aged.assert_all_reads();
}

/// Its own claims could get it the sound segment before them, and so a log that no leader wrote.
#[test]
fn two_foreign_segments_at_the_end_of_a_log_undo_no_approval() {
    let (aged, paths) = end_a_log_in_foreign_segments(2);
    assert_whole_without(aged, &paths);
}

/// With that sound segment lost, no seam shows the others that the end is foreign.
#[test]
fn nor_do_they_if_the_segment_before_them_is_lost() {
    let (mut aged, paths) = stop_with_foreign_segments(2);
    let (lost, _) = aged.files(0, "log", ".log").into_iter().rfind(|it| it.0 < paths[1]).unwrap();
    [&lost.replace(".log", ".twin"), &lost].iter().for_each(|it| aged.disk(0).remove(it).unwrap());
    aged.script.start(&ALL);
    aged.wait_for_the_scrubber();
    assert_whole_without(aged, &paths);
}

fn assert_whole_without(mut aged: Aged, paths: &[String]) {
    aged.script.world.kill(0);
    paths.iter().for_each(|path| aged.disk(0).remove(path).unwrap());
    aged.script.start(&[0]);
    aged.wait_for_the_scrubber();
    aged.assert_all_reads();
}

/// Does that to node 0, and lets the fleet run. Also returns their paths.
fn end_a_log_in_foreign_segments(count: usize) -> (Aged, Vec<String>) {
    let (mut aged, paths) = stop_with_foreign_segments(count);
    aged.script.start(&ALL);
    aged.wait_for_the_scrubber();
    (aged, paths)
}

fn stop_with_foreign_segments(count: usize) -> (Aged, Vec<String>) {
    let mut scenario = Scenario::calm(5, 5, 1);
    (scenario.tuning.segment_bytes, scenario.tuning.checkpoint_ms) = (16 << 10, 600_000);
    let mut aged = Aged { script: Script::new(scenario), approved: Vec::new() };
    (0..60 * count).for_each(|_| aged.decide());
    aged.script.cut_power(&ALL);
    let newest = aged.files(0, "log", ".log").into_iter().rev().take(count);
    let (disk, paths) = (aged.disk(0), Vec::from_iter(newest.map(|it| it.0)));
    let open = |opening| {
        let options = Options { opening, ..Options::default() };
        let mut store = Store::open(Arc::new(disk.clone()), "log", options).unwrap().0;
        store.flush().map(|()| store).unwrap()
    };
    Store::doubt(&disk, "log").unwrap();
    drop(open(1));
    for path in &paths {
        let before = open_copy(&disk, "log");
        [&path.replace(".log", ".twin"), path].iter().for_each(|path| disk.remove(path).unwrap());
        let mut store = open(0);
        let (group, want) = store.wants().remove(0);
        let Supply::Entries(entries) = before.lend(group, &want).run() else { panic!() };
        let foreign = Supply::Entries(entries.iter().map(|it| in_another_term(it)).collect());
        assert!(store.supply(group, &want, foreign));
        store.flush().unwrap();
    }
    (aged, paths)
}
