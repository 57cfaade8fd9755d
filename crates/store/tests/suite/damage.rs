//! Damage is reported as damage: never a silent loss, wrong bytes or a deletion.

use crate::model::{Player, View, view};
use crate::{DIR, entry, files_ending, fill, open, remove_durably, run_of, try_open};
use quorate_store::{Disk, Error, SimDisk, quarantine};
use xxhash_rust::xxh3::xxh3_64;

fn read_everything(disk: &SimDisk) -> Result<Vec<View>, Error> {
    let (store, _) = try_open(disk)?;
    (0..3).map(|group| view(&store, group)).collect()
}

/// A disk with every kind of file, whose last batch changes nothing that is read back.
fn used_disk(seed: u64) -> (SimDisk, Vec<View>) {
    let mut player = Player::new(seed);
    player.play(300).unwrap();
    player.flush().unwrap();
    player.store.set_state(9, b"last");
    player.flush().unwrap();
    let expected = read_everything(&player.disk).unwrap();
    (player.disk, expected)
}

fn assert_intact_or_damaged(disk: &SimDisk, expected: &[View], what: &str) {
    match read_everything(disk) {
        Ok(found) => assert!(found == expected, "{what} changed what is read"),
        Err(error) => assert!(matches!(error, Error::Damaged { .. }), "{what}: {error}"),
    }
}

#[test]
fn a_flipped_bit_is_harmless_or_reported() {
    for seed in 0..3 {
        let (disk, expected) = used_disk(seed);
        let image = disk.snapshot();
        for (path, size) in disk.files() {
            for byte in 0..size {
                disk.restore(&image);
                disk.flip_bit(&path, byte * 8 + byte % 8).unwrap();
                assert_intact_or_damaged(&disk, &expected, &format!("{seed}: {path} at {byte}"));
            }
        }
    }
}

#[test]
fn a_lost_cut_or_zeroed_file_is_harmless_or_reported() {
    for seed in 0..30 {
        let (disk, expected) = used_disk(seed);
        let (image, tail) = (disk.snapshot(), files_ending(&disk, ".log").pop().unwrap());
        for (path, size) in disk.files() {
            disk.restore(&image);
            remove_durably(&disk, &path);
            assert_intact_or_damaged(&disk, &expected, &format!("{seed}: losing {path}"));
            // A tail that lost its end looks like an older copy of the disk.
            for keep in (0..size).step_by(97).filter(|_| path != tail) {
                disk.restore(&image);
                let file = disk.open(&path).unwrap();
                file.write_at(keep, &vec![0; (size - keep).min(512) as usize]).unwrap();
                assert_intact_or_damaged(&disk, &expected, &format!("{seed}: zeroing {path}"));
                file.truncate(keep).unwrap();
                assert_intact_or_damaged(&disk, &expected, &format!("{seed}: cutting {path}"));
            }
        }
    }
}

#[test]
fn a_bad_last_batch_is_torn_but_a_bad_earlier_one_is_damage() {
    let disk = SimDisk::new(1);
    let mut store = open(&disk);
    fill(&mut store, 1, 4);
    let (image, tail) = (disk.snapshot(), &files_ending(&disk, ".log")[0]);
    let mut bytes = vec![0; disk.used_bytes() as usize];
    disk.open(tail).unwrap().read_at(0, &mut bytes).unwrap();
    let spoil = |index| {
        let at = bytes.windows(entry(index).len()).position(|found| found == entry(index));
        disk.restore(&image);
        disk.flip_bit(tail, at.unwrap() as u64 * 8).unwrap();
    };

    spoil(4);
    let (_, recovered) = try_open(&disk).unwrap();
    assert!(recovered.groups[&1].last_index == 3 && recovered.torn_bytes > 0);

    spoil(3);
    assert!(matches!(try_open(&disk), Err(Error::Damaged { .. })));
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
        assert_eq!(open(&disk).state(1), 16u64.to_le_bytes());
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
fn quarantine_leaves_an_empty_store_and_one_copy() {
    let disk = SimDisk::new(3);
    for last in [30, 2] {
        fill(&mut open(&disk), 1, last);
        let size = disk.list(DIR).unwrap().len();
        quarantine(&disk, DIR).unwrap();
        quarantine(&disk, DIR).unwrap();
        disk.power_loss();
        assert_eq!(open(&disk).groups().count(), 0);
        assert_eq!(disk.list("store.damaged").unwrap().len(), size);
    }
}

#[test]
fn a_newer_format_is_refused_by_name() {
    let disk = SimDisk::new(4);
    fill(&mut open(&disk), 1, 1);
    let mut preamble = b"QRTS\x02\0\0\0".to_vec();
    preamble.extend(xxh3_64(&preamble).to_le_bytes());
    disk.open(&files_ending(&disk, ".log")[0]).unwrap().write_at(0, &preamble).unwrap();
    assert!(matches!(try_open(&disk), Err(Error::NewerFormat { found: 2, supported: 1, .. })));
}
