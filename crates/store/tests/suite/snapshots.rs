//! Snapshots and file sets stay readable and unchanged, whatever the store does next.

use crate::damage::offset_of;
use crate::model::{Player, view};
use crate::{DIR, entry, files_ending, fill, open, run_of, stamped};
use quorate_store::{Disk, Error, Run, SimDisk};

#[test]
fn a_snapshot_shows_its_own_moment_and_then_lets_its_files_go() {
    for seed in 0..30 {
        let (mut player, mut taken) = (Player::new(seed), Vec::new());
        for group in (0..3).cycle().take(40) {
            player.play(15).unwrap();
            taken.push((view(&player.store, group).unwrap(), player.store.snapshot(group)));
        }
        player.flush().unwrap();
        for (expected, snapshot) in taken {
            assert!(expected.is_shown_by(&snapshot), "seed {seed}");
            drop(snapshot);
            player.flush().unwrap();
        }
        let (mut reopened, files) = (open(&player.disk), player.disk.files().len());
        reopened.flush().unwrap();
        assert_eq!(player.disk.files().len(), files, "seed {seed} left garbage behind");
    }
}

#[test]
fn damage_that_a_snapshot_meets_is_wanted_by_the_store() {
    let disk = SimDisk::new(1);
    let mut store = open(&disk);
    fill(&mut store, 1, 20);
    let segment = &files_ending(&disk, ".log")[0];
    disk.flip_bit(segment, 8 * offset_of(&disk, segment, &entry(3)).unwrap()).unwrap();
    let snapshot = store.snapshot(1);
    let reader = std::thread::spawn(move || (snapshot.read(1, 1 << 20), snapshot.entry(3)));
    let (before, damaged) = reader.join().unwrap();
    assert_eq!(before.unwrap(), [entry(1), entry(2)]);
    assert!(matches!(damaged, Err(Error::Damaged { .. })));
    store.flush().unwrap();
    assert_eq!(store.wants()[0].1.entries(), 3..4);
}

#[test]
fn parts_are_read_whole_and_in_order() {
    let mut store = open(&SimDisk::new(1));
    fill(&mut store, 1, 4);
    for index in 1..=4 {
        store.flush().unwrap();
        store.checkpoint(1, index, 0, 1, "state", run_of(1000 * index..1000 * index + 500));
    }
    let mut seen = Vec::new();
    for part in store.snapshot(1).parts_after(1).map(Result::unwrap) {
        let mut keys = Vec::new();
        part.read(|key, _| keys.push(*key)).unwrap();
        seen.push((part.index, keys));
    }
    let keys = |index: u64| (index, (1000 * index..1000 * index + 500).map(stamped).collect());
    assert_eq!(seen, [2, 3, 4].map(keys));
}

#[test]
fn a_file_set_keeps_only_the_files_that_are_still_to_be_copied() {
    let disk = SimDisk::new(1);
    let mut store = open(&disk);
    // Each checkpoint replaces the one before.
    let checkpoint = |store: &mut quorate_store::Store| {
        let index = store.last_index(0) + 1;
        store.append(0, index, b"entry");
        store.checkpoint(0, index, 0, index, b"state".to_vec(), Run::new());
        store.flush().unwrap();
        disk.list(DIR).unwrap().iter().filter(|name| name.ends_with(".checkpoint")).count()
    };
    let usual = (0..5).map(|_| checkpoint(&mut store)).last().unwrap();
    for is_disk_full in [false, true] {
        let set = store.file_set();
        let others = set.others();
        assert_eq!((0..5).map(|_| checkpoint(&mut store)).last(), Some(usual + 1));
        if is_disk_full {
            store.void_file_sets();
        }
        assert!(others.iter().all(|path| set.let_go(path) != is_disk_full));
        assert_eq!(checkpoint(&mut store), usual);
    }
}

#[test]
fn a_file_set_copied_later_opens_as_a_crash_would_have_left_the_store() {
    for seed in 0..100 {
        let mut player = Player::new(seed);
        player.play(200).unwrap();
        let (set, crashed, copy) = (player.store.file_set(), SimDisk::new(0), SimDisk::new(0));
        crashed.restore(&player.disk.snapshot());
        player.play(200).unwrap();
        player.flush().unwrap();
        let others = set.others().iter().map(|path| (path.clone(), u64::MAX));
        for (path, limit) in others.chain(set.tail.clone()) {
            let Ok(file) = player.disk.open(&path) else { continue };
            let mut bytes = vec![0; file.size().unwrap().min(limit) as usize];
            file.read_at(0, &mut bytes).unwrap();
            copy.create(&path).unwrap().write_at(0, &bytes).unwrap();
        }
        copy.sync_dir(DIR).unwrap();
        let (expected, found) = (open(&crashed), open(&copy));
        for group in 0..3 {
            assert_eq!(view(&found, group).unwrap(), view(&expected, group).unwrap(), "{seed}");
        }
        assert_eq!(found.health().damaged, 0, "seed {seed}");
    }
}
