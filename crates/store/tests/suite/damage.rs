//! What opening a store makes of damage: never a silent loss or a deletion.

use crate::{DIR, entry, files_ending, fill, open, remove_durably, run_of, tiny, try_open};
use quorate_store::{Disk, Error, SimDisk, Store, quarantine};
use std::sync::Arc;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

fn contents(disk: &SimDisk, path: &str) -> Vec<u8> {
    let file = disk.open(path).unwrap();
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    bytes
}

pub fn offset_of(disk: &SimDisk, path: &str, bytes: &[u8]) -> Option<u64> {
    contents(disk, path).windows(bytes.len()).position(|it| it == bytes).map(|at| at as u64)
}

fn last_index_in(disk: &SimDisk, dir: &str, group: u64) -> u64 {
    Store::open(Arc::new(disk.clone()), dir, tiny()).unwrap().0.last_index(group)
}

#[test]
fn a_bad_last_batch_is_torn_but_a_bad_earlier_one_is_damage() {
    let disk = SimDisk::new(1);
    let mut store = open(&disk);
    fill(&mut store, 1, 4);
    let (image, tail) = (disk.snapshot(), &files_ending(&disk, ".log")[0]);
    let spoil = |index| {
        disk.restore(&image);
        disk.flip_bit(tail, offset_of(&disk, tail, &entry(index)).unwrap() * 8).unwrap();
    };

    spoil(4);
    let (_, recovered) = try_open(&disk).unwrap();
    assert!(recovered.groups[&1].last_index == 3 && recovered.torn_bytes > 0);

    spoil(3);
    let store = open(&disk);
    assert!(matches!(store.entry(1, 3), Err(Error::Damaged { .. })));
    assert_eq!(store.entry(1, 4).unwrap(), entry(4));
}

#[test]
fn the_last_entry_of_an_idle_store_is_not_taken_for_torn() {
    let disk = SimDisk::new(1);
    let mut store = open(&disk);
    fill(&mut store, 1, 4);
    for now in (0..1000).step_by(100) {
        store.tick(now);
        store.flush().unwrap();
    }
    assert_eq!(store.durable(), 5, "one empty batch is enough");
    let tail = &files_ending(&disk, ".log")[0];
    disk.flip_bit(tail, offset_of(&disk, tail, &entry(4)).unwrap() * 8).unwrap();
    assert_eq!(open(&disk).last_index(1), 4);
}

#[test]
fn a_log_whose_changes_are_past_repair_opens_shorter_and_is_kept_aside() {
    let disk = SimDisk::new(1);
    fill(&mut open(&disk), 1, 14);
    let tail = &files_ending(&disk, ".log").pop().unwrap();
    let at = offset_of(&disk, tail, &entry(11)).unwrap();
    disk.open(tail).unwrap().write_at(at, &[0; 100]).unwrap();
    let before = contents(&disk, tail);

    let (store, recovered) = try_open(&disk).unwrap();
    assert_eq!((store.last_index(1), store.entry(1, 1).unwrap().to_vec()), (10, entry(1)));
    disk.power_loss();
    let copy = recovered.set_aside.unwrap();
    assert_eq!(contents(&disk, &tail.replace(DIR, &copy)), before);
    assert_eq!(try_open(&disk).unwrap().1.set_aside, None);
}

#[test]
fn a_lost_tail_is_noticed_and_what_came_before_is_kept() {
    let disk = SimDisk::new(1);
    fill(&mut open(&disk), 1, 14);
    remove_durably(&disk, &files_ending(&disk, ".log").pop().unwrap());
    let (store, recovered) = try_open(&disk).unwrap();
    assert!(store.last_index(1) == 8 && recovered.set_aside.is_some());
}

#[test]
fn a_group_that_is_set_aside_outlives_its_dropping() {
    let disk = SimDisk::new(1);
    let mut store = open(&disk);
    for (last, copy) in [(30, "store.aside-1"), (20, "store.aside-2")] {
        for group in [1, 2] {
            fill(&mut store, group, last);
        }
        for group in [1, 2] {
            store.set_aside(group).unwrap();
            store.drop_group(group);
            store.flush().unwrap();
        }
        let (kept, _) = Store::open(Arc::new(disk.clone()), copy, tiny()).unwrap();
        assert_eq!(kept.read(2, 1, usize::MAX).unwrap().len() as u64, last);
    }
    assert_eq!(last_index_in(&disk, "store.aside-1", 1), 30);
    assert_eq!(disk.list("store.aside-3").unwrap(), [""; 0]);
}

#[test]
fn a_frame_that_is_intact_but_does_not_decode_changes_nothing() {
    let disk = SimDisk::new(1);
    fill(&mut open(&disk), 1, 1);
    let tail = &files_ending(&disk, ".log")[0];
    // The last batch gets a kind of change that does not exist, under a checksum that fits.
    let at = offset_of(&disk, tail, &entry(1)).unwrap() + entry(1).len() as u64;
    let changes = [1, 1, 99];
    let frame = [&3u32.to_le_bytes()[..], &xxh3_64_with_seed(&changes, at).to_le_bytes(), &changes];
    disk.open(tail).unwrap().write_at(at, &frame.concat()).unwrap();
    let before = (disk.files(), contents(&disk, tail));

    let refusal = try_open(&disk).err().expect("the store does not open").to_string();
    assert!(refusal.contains("intact but cannot be read"), "{refusal}");
    assert_eq!((disk.files(), contents(&disk, tail)), before);
}

/// A seal ends with the offset of a frame, and 16 is where the first frame of every file lies.
#[test]
fn a_tail_whose_last_bytes_point_at_a_frame_is_not_sealed() {
    let disk = SimDisk::new(5);
    let mut store = open(&disk);
    store.set_state(1, &16u64.to_le_bytes());
    store.flush().unwrap();
    // The first restart removes the padding after the batch.
    for _ in 0..2 {
        let (store, recovered) = try_open(&disk).unwrap();
        assert_eq!((store.state(1), recovered.set_aside), (&16u64.to_le_bytes()[..], None));
    }
}

/// A damaged NATS node once deleted a stream because the metadata that named it was gone.
#[test]
fn a_missing_log_never_turns_checkpoints_into_garbage() {
    let disk = SimDisk::new(2);
    let mut store = open(&disk);
    fill(&mut store, 1, 3);
    store.checkpoint(1, 3, 0, 1, entry(3), run_of([3]));
    store.flush().unwrap();
    files_ending(&disk, ".log").iter().for_each(|path| remove_durably(&disk, path));

    let files = disk.files();
    assert!(matches!(try_open(&disk), Err(Error::Damaged { .. })));
    assert_eq!(disk.files(), files);
}

#[test]
fn a_quarantine_never_overwrites_an_earlier_one() {
    let disk = SimDisk::new(3);
    for last in [30, 2] {
        fill(&mut open(&disk), 1, last);
        quarantine(&disk, DIR).unwrap();
        quarantine(&disk, DIR).unwrap();
        disk.power_loss();
        assert_eq!(open(&disk).groups().count(), 0);
    }
    assert_eq!(["store.aside-1", "store.aside-2"].map(|dir| last_index_in(&disk, dir, 1)), [30, 2]);
}

#[test]
fn a_newer_format_is_refused_by_name() {
    let disk = SimDisk::new(4);
    fill(&mut open(&disk), 1, 1);
    let mut preamble = b"QRTS\x03\0\0\0".to_vec();
    preamble.extend(xxh3_64(&preamble).to_le_bytes());
    disk.open(&files_ending(&disk, ".log")[0]).unwrap().write_at(0, &preamble).unwrap();
    assert!(matches!(try_open(&disk), Err(Error::NewerFormat { found: 3, supported: 2, .. })));
}
