//! Rolls: a head that uses one is as safe as a head that holds everything.

use crate::damage::remove_twins;
use crate::model::{Player, view};
use crate::repair::scrub;
use crate::{DIR, entry, files_ending, open, remove_durably, run_of, tiny, try_open};
use quorate_store::{Disk, Error, Options, SimDisk, Store};
use std::sync::Arc;

/// Each entry gets a checkpoint that is kept, and so a volume of its own.
fn live(store: &mut Store, last: u64) {
    for index in store.last_index(1) + 1..=last {
        store.append(1, index, &entry(index));
        store.checkpoint(1, index, 100 * index, index + 1, "state", run_of([index]));
        store.flush().unwrap();
    }
}

fn rolled(last: u64) -> (SimDisk, Store) {
    let disk = SimDisk::new(last);
    let mut store = open(&disk);
    store.write_summaries();
    live(&mut store, last);
    assert!(!files_ending(&disk, ".roll").is_empty());
    (disk, store)
}

#[test]
fn many_of_the_random_stores_have_rolls_and_none_that_is_in_the_old_layout() {
    let has_rolls = |seed| {
        let mut player = Player::new(seed);
        player.play(200).unwrap();
        !files_ending(&player.disk, ".roll").is_empty()
    };
    assert!(!(0..32).step_by(2).any(has_rolls));
    assert!((1..32).step_by(2).filter(|seed| has_rolls(*seed)).count() >= 4);
}

#[test]
fn what_is_trimmed_while_a_roll_is_written_does_not_come_back() {
    let (disk, mut store) = rolled(20);
    let job = (21..).find_map(|index| {
        store.append(1, index, &entry(index));
        store.checkpoint(1, index, 100 * index, index + 1, "state", run_of([index]));
        while let Some(job) = store.take_write().or_else(|| store.take_background()) {
            let (before, done) = (files_ending(&disk, ".roll").len(), job.run());
            if files_ending(&disk, ".roll").len() > before {
                return Some(done);
            }
            store.finish(done).unwrap();
        }
        None
    });
    store.trim(1, 1500).unwrap();
    store.finish(job.unwrap()).unwrap();
    let last = store.last_index(1);
    crate::fill(&mut store, 1, last + 30);
    let expected = view(&store, 1).unwrap();
    disk.power_loss();
    let mut store = open(&disk);
    scrub(&mut store, 0).unwrap();
    assert!(store.first_index(1) > 10 && view(&store, 1).unwrap() == expected);
    assert_eq!((store.health().damaged, store.health().repaired), (0, 0));
}

#[test]
fn a_head_that_is_lost_with_its_twin_is_made_again_byte_for_byte() {
    for last in 20..60 {
        let (disk, mut store) = rolled(last);
        let expected = view(&store, 1).unwrap();
        // Two batches in the open segment show that it is in use.
        for state in [b"one", b"two"] {
            store.set_state(2, state);
            store.flush().unwrap();
        }
        remove_twins(&disk);
        let tail = disk.open(&files_ending(&disk, ".log").pop().unwrap()).unwrap();
        let (mut before, mut after) = ([0; 100], [0; 100]);
        tail.read_at(0, &mut before).unwrap();
        tail.write_at(30, &[0; 40]).unwrap();
        match try_open(&disk) {
            Ok((store, _)) => assert_eq!(view(&store, 1).unwrap(), expected, "{last} entries"),
            // It had just begun, so nothing shows that it held no batch.
            Err(Error::Damaged { problem, .. }) if problem.contains("nothing is left") => continue,
            Err(error) => panic!("{last} entries: {error}"),
        }
        tail.read_at(0, &mut after).unwrap();
        assert_eq!(before, after, "{last} entries");
    }
}

#[test]
fn a_store_that_has_lost_every_copy_of_its_roll_does_not_open_and_deletes_nothing() {
    let (disk, _) = rolled(30);
    files_ending(&disk, ".roll").iter().for_each(|path| remove_durably(&disk, path));
    let before = disk.files();
    assert!(matches!(try_open(&disk), Err(Error::Damaged { path, .. }) if path.ends_with(".roll")));
    assert_eq!(disk.files(), before);
}

#[test]
fn another_stores_roll_of_the_same_number_and_size_is_not_believed() {
    let ((disk, store), other) = (rolled(30), SimDisk::new(0));
    let mut stranger = open(&other);
    stranger.write_summaries();
    for index in 1..=30 {
        stranger.append(1, index, &entry(index));
        stranger.checkpoint(1, index, 100 * index, index + 1, "state", run_of([index + 50]));
        stranger.flush().unwrap();
    }
    let expected = view(&store, 1).unwrap();
    assert_eq!(files_ending(&disk, ".roll"), files_ending(&other, ".roll"));
    for path in files_ending(&disk, ".roll").iter().step_by(3) {
        let file = other.open(path).unwrap();
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        disk.create(path).unwrap().write_at(0, &bytes).unwrap();
    }
    assert_eq!(view(&open(&disk), 1).unwrap(), expected);
}

#[test]
fn a_crash_at_any_write_leaves_every_roll_that_recovery_needs() {
    let (disk, _) = rolled(20);
    let image = disk.snapshot();
    for writes in 0..600 {
        disk.restore(&image);
        let mut store = open(&disk);
        disk.crash_after(writes);
        for index in 21.. {
            store.append(1, index, &entry(index));
            store.checkpoint(1, index, 100 * index, index + 1, "state", run_of([index]));
            if store.flush().is_err() {
                break;
            }
        }
        // Each start may take a rollover back.
        for _ in 0..2 {
            disk.power_loss();
            let mut store = open(&disk);
            assert_eq!(store.health().damaged, 0, "after {writes} writes");
            store.flush().unwrap();
        }
    }
}

/// Y322. A segment without entries is deleted as soon as it is sealed. Beside a leap, no gap in the numbers shows that.
#[test]
fn a_crash_after_an_empty_segment_beside_a_leap_is_deleted_shows_no_damage() {
    let leaping = |disk: &SimDisk| {
        let options = Options { opening: 1, ..tiny() };
        Store::open(Arc::new(disk.clone()), DIR, options).unwrap().0
    };
    for last in 20..100 {
        // This fills a segment. If that lets a roll go, the next gets an empty batch, and the leap comes after it.
        let (disk, mut store) = rolled(last);
        store.set_state(2, &[1; 2000]);
        while let Some(job) = store.take_write() {
            store.finish(job.run()).unwrap();
        }
        let (mut store, crashed) = (leaping(&disk), SimDisk::new(0));
        let leap = store.take_write().unwrap();
        store.finish(leap.run()).unwrap();
        for state in 0..12 {
            while let Some(job) = store.take_background().or_else(|| store.take_write()) {
                store.finish(job.run()).unwrap();
                crashed.restore(&disk.snapshot());
                assert_eq!(leaping(&crashed).health().damaged, 0, "{last} entries, state {state}");
            }
            store.set_state(2, &[state; 200]);
        }
    }
}

#[test]
fn a_wrong_byte_in_every_copy_is_corrected_at_the_start() {
    let (disk, store) = rolled(30);
    let expected = view(&store, 1).unwrap();
    files_ending(&disk, ".roll").iter().for_each(|path| disk.flip_bit(path, 8 * 40).unwrap());
    assert_eq!(view(&open(&disk), 1).unwrap(), expected);
}
