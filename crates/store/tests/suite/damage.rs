//! What opening a store makes of damage: never a silent loss or a deletion.

use crate::model::view;
use crate::repair::{borrow, mend, scrub};
use crate::{
    DIR, entry, files_ending, fill, open, remove_durably, run_of, stamped, tiny, try_open,
};
use quorate_store::{
    Disk, Error, Options, Seam, SimDisk, Store, Supply, Unsynced, Want, unless_damaged,
};
use std::sync::Arc;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub fn contents(disk: &SimDisk, path: &str) -> Vec<u8> {
    let file = disk.open(path).unwrap();
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    bytes
}

pub fn offset_of(disk: &SimDisk, path: &str, bytes: &[u8]) -> Option<u64> {
    contents(disk, path).windows(bytes.len()).position(|it| it == bytes).map(|at| at as u64)
}

pub fn remove_twins(disk: &SimDisk) {
    files_ending(disk, ".twin").iter().for_each(|path| remove_durably(disk, path));
}

fn last_index_in(disk: &SimDisk, dir: &str, group: u64) -> u64 {
    Store::open(Arc::new(disk.clone()), dir, tiny()).unwrap().0.last_index(group)
}

#[test]
fn without_twins_only_an_operator_can_call_a_last_batch_torn_and_a_bad_earlier_one_is_damage() {
    let disk = SimDisk::new(1);
    let mut store = open(&disk);
    fill(&mut store, 1, 4);
    // As in a store of an earlier release.
    remove_twins(&disk);
    let (image, tail) = (disk.snapshot(), &files_ending(&disk, ".log")[0]);
    let spoil = |index| {
        disk.restore(&image);
        disk.flip_bit(tail, offset_of(&disk, tail, &entry(index)).unwrap() * 8).unwrap();
    };

    spoil(4);
    let spoilt = contents(&disk, tail);
    let [_, refusal] = [(); 2].map(|()| try_open(&disk).err().unwrap().to_string());
    assert_eq!(contents(&disk, tail), spoilt);
    let advised = refusal.strip_suffix(" bytes").unwrap().rsplit(' ').next().unwrap();
    disk.open(tail).unwrap().truncate(advised.parse().unwrap()).unwrap();
    assert_eq!(try_open(&disk).unwrap().1.groups[&1].last_index, 3);

    spoil(3);
    let store = open(&disk);
    assert!(matches!(store.entry(1, 3), Err(Error::Damaged { .. })));
    assert_eq!(store.entry(1, 4).unwrap(), entry(4));
}

#[test]
fn damage_to_the_last_batch_of_a_store_without_twins_is_noticed() {
    let disk = SimDisk::new(1);
    fill(&mut open(&disk), 1, 4);
    remove_twins(&disk);
    let tail = &files_ending(&disk, ".log")[0];
    disk.flip_bit(tail, offset_of(&disk, tail, &entry(4)).unwrap() * 8).unwrap();
    let is_dropped = try_open(&disk).is_ok_and(|(store, _)| store.last_index(1) < 4);
    assert!(!is_dropped, "it passed for a torn write");
}

/// Two executions leave a store from before 0.4.0 with the same files. It must open after the first,
/// which is a mere power cut, so it opens after the second too.
#[test]
fn without_twins_a_last_batch_of_zeros_is_the_same_as_one_that_was_never_written() {
    let [never_written, zeroed] = [false, true].map(|was_acknowledged| {
        let disk = SimDisk::new(1);
        let mut store = open(&disk);
        fill(&mut store, 1, 3);
        let tail = &files_ending(&disk, ".log")[0];
        let (before, file) = (contents(&disk, tail), disk.open(tail).unwrap());
        store.append(1, 4, &entry(4));
        if was_acknowledged {
            store.flush().unwrap();
            assert!(offset_of(&disk, tail, &entry(4)).is_some());
            let end = before.iter().rposition(|byte| *byte != 0).unwrap() as u64 + 1;
            let zeros = vec![0; (file.size().unwrap() - end) as usize];
            file.write_at(end, &zeros).and_then(|()| file.sync()).unwrap();
        }
        disk.power_loss();
        remove_twins(&disk);
        disk
    });
    let files = |disk: &SimDisk| {
        Vec::from_iter(disk.files().into_iter().map(|(path, _)| (contents(disk, &path), path)))
    };
    assert!(files(&never_written) == files(&zeroed));
    for disk in [never_written, zeroed] {
        assert_eq!(open(&disk).last_index(1), 3);
    }
}

#[test]
fn a_batch_that_was_just_made_durable_is_not_taken_for_torn() {
    for last in 1..=20 {
        let disk = SimDisk::new(last);
        fill(&mut open(&disk), 1, last);
        disk.power_loss_with(Unsynced::Drop);
        let holds = |path: &String| Some((path.clone(), offset_of(&disk, path, &entry(last))?));
        let (path, at) = files_ending(&disk, ".log").iter().find_map(holds).unwrap();
        disk.open(&path).unwrap().truncate(at - 16).unwrap();
        let mut store = open(&disk);
        store.flush().unwrap();
        assert_eq!(store.last_index(1), last);
        assert!(matches!(store.wants()[..], [(1, Want::Entry { index, .. })] if index == last));
    }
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
    remove_twins(&disk);
    let tail = &files_ending(&disk, ".log")[0];
    disk.flip_bit(tail, offset_of(&disk, tail, &entry(4)).unwrap() * 8).unwrap();
    assert_eq!(open(&disk).last_index(1), 4);
}

/// A store of 14 entries, of which the tail has the last six, with the paths of the tail and its twin.
fn with_a_tail() -> (SimDisk, String, String) {
    let disk = SimDisk::new(1);
    fill(&mut open(&disk), 1, 14);
    let [tail, twin] = [".log", ".twin"].map(|kind| files_ending(&disk, kind).pop().unwrap());
    (disk, tail, twin)
}

fn assert_refused(disk: &SimDisk) {
    let all = || Vec::from_iter(disk.files().into_iter().map(|(path, _)| path));
    let before = all();
    // A second start must not find what the first has made of it any better.
    for _ in 0..2 {
        assert!(matches!(try_open(disk), Err(Error::Damaged { .. })));
    }
    assert_eq!(all(), before);
}

#[test]
fn a_log_whose_changes_are_past_repair_does_not_open() {
    let (disk, tail, _) = with_a_tail();
    let at = offset_of(&disk, &tail, &entry(11)).unwrap();
    disk.open(&tail).unwrap().write_at(at, &[0; 100]).unwrap();
    remove_twins(&disk);
    let before = contents(&disk, &tail);
    assert_refused(&disk);
    assert_eq!(contents(&disk, &tail), before);
}

#[test]
fn a_last_batch_that_is_lost_in_both_copies_is_not_taken_for_torn() {
    let (disk, tail, twin) = with_a_tail();
    let at = offset_of(&disk, &tail, &entry(14)).unwrap();
    disk.open(&tail).unwrap().truncate(at - 16).unwrap();
    let twin = disk.open(&twin).unwrap();
    twin.write_at(twin.size().unwrap() - 100, &[0; 100]).unwrap();
    assert_refused(&disk);
}

#[test]
fn a_tail_that_is_lost_with_its_twin_is_not_taken_for_an_unused_one() {
    let (disk, tail, twin) = with_a_tail();
    remove_durably(&disk, &twin);
    let (image, size) = (disk.snapshot(), contents(&disk, &tail).len());
    let faults: [&dyn Fn(); 4] = [
        &|| remove_durably(&disk, &tail),
        &|| disk.open(&tail).unwrap().truncate(0).unwrap(),
        &|| disk.open(&tail).unwrap().write_at(0, &vec![0; size]).unwrap(),
        &|| disk.lose_block(&tail, 0).unwrap(),
    ];
    for fault in faults {
        for has_older_twins in [true, false] {
            disk.restore(&image);
            if !has_older_twins {
                remove_twins(&disk);
            }
            fault();
            assert_refused(&disk);
        }
    }
}

#[test]
fn a_tail_and_a_twin_of_different_stores_do_not_open_or_change_each_other() {
    let ((disk, tail, twin), other) = (with_a_tail(), SimDisk::new(2));
    fill(&mut open(&other), 2, 14);
    let image = disk.snapshot();
    for path in [&tail, &twin] {
        disk.restore(&image);
        disk.create(path).unwrap().write_at(0, &contents(&other, path)).unwrap();
        let before = [&tail, &twin].map(|path| contents(&disk, path));
        assert_refused(&disk);
        assert_eq!([&tail, &twin].map(|path| contents(&disk, path)), before);
    }
}

#[test]
fn a_twin_whose_record_has_its_checksum_and_makes_no_sense_is_refused() {
    let (disk, _, twin) = with_a_tail();
    let number: u64 = twin[DIR.len() + 1..].trim_end_matches(".twin").parse().unwrap();
    let (short_head, empty_seal) = (vec![0, 3, 1, 2, 3], vec![2, 100, 0]);
    let seal_at_the_last_offset = [&[2][..], &[0xff; 9], &[1, 1, 0]].concat();
    for record in [short_head, seal_at_the_last_offset, empty_seal] {
        let sum = xxh3_64_with_seed(&record, number.wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ 4);
        let length = (record.len() as u32).to_le_bytes();
        let bytes = [&b"QRTT"[..], &length, &sum.to_le_bytes(), &record].concat();
        disk.create(&twin).unwrap().write_at(0, &bytes).unwrap();
        assert!(matches!(try_open(&disk), Err(Error::Unreadable { .. })), "{record:?}");
    }
}

/// Two stores that were filled alike, each with a group of its own.
fn two_stores(openings: [u64; 2]) -> [SimDisk; 2] {
    [1, 2].map(|group| {
        let (disk, opening) = (SimDisk::new(group), openings[group as usize - 1]);
        let options = Options { opening, ..tiny() };
        let mut store = Store::open(Arc::new(disk.clone()), DIR, options).unwrap().0;
        fill(&mut store, group, 14);
        store.checkpoint(group, 14, 0, 1, entry(group), run_of([group]));
        store.flush().unwrap();
        disk
    })
}

/// Gives each file of one store the bytes of the other's like one. Returns those that were believed.
fn foreign_files_that_pass(disks: [SimDisk; 2]) -> Vec<String> {
    foreign_files_that_pass_at(0, disks)
}

/// With any other `opening` than 0, the start after each swap is the upgrade.
fn foreign_files_that_pass_at(opening: u64, [disk, other]: [SimDisk; 2]) -> Vec<String> {
    let (image, peer) = (disk.snapshot(), SimDisk::new(3));
    peer.restore(&image);
    let peer = open(&peer);
    let passes = |path: &String, foreign: &String| {
        disk.restore(&image);
        disk.create(path).unwrap().write_at(0, &contents(&other, foreign)).unwrap();
        // A twin that is too long may stand for batches that the tail has lost.
        let opened = Store::open(Arc::new(disk.clone()), DIR, Options { opening, ..tiny() });
        let Some((mut store, mut found)) = unless_damaged(opened).unwrap() else { return false };
        if opening != 0 {
            store
                .vet_inherited(&mut found, |group, it| it.bytes.starts_with(&entry(group)))
                .unwrap();
        }
        let newest = store.checkpoint_up_to(1, 14).ok().flatten();
        let is_believed = matches!(store.get(1, &stamped(1)), Ok(None))
            || newest.is_some_and(|it| it.bytes.starts_with(&entry(2)));
        mend(&mut store, &peer).unwrap();
        is_believed || view(&store, 1).ok() != view(&peer, 1).ok()
    };
    let pairs = files_ending(&disk, "").into_iter().zip(files_ending(&other, ""));
    pairs.filter(|(path, foreign)| passes(path, foreign)).map(|(path, _)| path).collect()
}

#[test]
fn a_file_of_another_store_is_damage() {
    assert_eq!(foreign_files_that_pass(two_stores([1 << 20, 1 << 21])), [""; 0]);
}

#[test]
fn a_file_of_another_store_under_its_own_name_never_displaces_the_log() {
    for openings in [[1 << 20, 1 << 21], [1 << 21, 1 << 20]] {
        let [disk, other] = two_stores(openings);
        let all = || Vec::from_iter(files_ending(&disk, "").iter().map(|it| contents(&disk, it)));
        let (image, sound) = (disk.snapshot(), view(&open(&disk), 1).unwrap());
        for path in files_ending(&other, "") {
            disk.restore(&image);
            disk.create(&path).unwrap().write_at(0, &contents(&other, &path)).unwrap();
            let before = all();
            if let Ok((store, _)) = try_open(&disk) {
                assert!(view(&store, 1).is_ok_and(|it| it == sound), "{path} displaced the log");
                continue;
            }
            assert!(all() == before, "{path} was refused, but something has changed");
            remove_durably(&disk, &path);
            assert!(view(&open(&disk), 1).unwrap() == sound);
        }
    }
}

#[test]
fn nor_does_the_open_segment_of_a_store_that_drew_a_number_close_by() {
    for entries in [2, 14] {
        let ([disk, _], other) = (two_stores([1 << 20; 2]), SimDisk::new(3));
        fill(&mut start(&other, (1 << 20) + 100).unwrap(), 1, entries);
        let sound = view(&open(&disk), 1).unwrap();
        let path = files_ending(&other, ".log").pop().unwrap();
        disk.create(&path).unwrap().write_at(0, &contents(&other, &path)).unwrap();
        assert!(matches!(try_open(&disk), Err(Error::TwoLogs { .. })), "{path} displaced the log");
        remove_durably(&disk, &path);
        assert!(view(&open(&disk), 1).unwrap() == sound);
    }
}

/// Opens it as a node does, and writes what that has staged.
fn start(disk: &SimDisk, opening: u64) -> Result<Store, Error> {
    let (mut store, _) = Store::open(Arc::new(disk.clone()), DIR, Options { opening, ..tiny() })?;
    store.flush().map(|()| store)
}

/// Two stores that had the same numbers and no twins, after their first start.
fn two_that_inherited(first_number: u64) -> [SimDisk; 2] {
    let disks = two_stores([first_number; 2]);
    for (disk, opening) in disks.iter().zip([1 << 24, 1 << 25]) {
        remove_twins(disk);
        scrub(&mut start(disk, opening).unwrap(), 0).unwrap();
    }
    disks
}

/// Earlier releases numbered the files of every store from zero, and those files keep their numbers.
#[test]
fn a_file_of_another_store_is_damage_even_if_an_earlier_release_wrote_both() {
    assert_eq!(foreign_files_that_pass(two_that_inherited(0)), [""; 0]);
}

#[test]
fn a_file_of_another_store_is_damage_even_if_it_came_before_the_upgrade() {
    let passed = foreign_files_that_pass_at(1 << 24, two_stores([0, 0]));
    assert_eq!(passed, [""; 0]);
}

/// Two replicas that shared their numbers, as those that 0.4.0 restored do. The second one led, and
/// its segment ended with an entry that it later had to replace.
#[test]
fn a_peers_segment_with_the_same_indexes_and_an_entry_that_was_cut_is_replaced() {
    let [disk, other] = [false, true].map(|has_led| {
        let disk = SimDisk::new(1);
        let options = Options { opening: 1 << 30, segment_entries: 4, ..Options::default() };
        let mut store = Store::open(Arc::new(disk.clone()), DIR, options).unwrap().0;
        for index in 1..=14 {
            let is_doomed = has_led && index == 8;
            store.set_state(1, &[u8::from(index >= 8 && !is_doomed)]);
            store.append(1, index, if is_doomed { b"doomed" } else { b"stable" });
            store.flush().unwrap();
            if is_doomed {
                store.truncate(1, index);
                store.append(1, index, b"stable");
            }
        }
        disk
    });
    let path = &files_ending(&disk, ".log")[1];
    disk.create(path).unwrap().write_at(0, &contents(&other, path)).unwrap();
    let (mut store, peer) = (open(&disk), open(&other));
    assert_eq!(store.entry(1, 8).unwrap(), &b"doomed"[..]);
    mend(&mut store, &peer).unwrap();
    for store in [store, open(&disk)] {
        assert!((1..=14).all(|index| store.entry(1, index).unwrap() == b"stable"[..]));
    }
}

/// The same before an upgrade, while the next segment has been rewritten. Returns the disk, a peer, and the
/// path and the peer's bytes of the second segment. That holds entries 5 to 8, or as far as `doomed`.
fn before_an_upgrade(doomed: u64) -> (SimDisk, Store, String, Vec<u8>) {
    let [disk, other] = [false, true].map(|has_led| {
        let disk = SimDisk::new(1);
        let write = |index, entry: &[u8], segment_entries| {
            let options = Options { segment_entries, ..Options::default() };
            let mut store = Store::open(Arc::new(disk.clone()), DIR, options).unwrap().0;
            store.append(1, index, entry);
            // The empty batch of an idle store keeps the next start from stepping back.
            for now in [0, 1000] {
                store.tick(now);
                store.flush().unwrap();
            }
        };
        for index in 1..=18 {
            if has_led && index == doomed {
                write(index, b"doomed", 1);
            }
            write(index, b"stable", 4);
        }
        disk
    });
    let (paths, peer) = (files_ending(&disk, ".log"), open(&other));
    remove_twins(&disk);
    remove_durably(&disk, &paths[2]);
    mend(&mut open(&disk), &peer).unwrap();
    remove_twins(&disk);
    (disk, peer, paths[1].clone(), contents(&other, &paths[1]))
}

fn start_withholding(disk: &SimDisk) -> Store {
    let options = Options { opening: 1 << 24, ..tiny() };
    let mut store = Store::open(Arc::new(disk.clone()), DIR, options).unwrap().0;
    store.withhold().unwrap();
    store
}

/// Plays the core's part, which the simulator tests.
fn vet(store: &mut Store) {
    for (segment, group) in Vec::from_iter(store.withheld().rev()) {
        match store.seam(segment, group).unwrap() {
            Seam::At { last, .. } if last == b"doomed"[..] => store.disown(segment),
            Seam::At { .. } | Seam::Unused => store.vouch(segment, group),
            Seam::Unreadable => {}
        }
    }
    store.flush().unwrap();
}

#[test]
fn a_peers_cut_entry_is_never_read_lent_or_salvaged_even_if_the_next_segment_has_no_head() {
    for doomed in [8, 7] {
        let (disk, peer, path, foreign) = before_an_upgrade(doomed);
        disk.create(&path).unwrap().write_at(0, &foreign).unwrap();
        let assert_hidden = |store: &Store| {
            assert!((5..=8).all(|index| store.entry(1, index).is_err()), "the cut entry is read");
            let want = Want::Entries { from: doomed, until: doomed + 1 };
            assert!(!matches!(store.lend(1, &want).run(), Supply::Entries(_)));
        };
        let mut store = start_withholding(&disk);
        assert_hidden(&store);
        store.suspect(&path);
        mend(&mut store, &peer).unwrap();
        assert_hidden(&store);
        assert_eq!(contents(&disk, &path), foreign);

        // Only memory has the verdict, so a restart before the repair needs it again.
        for is_mended in [false, true] {
            store = start_withholding(&disk);
            for _ in 0..2 {
                assert_hidden(&store);
                vet(&mut store);
            }
            scrub(&mut store, 0).unwrap();
            assert_hidden(&store);
            if is_mended {
                while borrow(&mut store, &[&peer]).unwrap() {}
            }
        }
        assert!((1..=18).all(|index| store.entry(1, index).unwrap() == b"stable"[..]));
        assert_eq!(contents(&disk, &format!("{path}.aside")), foreign);
    }
}

#[test]
fn a_stores_own_segments_are_vetted_once_and_stay_as_they_are() {
    let (disk, _, path, _) = before_an_upgrade(8);
    let (own, mut store) = (contents(&disk, &path), start_withholding(&disk));
    vet(&mut store);
    store.tick(0);
    for store in [store, start_withholding(&disk)] {
        assert!((1..=18).all(|index| store.entry(1, index).unwrap() == b"stable"[..]));
        assert_eq!((store.health().damaged, contents(&disk, &path)), (0, own.clone()));
    }
}

/// Its successor was rewritten, and has no head to compare it with.
#[test]
fn a_peers_segment_that_nothing_vouches_against_is_replaced_once_a_read_fails() {
    let [disk, other] = [4, 3].map(|segment_entries| {
        let disk = SimDisk::new(1);
        let options = Options { opening: 1 << 30, segment_entries, ..Options::default() };
        fill(&mut Store::open(Arc::new(disk.clone()), DIR, options).unwrap().0, 1, 18);
        disk
    });
    let (paths, peer) = (files_ending(&disk, ".log"), open(&other));
    remove_twins(&disk);
    remove_durably(&disk, &paths[2]);
    mend(&mut open(&disk), &peer).unwrap();
    disk.create(&paths[1]).unwrap().write_at(0, &contents(&other, &paths[1])).unwrap();
    let mut store = open(&disk);
    assert!(view(&store, 1).is_err());
    mend(&mut store, &peer).unwrap();
    assert!(view(&store, 1).unwrap() == view(&peer, 1).unwrap());
}

#[test]
fn an_archive_or_a_checkpoint_that_came_before_the_upgrade_is_damage_if_the_log_describes_another()
{
    let own: &[&[u64]] = &[&[1, 2], &[3, 4]];
    let shorter: &[&[u64]] = &[&[3, 4]];
    let longer: &[&[u64]] = &[&[2, 3, 4], &[3, 4]];
    let with_other_stamps: &[&[u64]] = &[&[5, 6], &[3, 4]];
    for foreign in [shorter, longer, with_other_stamps] {
        let disks = [(1, own), (2, foreign)].map(|(group, runs)| {
            let disk = SimDisk::new(group);
            let mut store = open(&disk);
            fill(&mut store, group, 14);
            for (index, stamps) in (13..).zip(runs) {
                let state = entry(group).repeat(group as usize);
                store.checkpoint(group, index, 0, 1, state, run_of(stamps.iter().copied()));
                store.flush().unwrap();
            }
            disk
        });
        let mut passed = foreign_files_that_pass_at(1 << 24, disks);
        passed.retain(|path| !path.ends_with(".log"));
        assert_eq!(passed, [""; 0], "{foreign:?}");
    }
}

#[test]
fn a_file_of_another_store_is_damage_even_if_both_were_restored() {
    assert_eq!(foreign_files_that_pass(two_that_inherited(1 << 30)), [""; 0]);
}

/// An upgraded store that has gone on, a copy of it, and its segments on either side of the leap.
fn after_a_leap() -> (SimDisk, Store, [String; 2]) {
    let ([disk, _], copy) = (two_that_inherited(0), SimDisk::new(3));
    fill(&mut open(&disk), 1, 34);
    copy.restore(&disk.snapshot());
    let segments = files_ending(&disk, ".log");
    let leap = segments.iter().position(|path| !path.contains("/000000000")).unwrap();
    (disk, open(&copy), [leap - 1, leap].map(|at| segments[at].clone()))
}

/// The twins go too, as they do when the disk runs short.
fn lose_the_end_of(disk: &SimDisk, segment: &str) {
    let twins = files_ending(disk, ".twin");
    twins[..twins.len() - 1].iter().for_each(|path| remove_durably(disk, path));
    let file = disk.open(segment).unwrap();
    file.write_at(file.size().unwrap() - 40, &[0; 40]).unwrap();
}

#[test]
fn the_seal_before_a_leap_is_rebuilt_without_a_twin_or_a_peer() {
    let (disk, copy, [before, _]) = after_a_leap();
    lose_the_end_of(&disk, &before);
    let mut store = open(&disk);
    scrub(&mut store, 0).unwrap();
    assert_eq!(store.health().damaged, 0);
    assert!(view(&store, 1).unwrap() == view(&copy, 1).unwrap());
}

#[test]
fn a_rewritten_segment_after_a_leap_is_not_taken_for_another_stores() {
    let (disk, copy, [before, after]) = after_a_leap();
    [after.replace(".log", ".twin"), after].iter().for_each(|path| remove_durably(&disk, path));
    mend(&mut open(&disk), &copy).unwrap();
    lose_the_end_of(&disk, &before);
    let mut store = open(&disk);
    mend(&mut store, &copy).unwrap();
    assert!(view(&store, 1).unwrap() == view(&copy, 1).unwrap());
}

/// A peer's open segment would agree with its twin.
#[test]
fn no_segment_of_another_upgraded_store_displaces_the_log_even_with_its_twin() {
    let [disk, other] = two_that_inherited(0);
    let (image, peer) = (disk.snapshot(), SimDisk::new(3));
    peer.restore(&image);
    let peer = open(&peer);
    for segment in files_ending(&other, ".log") {
        disk.restore(&image);
        for path in [segment.replace(".log", ".twin"), segment.clone()] {
            disk.create(&path).unwrap().write_at(0, &contents(&other, &path)).unwrap();
        }
        match try_open(&disk) {
            Ok((mut store, _)) => {
                mend(&mut store, &peer).unwrap();
                assert_eq!(store.health().damaged, 0, "{segment}");
                // What was written in its place passes for its own.
                assert!(view(&open(&disk), 1).unwrap() == view(&peer, 1).unwrap(), "{segment}");
            }
            Err(error) => assert!(matches!(error, Error::TwoLogs { .. }), "{segment}: {error}"),
        }
    }
}

#[test]
fn a_crash_at_any_write_of_the_first_start_only_delays_the_marks() {
    let [_, other] = two_that_inherited(0);
    for (writes, seed) in (0..).flat_map(|writes| (0..4).map(move |seed| (writes, seed))) {
        let ([old, _], disk) = (two_stores([0, 0]), SimDisk::new(seed));
        remove_twins(&old);
        disk.restore(&old.snapshot());
        disk.crash_after(writes);
        let has_finished = start(&disk, 1 << 24).is_ok();
        disk.power_loss();
        let mut store = start(&disk, 1 << 26).unwrap();
        scrub(&mut store, 0).unwrap();
        assert!(view(&store, 1).unwrap() == view(&open(&old), 1).unwrap());
        assert_eq!(foreign_files_that_pass([disk, other.clone()]), [""; 0], "{writes} writes");
        if has_finished {
            break;
        }
    }
}

/// Their segments have numbers close together, so a later one could pass for the end of the log.
#[test]
fn a_segment_of_another_store_never_displaces_the_log_even_if_an_earlier_release_began_both() {
    let [disk, other] = two_stores([0, 0]);
    fill(&mut open(&other), 3, 60);
    let path = files_ending(&other, ".log").pop().unwrap();
    disk.create(&path).unwrap().write_at(0, &contents(&other, &path)).unwrap();
    let is_kept = try_open(&disk).map_or(true, |(store, _)| store.last_index(1) == 14);
    assert!(is_kept, "{path} displaced the log");
}

#[test]
fn twins_that_are_missing_or_damaged_are_written_again() {
    let (disk, ..) = with_a_tail();
    let mut store = open(&disk);
    let twins =
        || Vec::from_iter(files_ending(&disk, ".twin").iter().map(|it| contents(&disk, it)));
    let sound = twins();
    remove_twins(&disk);
    scrub(&mut store, 0).unwrap();
    assert_eq!((twins(), store.health().repaired), (sound.clone(), 0));
    // The empty batch of an idle store comes now. Later it would mend one twin before the scrubber does.
    store.tick(1000);
    store.flush().unwrap();
    files_ending(&disk, ".twin").iter().for_each(|path| disk.lose_block(path, 0).unwrap());
    scrub(&mut store, 60_000).unwrap();
    disk.power_loss_with(Unsynced::Drop);
    assert!(twins().iter().zip(&sound).all(|(now, was)| now.starts_with(was)));
    assert_eq!(store.health().repaired, 2);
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
    remove_twins(&disk);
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
    remove_twins(&disk);

    let files = disk.files();
    assert!(matches!(try_open(&disk), Err(Error::Damaged { .. })));
    assert_eq!(disk.files(), files);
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
