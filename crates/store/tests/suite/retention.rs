//! Trimming, and the space that it gives back.

use crate::model::Player;
use crate::{entry, files_ending, fill, open, run_of, stamped};
use quorate_store::{Error, SimDisk, Store};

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
fn no_file_outlives_the_groups_that_needed_it() {
    for seed in 0..100 {
        let mut player = Player::new(seed);
        player.play(300).unwrap();
        player.disk.power_loss();
        player.restart().unwrap();
        player.play(300).unwrap();
        (0..3).for_each(|group| player.store.drop_group(group));
        player.flush().unwrap();
        let files = files_ending(&player.disk, "");
        assert_eq!(files.len(), 1, "seed {seed} left more than the tail: {files:?}");
    }
}
