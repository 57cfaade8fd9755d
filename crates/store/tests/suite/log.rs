//! Entries, and the real file system.

use crate::{DIR, entry, files_ending, fill, open, run_of, stamped, tiny};
use quorate_store::{Disk, Done, Error, Job, MAX_ENTRY_BYTES, RealDisk, SimDisk, Store};
use std::sync::Arc;

const _: fn() = || {
    fn sendable<T: Send>() {}
    sendable::<(Store, Job, Done)>();
};

#[test]
fn a_read_stops_at_its_budget_but_gives_at_least_one_entry() {
    let mut store = open(&SimDisk::new(1));
    fill(&mut store, 1, 30);
    let size = entry(1).len();
    assert_eq!(store.read(1, 5, 0).unwrap(), [entry(5)]);
    assert_eq!(store.read(1, 7, 3 * size + 1).unwrap(), [entry(7), entry(8), entry(9)]);
    assert!(store.read(1, 31, size).unwrap().is_empty());
    assert!(matches!(store.entry(1, 31), Err(Error::NotKept { group: 1, index: 31 })));
    assert!(matches!(store.entry(2, 1), Err(Error::NotKept { .. })));
}

#[test]
fn a_change_staged_during_a_write_waits_for_the_next() {
    let mut store = open(&SimDisk::new(2));
    store.append(1, 1, b"a");
    let job = store.take_write().unwrap();
    store.append(2, 1, b"b");
    let needed = store.staged();
    assert!(store.take_write().is_none());
    store.finish(job.run()).unwrap();
    assert!(store.durable() < needed);
    store.flush().unwrap();
    assert_eq!((store.durable(), store.staged()), (needed, needed));
}

#[test]
fn a_long_history_does_not_lengthen_what_a_restart_reads() {
    let disk = SimDisk::new(3);
    let mut store = open(&disk);
    fill(&mut store, 1, 4000);
    assert_eq!(files_ending(&disk, ".log").len(), 501);
    fill(&mut store, 1, 4001);
    let store = open(&disk);
    let (_, tail_size) = disk.files().pop().unwrap();
    assert!(tail_size < 200, "the tail describes 500 other segments, and holds an entry");
    (1..=4000)
        .step_by(37)
        .for_each(|index| assert_eq!(store.entry(1, index).unwrap(), entry(index)));
}

#[test]
fn a_real_file_shows_each_append_to_a_reader_that_cached_its_end() {
    let root = tempfile::tempdir().unwrap();
    let disk = RealDisk::open(root.path()).unwrap();
    let (mut file, mut expected) = (disk.create("d/f").unwrap(), Vec::new());
    for (round, len) in (1..).zip([1, 4095, 4096, 100, 9000, 0, 3, 70_000, 5, 2_500_000, 7]) {
        if round % 4 == 0 {
            file = disk.open("d/f").unwrap();
        }
        file.append(expected.len() as u64, &vec![round; len]).unwrap();
        expected.extend(vec![round; len]);
        let mut found = vec![0; expected.len()];
        file.read_at(0, &mut found).unwrap();
        assert!(found == expected, "round {round}");
    }
}

#[test]
fn a_real_directory_keeps_everything_and_admits_one_owner() {
    let root = tempfile::tempdir().unwrap();
    let disk = Arc::new(RealDisk::open(root.path()).unwrap());
    assert_eq!(RealDisk::open(root.path()).unwrap_err().kind(), std::io::ErrorKind::ResourceBusy);

    let (mut store, _) = Store::open(disk.clone(), DIR, tiny()).unwrap();
    let large: Vec<u8> = (0..MAX_ENTRY_BYTES).map(|n| (n % 251) as u8).collect();
    fill(&mut store, 1, 20);
    store.append(1, 21, &large);
    store.checkpoint(1, 20, 0, 1, large.clone(), run_of(0..100));
    store.install_base(2, 9, large.clone());
    store.flush().unwrap();
    assert!(store.free_bytes().unwrap() > 0);

    let (store, recovered) = Store::open(disk.clone(), DIR, tiny()).unwrap();
    assert!(recovered.groups[&1].checkpoint.as_ref().unwrap().bytes == large);
    assert_eq!(store.entry(1, 3).unwrap(), entry(3));
    assert!(store.entry(1, 21).unwrap() == large);
    assert_eq!(store.get(1, &stamped(42)).unwrap(), Some(entry(42)));
    assert!(store.snapshot(2).checkpoint().unwrap().unwrap().bytes == large);
}
