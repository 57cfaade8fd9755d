//! A segment that an earlier release copied or rewrote gets labels, with no peer and at no risk to its entries.

use crate::damage::{contents, offset_of};
use crate::repair::{borrow, mend, scrub};
use crate::{DIR, entry, files_ending, fill, open, remove_durably, run_of, tiny};
use quorate_store::{Disk, Error, Options, SimDisk, Store, Unsynced};
use std::sync::Arc;

const LAST: u64 = 40;
/// Far enough apart for each to begin a pass of the scrubber.
const PASSES_MS: [u64; 3] = [100_000, 200_000, 300_000];

/// A store with copied segments and rewritten ones, of which one is next to the tail. None has labels.
struct Old {
    disk: SimDisk,
    paths: Vec<String>,
    peer: Store,
}

impl Old {
    fn new(seed: u64) -> Self {
        let mut peer = open(&SimDisk::new(0));
        fill(&mut peer, 1, 6);
        peer.checkpoint(1, 6, 6, 0, entry(6), run_of([1]));
        fill(&mut peer, 1, LAST);
        let disk = SimDisk::new(seed);
        let mut store = open(&disk);
        store.copy_group(&peer, 1).unwrap();
        drop(store);
        let copied = files_ending(&disk, ".log").into_iter().filter(|it| disk.has_labels(it));
        assert_eq!(copied.count(), 3);
        let own = files_ending(&disk, ".log").into_iter().filter(|it| !disk.has_labels(it));
        let own = Vec::from_iter(own);
        for path in &own[..own.len() - 1] {
            [path, &path.replace(".log", ".twin")].iter().for_each(|it| remove_durably(&disk, it));
        }
        mend(&mut open(&disk), &peer).unwrap();
        let paths = disk.strip_labels(DIR).unwrap();
        assert!(paths.len() > 3 && !paths.iter().any(|path| disk.has_labels(path)));
        Self { disk, paths, peer }
    }

    fn labelled(&self) -> usize {
        self.paths.iter().filter(|path| self.disk.has_labels(path)).count()
    }

    fn assert_finishes(&self, store: &mut Store) {
        run(store, 1_000_000).unwrap();
        assert_whole(store);
        self.disk.power_loss_with(Unsynced::Drop);
        assert_whole(&open(&self.disk));
        assert_eq!(self.labelled(), self.paths.len());
    }
}

fn run(store: &mut Store, from_ms: u64) -> Result<(), Error> {
    for start in PASSES_MS.map(|it| from_ms + it) {
        for now in (start..start + 3000).step_by(100) {
            store.tick(now);
            store.flush()?;
        }
    }
    Ok(())
}

fn assert_whole(store: &Store) {
    (1..=LAST).for_each(|index| assert_eq!(store.entry(1, index).unwrap(), entry(index)));
    assert_eq!((store.health().damaged, store.wants()), (0, Vec::new()));
}

#[test]
fn each_gets_its_labels_once_and_is_read_meanwhile() {
    let old = Old::new(1);
    let mut store = open(&old.disk);
    for now in (0..70_000).step_by(100) {
        store.tick(now);
        while let Some(job) = store.take_write().or_else(|| store.take_background()) {
            let done = job.run();
            assert_whole(&store);
            store.finish(done).unwrap();
        }
    }
    assert_eq!(old.labelled(), old.paths.len());
    let writes = old.disk.writes();
    run(&mut store, 0).unwrap();
    assert_eq!(old.disk.writes(), writes);
}

#[test]
fn a_power_cut_at_any_write_loses_nothing_and_the_next_start_goes_on() {
    let old = Old::new(0);
    let (mut store, before) = (open(&old.disk), old.disk.writes());
    run(&mut store, 0).unwrap();
    for write in 0..old.disk.writes() - before {
        for fate in [Unsynced::Drop, Unsynced::Keep, Unsynced::Tear] {
            let old = Old::new(write);
            let mut store = open(&old.disk);
            old.disk.crash_after(write);
            assert!(matches!(run(&mut store, 0), Err(Error::Io(_))), "write {write}");
            old.disk.power_loss_with(fate);
            let mut store = open(&old.disk);
            (1..=LAST).for_each(|index| assert_eq!(store.entry(1, index).unwrap(), entry(index)));
            old.assert_finishes(&mut store);
        }
    }
}

#[test]
fn a_disk_with_no_room_to_spare_keeps_its_files_until_it_has_some() {
    let old = Old::new(1);
    let options = Options { reserve_bytes: 1 << 20, ..tiny() };
    let mut store = Store::open(Arc::new(old.disk.clone()), DIR, options).unwrap().0;
    old.disk.set_capacity(old.disk.used_bytes() + (2 << 20));
    run(&mut store, 0).unwrap();
    assert_whole(&store);
    assert_eq!(old.labelled(), 0);
    old.disk.set_capacity(1 << 30);
    old.assert_finishes(&mut store);
}

#[test]
fn a_disk_that_fills_up_under_a_draft_gets_that_room_back() {
    let old = Old::new(1);
    let mut store = open(&old.disk);
    let mut clock = (0..100_000).step_by(100);
    while files_ending(&old.disk, ".draft").is_empty() {
        match store.take_write().or_else(|| store.take_background()) {
            Some(job) => store.finish(job.run()).unwrap(),
            None => store.tick(clock.next().unwrap()),
        }
    }
    old.disk.set_capacity(0);
    for now in clock {
        store.tick(now);
        while let Some(job) = store.take_background() {
            store.finish(job.run()).unwrap();
        }
    }
    assert_whole(&store);
    assert_eq!(files_ending(&old.disk, ".draft"), [""; 0]);
    old.disk.set_capacity(1 << 30);
    old.assert_finishes(&mut store);
}

#[test]
fn a_withheld_segment_stays_as_it_is_until_its_verdict() {
    let old = Old::new(1);
    let mut store = open(&old.disk);
    store.withhold().unwrap();
    let withheld = Vec::from_iter(store.withheld());
    run(&mut store, 0).unwrap();
    assert_eq!(old.labelled(), 3, "only the copied segments are not withheld");
    withheld.into_iter().for_each(|(segment, group)| store.vouch(segment, group));
    old.assert_finishes(&mut store);
}

#[test]
fn a_spoilt_entry_that_no_peer_supplies_holds_up_no_label_and_keeps_its_bytes() {
    for index in [2, 10] {
        let old = Old::new(1);
        let holds =
            |path: &String| Some((path.clone(), offset_of(&old.disk, path, &entry(index))?));
        let (path, at) = old.paths.iter().find_map(holds).unwrap();
        old.disk.flip_bit(&path, at * 8).unwrap();
        let spoilt = contents(&old.disk, &path)[at as usize..][..entry(index).len()].to_vec();
        let mut store = open(&old.disk);
        run(&mut store, 0).unwrap();
        assert_eq!(old.labelled(), old.paths.len());
        assert!(offset_of(&old.disk, &path, &spoilt).is_some());
        assert!(matches!(store.entry(1, index), Err(Error::Damaged { .. })));
        let writes = old.disk.writes();
        scrub(&mut store, 500_000).unwrap();
        assert_eq!(old.disk.writes(), writes);
        while borrow(&mut store, &[&old.peer]).unwrap() {}
        old.assert_finishes(&mut store);
    }
}

/// The scrubber must not make a peer's file look like one that this store wrote.
#[test]
fn a_segment_keeps_its_mark_and_one_with_another_mark_gets_no_labels() {
    let old = Old::new(1);
    let open = || {
        let options = Options { opening: 7, ..tiny() };
        Store::open(Arc::new(old.disk.clone()), DIR, options).unwrap().0
    };
    open().flush().unwrap();

    // The other store has longer entries, and so another seal.
    let (other, path) = (SimDisk::new(2), &old.paths[0]);
    let mut store = crate::open(&other);
    for index in 1..=LAST {
        store.append(1, index, &entry(index).repeat(2));
        store.flush().unwrap();
    }
    [path, &path.replace(".log", ".twin")].iter().for_each(|it| remove_durably(&other, it));
    let mut donor = crate::open(&SimDisk::new(3));
    (1..=LAST).for_each(|index| donor.append(1, index, &entry(index).repeat(2)));
    donor.flush().unwrap();
    mend(&mut crate::open(&other), &donor).unwrap();
    assert_eq!(other.strip_labels(DIR).unwrap(), [path.as_str()]);
    let foreign = contents(&other, path);
    remove_durably(&old.disk, path);
    old.disk.create(path).unwrap().write_at(0, &foreign).unwrap();

    let mut store = open();
    run(&mut store, 0).unwrap();
    assert_eq!((contents(&old.disk, path), old.labelled()), (foreign, old.paths.len() - 1));
    while borrow(&mut store, &[&old.peer]).unwrap() {}
    old.assert_finishes(&mut store);
}

#[test]
fn an_entry_that_cannot_be_read_for_now_is_not_left_out() {
    let old = Old::new(1);
    let mut store = open(&old.disk);
    old.disk.fail_reads(&old.paths[0], 1.0);
    run(&mut store, 0).unwrap();
    old.disk.fail_reads("", 0.0);
    old.assert_finishes(&mut store);
}
