//! Trimming, and the space that it gives back.

use crate::model::Player;
use crate::{entry, files_ending, fill, open, run_of, stamped};
use quorate_store::{Error, Run, SimDisk, Store};

/// Adds ten entries and a checkpoint whose time is its index, and which needs the last fifteen.
fn advance(store: &mut Store) -> u64 {
    let index = store.last_index(1) + 10;
    fill(store, 1, index);
    store.checkpoint(1, index, index, index.saturating_sub(14), entry(index), run_of([index]));
    store.flush().unwrap();
    index
}

#[test]
fn the_base_lies_below_what_the_kept_runs_need() {
    let disk = SimDisk::new(1);
    let mut store = open(&disk);
    while advance(&mut store) < 100 {}
    store.trim(1, 65).unwrap();
    store.flush().unwrap();

    let store = open(&disk);
    assert_eq!(store.get(1, &stamped(60)).unwrap(), None);
    assert_eq!(store.get(1, &stamped(70)).unwrap(), Some(entry(70)));
    assert_eq!(store.base(1).unwrap().index, 40);
    assert_eq!(store.checkpoint_up_to(1, 30).unwrap().unwrap().bytes, entry(40));
    assert!(matches!(store.entry(1, 40), Err(Error::NotKept { .. })));
    assert_eq!(store.entry(1, 41).unwrap(), entry(41));
}

#[test]
fn disk_use_levels_off_and_an_idle_group_pins_only_its_own_segment() {
    let disk = SimDisk::new(2);
    let mut store = open(&disk);
    fill(&mut store, 2, 1);
    let mut file_counts = Vec::new();
    for _ in 0..200 {
        let now = advance(&mut store);
        store.trim(1, now.saturating_sub(160)).unwrap();
        store.flush().unwrap();
        file_counts.push(disk.files().len());
    }
    assert_eq!(file_counts[40..60].iter().max(), file_counts[180..].iter().max());
    assert_eq!(open(&disk).entry(2, 1).unwrap(), entry(1));
}

#[test]
fn a_decision_that_stays_open_keeps_few_of_the_checkpoints_past_the_retention() {
    let disk = SimDisk::new(3);
    let mut store = open(&disk);
    let mut advance_needing = |oldest_needed| {
        let index = store.last_index(1) + 1;
        fill(&mut store, 1, index);
        store.checkpoint(1, index, 10 * index, oldest_needed, entry(index), run_of([index]));
        store.flush().unwrap();
        store.trim(1, (10 * index).saturating_sub(160)).unwrap();
        store.flush().unwrap();
        store.first_index(1)
    };
    assert!((0..1000).all(|_| advance_needing(1) == 1));
    assert!(files_ending(&disk, ".checkpoint").len() < 100);
    // Once only a later decision is open, most of the log before that still goes.
    let first = (0..20).map(|_| advance_needing(500)).max().unwrap();
    assert!((430..=500).contains(&first), "{first}");
}

#[test]
fn no_file_outlives_the_groups_that_needed_it() {
    for seed in 0..100 {
        let mut player = Player::new(seed);
        player.play(300).unwrap();
        player.disk.power_loss();
        player.restart().unwrap();
        player.play(300).unwrap();
        (0..3).for_each(|group| player.store.drop_group(group));
        player.flush().unwrap();
        let (rolls, files): (Vec<_>, Vec<_>) =
            files_ending(&player.disk, "").into_iter().partition(|it| it.ends_with(".roll"));
        // Three copies of the newest roll, and of those that the last two heads use.
        assert!(rolls.len() as u64 <= seed % 2 * 9, "seed {seed} left {rolls:?}");
        assert_eq!(files.len(), 2, "seed {seed} left more than the tail and its twin: {files:?}");
    }
}

/// Group 1 logs little, and keeps referring to its first entry. Group 2 logs much.
fn held_back(disk: &SimDisk) -> Store {
    let mut store = open(disk);
    for time in 1..=60 {
        fill(&mut store, 1, time);
        fill(&mut store, 2, 7 * time);
        store.checkpoint(1, time, 10 * time, 1, entry(time), Run::new());
        store.checkpoint(2, 7 * time, 10 * time, 7 * time + 1, entry(time), Run::new());
        store.flush().unwrap();
    }
    store
}

fn trim_and_rest(store: &mut Store, ticks: std::ops::Range<u64>) -> Result<(), Error> {
    ticks.into_iter().try_for_each(|tick| {
        store.tick(100 * tick);
        [1, 2].into_iter().try_for_each(|group| store.trim(group, 560))?;
        store.flush()
    })
}

fn log_bytes(disk: &SimDisk) -> u64 {
    disk.files().iter().filter(|(path, _)| path.ends_with(".log")).map(|(_, size)| size).sum()
}

#[test]
fn one_groups_old_entry_does_not_keep_what_the_others_have_trimmed() {
    let disk = SimDisk::new(1);
    let mut store = held_back(&disk);
    let (before, reader) = (log_bytes(&disk), store.snapshot(2));
    trim_and_rest(&mut store, 0..50).unwrap();
    assert_eq!(reader.entry(1).unwrap(), entry(1), "an earlier reader holds it off");
    drop(reader);
    trim_and_rest(&mut store, 50..400).unwrap();
    assert!(log_bytes(&disk) < before / 3, "{} of {before} bytes", log_bytes(&disk));
    assert_eq!((store.health().damaged, store.health().repaired), (0, 0));
    assert!(store.health().scrub_passes > 0);
    assert_eq!(store.read(1, 1, usize::MAX).unwrap(), Vec::from_iter((1..=60).map(entry)));
}

#[test]
fn a_crash_during_a_compaction_loses_nothing_that_is_kept() {
    let disk = SimDisk::new(1);
    held_back(&disk);
    let image = disk.snapshot();
    for writes in 0..120 {
        disk.restore(&image);
        let mut store = open(&disk);
        disk.crash_after(writes);
        trim_and_rest(&mut store, 0..400).unwrap_err();
        disk.power_loss();
        let store = open(&disk);
        for (group, last) in [(1, 60), (2, 420)] {
            let first = store.first_index(group);
            let expected = Vec::from_iter((first..=last).map(entry));
            assert_eq!(store.read(group, first, usize::MAX).unwrap(), expected, "{writes}");
        }
    }
}
