//! The index finds the latest record with a name, whatever has happened to its files or to the archive.

use crate::{DIR, entry, fill, tiny};
use quorate_store::{
    Disk, Error, IndexWish, Key, Leeway, Name, Naming, Options, Run, SimDisk, Store, key,
};
use std::collections::BTreeMap;
use std::sync::Arc;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

const GROUP: u64 = 1;
const PER_RUN: u64 = 40;

fn name(number: u64) -> Name {
    xxh3_128(&number.to_le_bytes()).to_le_bytes()
}

/// A record holds the number of its name, and its stamp is its order.
fn naming(key: &Key, value: &[u8]) -> Option<(Name, u64)> {
    let stamp = u64::from_be_bytes(*key[4..].first_chunk()?);
    Some((name(u64::from_le_bytes(*value.first_chunk()?)), stamp))
}

struct Node {
    disk: SimDisk,
    store: Store,
    now_ms: u64,
    retention_ms: Option<u64>,
    is_low: bool,
}

impl Node {
    fn on(disk: SimDisk, retention_ms: Option<u64>) -> Self {
        let options = Options { retention_ms, opening: disk.writes(), ..tiny() };
        let mut store = Store::open(Arc::new(disk.clone()), DIR, options).unwrap().0;
        let wish =
            IndexWish { namings: &[naming], after: 0, table_bytes: 3000, takes_as_whole: false };
        store.want_index(GROUP, wish);
        Self { disk, store, now_ms: 0, retention_ms, is_low: false }
    }

    fn new(seed: u64) -> Self {
        Self::on(SimDisk::new(seed), None)
    }

    fn restart(self) -> Self {
        self.disk.power_loss();
        Self::on(self.disk, self.retention_ms)
    }

    /// Returns how many jobs the index took.
    fn settle(&mut self) -> Result<usize, Error> {
        for jobs in 0.. {
            self.store.flush()?;
            self.now_ms += 100;
            let leeway = Leeway { now_ms: self.now_ms, may_write: !self.is_low, may_merge: true };
            let Some((job, _)) = self.store.take_indexing(leeway) else { return Ok(jobs) };
            self.store.finish(job.run())?;
        }
        unreachable!()
    }

    /// Archives the runs up to `last`. `name_of` gives the name of the record with a stamp.
    fn live(&mut self, last: u64, name_of: fn(u64) -> u64) -> Result<(), Error> {
        for index in self.store.checkpoint_index(GROUP).unwrap_or(0) + 1..=last {
            if index > self.store.last_index(GROUP) {
                self.store.append(GROUP, index, &entry(index));
            }
            let mut run = Run::new();
            for stamp in (index - 1) * PER_RUN..index * PER_RUN {
                run.push(&key(7, stamp, &[1; 32]), &name_of(stamp).to_le_bytes());
            }
            self.store.checkpoint(GROUP, index, index, index + 1, entry(index), run);
            self.settle()?;
        }
        Ok(())
    }

    fn latest(&self, number: u64) -> Result<Option<u64>, Error> {
        let index = self.store.index(GROUP).expect("it is complete");
        let Some(hit) = index.find(&name(number))? else { return Ok(None) };
        let records = hit.read(7, &self.store.snapshot(GROUP))?;
        Ok(records.first().map(|(key, value)| naming(key, value).unwrap().1))
    }

    fn assert_finds(&self, stamps: std::ops::Range<u64>, name_of: fn(u64) -> u64) {
        assert_eq!(self.store.indexed_through(GROUP), self.store.checkpoint_index(GROUP));
        for (number, stamp) in BTreeMap::from_iter(stamps.map(|it| (name_of(it), it))) {
            assert_eq!(self.latest(number).unwrap(), Some(stamp));
            assert_eq!(self.latest(number + (1 << 40)).unwrap(), None);
        }
    }

    fn tables(&self) -> Vec<(String, u64)> {
        self.disk.files().into_iter().filter(|(path, _)| path.contains(".index/")).collect()
    }
}

/// One name in three comes back, near or far.
fn recurring(stamp: u64) -> u64 {
    if stamp.is_multiple_of(3) { stamp / 7 } else { stamp }
}

#[test]
fn the_latest_record_of_each_name_is_found_in_few_tables_that_a_restart_keeps() {
    let mut node = Node::new(1);
    node.live(100, recurring).unwrap();
    node.assert_finds(0..100 * PER_RUN, recurring);
    assert!((1..=4).contains(&node.tables().len()), "{:?}", node.tables());

    let mut node = node.restart();
    assert_eq!(node.store.indexed_through(GROUP), None);
    assert!(node.settle().unwrap() <= 3, "it read the archive again");
    node.assert_finds(0..100 * PER_RUN, recurring);
}

/// Release 0.9.0 did not note which namings a table has, and a note may be damaged.
#[test]
fn a_rare_name_is_found_after_merges_and_restarts_whatever_the_notes_of_the_tables() {
    const RARE: u64 = 1 << 50;
    let namings: &[Naming] = &[naming, |key, value| {
        let number = u64::from_le_bytes(*value.first_chunk()?);
        naming(key, &(RARE + number).to_le_bytes()).filter(|_| number % 1000 == 7)
    }];
    let wish = IndexWish { namings, after: 0, table_bytes: 3000, takes_as_whole: false };
    for spoilt in [&[][..], &[0; 9], &[0xff; 9]] {
        let mut node = Node::new(1);
        for last in 1..=60 {
            node.store.want_index(GROUP, wish);
            node.settle().and_then(|_| node.live(last, |stamp| stamp)).unwrap();
            let rare = node.store.index(GROUP).unwrap().of_naming(1);
            for number in (7..last * PER_RUN).step_by(1000) {
                assert!(rare.find(&name(RARE + number)).unwrap().is_some(), "{number} at {last}");
            }
            if last % 20 == 0 {
                for (path, _) in node.tables() {
                    let file = node.disk.open(&path).unwrap();
                    file.write_at(512, spoilt).and_then(|()| file.sync()).unwrap();
                }
                node = node.restart();
            }
        }
    }
}

/// An earlier release wrote nothing after a table's header, and gave each record only one name.
#[test]
fn the_tables_of_an_earlier_release_are_made_again_with_every_name() {
    upgrade_with_old_tables(false);
}

#[test]
fn so_they_are_on_a_low_disk_since_they_free_as_much_room() {
    upgrade_with_old_tables(true);
}

/// A restart in the middle of that leaves no sign of the room that was freed.
#[test]
fn an_index_without_its_tables_is_completed_on_a_low_disk() {
    let mut node = Node::new(1);
    node.live(20, recurring).unwrap();
    node.tables().iter().for_each(|(path, _)| node.disk.remove(path).unwrap());
    node.disk.sync_dir(&format!("{DIR}.index")).unwrap();
    let mut node = Node { is_low: true, ..node.restart() };
    node.settle().unwrap();
    node.assert_finds(0..20 * PER_RUN, recurring);
}

#[test]
#[should_panic(expected = "open bug E22: ")]
fn so_it_is_with_under_half_of_the_reserve_free() {
    const RESERVE: u64 = 8 << 20;
    let is_completed = |free| {
        let mut node = Node::new(1);
        node.live(20, recurring).unwrap();
        node.tables().iter().for_each(|(path, _)| node.disk.remove(path).unwrap());
        node.disk.sync_dir(&format!("{DIR}.index")).unwrap();
        let mut node = Node { is_low: true, ..node.restart() };
        let options = Options { reserve_bytes: RESERVE, opening: node.disk.writes(), ..tiny() };
        node.store = Store::open(Arc::new(node.disk.clone()), DIR, options).unwrap().0;
        let wish =
            IndexWish { namings: &[naming], after: 0, table_bytes: 3000, takes_as_whole: false };
        node.store.want_index(GROUP, wish);
        node.disk.set_capacity(node.disk.used_bytes() + free);
        node.settle().unwrap();
        node.store.index(GROUP).is_some()
    };
    assert!(is_completed(RESERVE * 3 / 4));
    assert!(is_completed(RESERVE / 4), "open bug E22: references wait, though the index would fit");
}

fn upgrade_with_old_tables(is_low: bool) {
    const SECOND: u64 = 1 << 50;
    let mut node = Node::new(1);
    node.live(20, recurring).unwrap();
    assert!(!node.tables().is_empty());
    for (path, _) in node.tables() {
        let (file, mut page) = (node.disk.open(&path).unwrap(), [0; 1024]);
        file.read_at(0, &mut page).unwrap();
        page[8] -= 1;
        let sum = xxh3_64(&page[10..][..page[8].into()]);
        page[..8].copy_from_slice(&sum.to_le_bytes());
        file.write_at(0, &page).and_then(|()| file.sync()).unwrap();
    }
    let mut node = Node { is_low, ..node.restart() };
    let namings: &[Naming] = &[naming, |key, value| {
        naming(key, &(SECOND + u64::from_le_bytes(*value.first_chunk()?)).to_le_bytes())
    }];
    let wish = IndexWish { namings, after: 0, table_bytes: 3000, takes_as_whole: false };
    node.store.want_index(GROUP, wish);
    node.settle().unwrap();
    node.assert_finds(0..20 * PER_RUN, recurring);
    node.assert_finds(0..20 * PER_RUN, |stamp| SECOND + recurring(stamp));
}

#[test]
fn a_merge_of_many_steps_loses_nothing() {
    let (mut node, count) = (Node::new(1), 30_000);
    for index in 1..=2 {
        fill(&mut node.store, GROUP, index);
        let mut run = Run::new();
        for stamp in (index - 1) * count..index * count {
            run.push(&key(7, stamp, &[1; 32]), &recurring(stamp).to_le_bytes());
        }
        node.store.checkpoint(GROUP, index, index, index + 1, entry(index), run);
        node.settle().unwrap();
    }
    assert_eq!(node.tables().len(), 1);
    let index = node.store.index(GROUP).unwrap();
    assert!((0..2 * count).all(|it| index.find(&name(recurring(it))).unwrap().is_some()));
}

#[test]
fn the_power_may_fail_at_any_write() {
    for writes in 0.. {
        let mut node = Node::new(writes);
        node.disk.crash_after(writes);
        if node.live(9, recurring).is_ok() {
            return assert!(writes > 50);
        }
        let mut node = node.restart();
        node.live(10, recurring).unwrap();
        node.assert_finds(0..10 * PER_RUN, recurring);
    }
}

#[test]
fn a_damaged_table_is_never_taken_for_a_miss_and_is_made_again() {
    for seed in 0..20 {
        let mut node = Node::new(seed);
        node.live(20, recurring).unwrap();
        let (path, size) = node.tables().into_iter().max_by_key(|(_, size)| *size).unwrap();
        node.disk.flip_bit(&path, 8 * (size / 1024 * seed / 20 * 1024 + 11)).unwrap();
        let mut node = node.restart();
        node.settle().unwrap();
        for number in (0..20 * PER_RUN).map(recurring) {
            if node.latest(number).map(Option::unwrap).is_err() {
                assert_eq!(node.store.indexed_through(GROUP), None);
                node.settle().unwrap();
            }
        }
        node.assert_finds(0..20 * PER_RUN, recurring);
    }
}

#[test]
fn the_tables_of_another_history_are_not_used() {
    let mut node = Node::new(1);
    node.live(20, recurring).unwrap();
    for (path, _) in node.disk.files().into_iter().filter(|(path, _)| !path.contains(".index/")) {
        node.disk.remove(&path).unwrap();
    }
    node.disk.sync_dir(DIR).unwrap();
    let mut store = Store::open(Arc::new(node.disk.clone()), DIR, tiny()).unwrap().0;
    std::mem::swap(&mut node.store, &mut store);
    let other = |stamp| stamp + 1_000_000;
    node.live(20, other).unwrap();
    assert!(!node.tables().is_empty());

    let mut node = node.restart();
    node.settle().unwrap();
    node.assert_finds(0..20 * PER_RUN, other);
}

#[test]
fn there_is_no_index_while_the_history_is_being_copied() {
    let (mut peer, mut node) = (Node::new(1), Node::new(2));
    peer.live(30, recurring).unwrap();
    node.live(5, recurring).unwrap();
    node.store.install_base(GROUP, 30, entry(30));
    node.settle().unwrap();
    assert!(node.store.index(GROUP).is_none());
    while let Some(want) = node.store.want_of_history(GROUP) {
        let supply = peer.store.lend(GROUP, &want.clone().within(30).unwrap()).run();
        assert!(node.store.supply(GROUP, &want, supply));
        node.settle().unwrap();
    }
    node.assert_finds(0..30 * PER_RUN, recurring);
}

#[test]
fn it_shrinks_with_the_archive_and_goes_with_its_group() {
    let mut node = Node::on(SimDisk::new(1), Some(16));
    let bytes = |node: &Node| node.tables().iter().map(|(_, size)| size).sum::<u64>();
    for last in 1..=200 {
        node.live(last, |stamp| stamp).unwrap();
        node.store.trim(GROUP, last.saturating_sub(16)).unwrap();
        assert!(bytes(&node) < 4 * 16 * PER_RUN * 41, "{last}: {:?}", node.tables());
    }
    node.assert_finds(190 * PER_RUN..200 * PER_RUN, |stamp| stamp);
    assert_eq!(node.latest(170 * PER_RUN).unwrap(), None);

    node.store.trim(GROUP, 201).unwrap();
    node.settle().unwrap();
    assert!(bytes(&node) <= 2048, "{:?}", node.tables());
    node.store.drop_group(GROUP);
    node.settle().unwrap();
    assert_eq!(node.tables(), []);
}

#[test]
fn files_that_it_did_not_make_are_left_alone() {
    let mut node = Node::new(1);
    node.live(10, |stamp| stamp).unwrap();
    let foreign = ["2027-01-07", "2027-01-07.txt", "2027-10-11", "7", "7-notes"];
    let foreign = foreign.map(|name| format!("{DIR}.index/{name}"));
    foreign.iter().for_each(|path| drop(node.disk.create(path).unwrap()));
    let mut node = Node::on(node.disk, None);
    node.live(20, |stamp| stamp).unwrap();
    foreign.iter().for_each(|path| assert!(node.disk.open(path).is_ok(), "{path} was deleted"));
}
