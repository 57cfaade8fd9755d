//! A read that fails proves no damage, so nothing that could not be read is overwritten or given up.

use crate::damage::{offset_of, remove_twins};
use crate::repair::{borrow, mend, scrub};
use crate::{DIR, entry, files_ending, fill, run_of};
use quorate_store::{Error, Options, SimDisk, Store, Unsynced};
use std::sync::Arc;

/// Three segments of several blocks each, of which the last is open.
const LAST: u64 = 250;

fn try_open(disk: &SimDisk) -> Result<Store, Error> {
    let options = Options { segment_entries: 100, ..Options::default() };
    Store::open(Arc::new(disk.clone()), DIR, options).map(|it| it.0)
}

fn open(disk: &SimDisk) -> Store {
    try_open(disk).expect("the store opens")
}

fn filled(seed: u64) -> SimDisk {
    let disk = SimDisk::new(seed);
    let mut store = open(&disk);
    fill(&mut store, 1, LAST);
    store.checkpoint(1, 150, 0, 1, entry(150), run_of(1..=150));
    store.flush().unwrap();
    disk.power_loss_with(Unsynced::Drop);
    disk
}

fn lacking(store: &Store) -> Vec<u64> {
    let is_there = |index: &u64| store.entry(1, *index).is_ok_and(|it| it == entry(*index));
    Vec::from_iter((1..=store.last_index(1)).filter(|index| !is_there(index)))
}

fn run(store: &mut Store, times_ms: std::ops::Range<u64>) -> Result<(), Error> {
    for now in times_ms.step_by(100) {
        store.tick(now);
        store.flush()?;
    }
    Ok(())
}

/// No peer lends anything.
fn assert_whole(disk: &SimDisk, mut store: Store, last: u64) {
    run(&mut store, 10_000..20_000).unwrap();
    disk.power_loss_with(Unsynced::Drop);
    let mut reopened = open(disk);
    reopened.flush().unwrap();
    for store in [store, reopened] {
        assert_eq!((lacking(&store), store.health().damaged), (vec![], 0));
        assert!(store.last_index(1) >= last && !store.has_failed_reads());
        assert_eq!(store.recover(1).unwrap().checkpoint.unwrap().bytes, entry(150));
    }
}

#[test]
fn a_store_that_starts_while_its_segments_cannot_be_read_erases_nothing() {
    let disk = filled(1);
    disk.fail_reads(".log", 1.0);
    let mut store = open(&disk);
    run(&mut store, 0..5000).unwrap();
    fill(&mut store, 1, LAST + 3);
    assert!(store.has_failed_reads() && store.health().damaged > 0);
    disk.fail_reads("", 0.0);
    assert_whole(&disk, store, LAST + 3);
}

#[test]
fn reads_that_fail_at_random_amid_writes_and_restarts_cost_nothing() {
    for seed in 0..300 {
        println!("seed {seed}");
        let (disk, mut last, mut running) = (filled(seed), LAST, None);
        if seed % 5 == 0 {
            remove_twins(&disk);
        }
        disk.fail_reads(
            ["", ".log", ".twin"][seed as usize % 3],
            [0.02, 0.2, 0.5, 1.0][seed as usize % 4],
        );
        for round in 0..6 {
            drop(running.take());
            disk.power_loss();
            let mut store = match try_open(&disk) {
                Err(Error::Damaged { problem, .. }) if problem.contains("another store") => {
                    panic!("{problem}")
                }
                Err(Error::Damaged { .. } | Error::Io(_)) => continue,
                opened => opened.unwrap(),
            };
            assert!(store.last_index(1) >= last, "an acknowledged batch was taken for torn");
            let mut work = || {
                for now in (0..10).map(|step| 1000 * round + 100 * step) {
                    let index = store.last_index(1) + 1;
                    store.append(1, index, &entry(index));
                    run(&mut store, now..now + 1)?;
                    last = index;
                    // As the caller does once every peer has called its own copy damaged.
                    store
                        .wants()
                        .iter()
                        .for_each(|(group, want)| store.go_on_without(*group, want));
                }
                Ok::<_, Error>(())
            };
            running = work().is_ok().then_some(store);
        }
        disk.fail_reads("", 0.0);
        assert_whole(&disk, running.unwrap_or_else(|| open(&disk)), last);
    }
}

#[test]
fn a_batch_that_a_crash_left_in_an_unreadable_last_block_is_no_rival_of_what_follows() {
    let disk = filled(1);
    let mut store = open(&disk);
    store.append(1, LAST + 1, b"unacknowledged");
    // The batch is written and synced, and its record in the twin is not.
    disk.crash_after(2);
    assert!(store.flush().is_err());
    disk.power_loss_with(Unsynced::Drop);
    assert!(offset_of(&disk, &files_ending(&disk, ".log")[2], b"unacknowledged").is_some());
    disk.fail_reads(".log", 1.0);
    fill(&mut open(&disk), 1, LAST + 2);
    disk.fail_reads("", 0.0);
    assert_whole(&disk, open(&disk), LAST + 2);
}

#[test]
fn a_bad_sector_is_replaced_only_once_all_that_lay_in_it_has_come() {
    let (disk, peer, flawed) = (filled(1), filled(1), filled(1));
    let first = &files_ending(&disk, ".log")[0];
    let at = offset_of(&disk, first, &entry(50)).unwrap();
    flawed.flip_bit(first, 8 * at).unwrap();
    disk.lose_block(first, at).unwrap();
    let mut store = open(&disk);
    mend(&mut store, &open(&flawed)).unwrap();
    assert!(store.has_failed_reads());
    assert_eq!((lacking(&store), store.health().damaged), (vec![50], 1));

    // That needs no room for a second file.
    disk.set_capacity(disk.used_bytes() + 1000);
    mend(&mut store, &open(&peer)).unwrap();
    disk.set_capacity(u64::MAX);
    assert_whole(&disk, store, LAST);
}

#[test]
fn a_store_with_a_bad_last_block_goes_on_writing_before_it_is_mended() {
    let (disk, peer) = (filled(1), filled(1));
    let tail = &files_ending(&disk, ".log")[2];
    let end = offset_of(&disk, tail, &entry(LAST)).unwrap() + 100;
    disk.lose_block(tail, end).unwrap();
    for last in [LAST + 1, LAST + 2] {
        fill(&mut open(&disk), 1, last);
        disk.power_loss();
    }
    let mut store = open(&disk);
    assert_eq!(lacking(&store).last(), Some(&LAST));
    mend(&mut store, &open(&peer)).unwrap();
    assert_whole(&disk, store, LAST + 2);
}

/// A copied segment has no batches, and is mended by writing a new file.
#[test]
fn a_rewrite_for_one_entry_does_not_leave_out_another_that_cannot_be_read() {
    let (source, disk) = (filled(1), SimDisk::new(2));
    open(&disk).copy_group(&open(&source), 1).unwrap();
    let first = &files_ending(&source, ".log")[0];
    source.flip_bit(first, 8 * offset_of(&source, first, &entry(50)).unwrap()).unwrap();
    let mut store = open(&disk);
    disk.fail_reads(".log", 1.0);
    scrub(&mut store, 0).unwrap();
    while borrow(&mut store, &[&open(&source)]).unwrap() {}
    disk.fail_reads("", 0.0);
    assert_whole(&disk, store, LAST);
}

#[test]
fn what_is_set_aside_while_reads_fail_keeps_the_open_segment_itself() {
    let disk = filled(1);
    disk.fail_reads(".log", 1.0);
    let mut store = open(&disk);
    store.set_aside(1).unwrap();
    store.drop_group(1);
    fill(&mut store, 2, 200);
    disk.fail_reads("", 0.0);
    let is_kept = |path: &String| {
        path.contains(".aside-1/") && offset_of(&disk, path, &entry(LAST - 1)).is_some()
    };
    assert!(files_ending(&disk, "").iter().any(is_kept));
}
