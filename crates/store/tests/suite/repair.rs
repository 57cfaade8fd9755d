//! Damage is never read as data, and is repaired from a peer or from the store itself.

use crate::damage::{offset_of, remove_twins};
use crate::model::{Player, View, view};
use crate::{DIR, entry, files_ending, fill, open, remove_durably, stamped, tiny, try_open};
use quorate_store::{
    Disk, Error, Options, Run, Scrub, SimDisk, SimImage, Store, Want, unless_damaged,
};
use std::sync::Arc;

const GROUPS: std::ops::Range<u64> = 0..3;

fn views(store: &Store) -> Result<Vec<View>, Error> {
    GROUPS.map(|group| view(store, group)).collect()
}

fn copy_of(disk: &SimDisk) -> SimDisk {
    let copy = SimDisk::new(0);
    copy.restore(&disk.snapshot());
    copy
}

/// Lets the scrubber finish a whole pass, on a clock that starts at `now`.
pub fn scrub(store: &mut Store, mut now: u64) -> Result<(), Error> {
    let passes = store.health().scrub_passes;
    while store.health().scrub_passes == passes {
        store.tick(now);
        store.flush()?;
        now += 100;
    }
    Ok(())
}

/// Offers each want to each peer, and says whether any supply was of use.
pub fn borrow(store: &mut Store, peers: &[&Store]) -> Result<bool, Error> {
    store.flush()?;
    let mut any = false;
    for (group, want) in store.wants() {
        any |= peers.iter().any(|it| store.supply(group, &want, it.lend(group, &want).run()));
    }
    store.flush().map(|()| any)
}

pub fn mend(store: &mut Store, peer: &Store) -> Result<(), Error> {
    scrub(store, 0)?;
    while borrow(store, &[peer])? {}
    Ok(())
}

fn disk_with_every_kind(has_rolls: bool) -> SimDisk {
    let has_several = |disk: &SimDisk, kind| files_ending(disk, kind).len() > 1;
    let kinds = [".log", ".checkpoint", ".archive"];
    let mut disks = (0..100).map(used_disk).filter(|disk| has_several(disk, ".roll") == has_rolls);
    disks.find(|disk| kinds.iter().all(|it| has_several(disk, it))).unwrap()
}

/// A disk that has been used at random, and then been idle for a while.
fn used_disk(seed: u64) -> SimDisk {
    let mut player = Player::new(seed);
    player.play(300).unwrap();
    player.flush().unwrap();
    for now in [0, 1000] {
        player.store.tick(now);
        player.store.flush().unwrap();
    }
    open(&player.disk);
    player.disk
}

/// Reads are right or report damage; then the repair leaves nothing to find, even after a power loss.
fn assert_heals(disk: &SimDisk, peer: &Store, what: &str) {
    let expected = views(peer).unwrap();
    let (mut store, _) = try_open(disk).unwrap_or_else(|error| panic!("{what}: {error}"));
    let found = unless_damaged(views(&store)).unwrap_or_else(|error| panic!("{what}: {error}"));
    assert!(found.is_none_or(|found| found == expected), "{what} changed what is read");
    mend(&mut store, peer).unwrap();
    assert_eq!(store.health().damaged, 0, "{what}: {:?}", store.wants());
    assert!(views(&store).is_ok_and(|found| found == expected), "{what} was not repaired");
    assert_sound(disk, peer, what);
}

fn assert_sound(disk: &SimDisk, peer: &Store, what: &str) {
    disk.power_loss();
    let mut store = open(disk);
    scrub(&mut store, 0).unwrap();
    assert_eq!((store.health().damaged, store.health().repaired), (0, 0), "{what}");
    assert!(views(&store).unwrap() == views(peer).unwrap(), "{what} did not last");
    for group in GROUPS {
        assert_eq!(store.recover(group).unwrap(), peer.recover(group).unwrap(), "{what}");
    }
}

#[test]
fn a_flipped_bit_in_any_byte_is_repaired() {
    flip_each_byte(disk_with_every_kind(false));
}

#[test]
fn a_flipped_bit_in_any_byte_of_a_store_with_rolls_is_repaired() {
    flip_each_byte(disk_with_every_kind(true));
}

fn flip_each_byte(disk: SimDisk) {
    let (image, peer) = (disk.snapshot(), open(&copy_of(&disk)));
    for (path, size) in disk.files() {
        for byte in 0..size {
            disk.restore(&image);
            disk.flip_bit(&path, byte * 8 + byte % 8).unwrap();
            assert_heals(&disk, &peer, &format!("{path} at {byte}"));
        }
    }
}

/// Zeros stand in for such a block, and so pass the entry's checksum.
#[test]
fn an_unreadable_block_among_zeros_is_repaired_without_a_peer() {
    let padded = [entry(1), vec![0; 16_000], entry(2)].concat();
    // In the open segment, and in a sealed one.
    for segment_bytes in [1 << 20, 2000] {
        let (disk, options) = (SimDisk::new(1), Options { segment_bytes, ..tiny() });
        let open = || Store::open(Arc::new(disk.clone()), DIR, options.clone()).unwrap().0;
        let mut store = open();
        store.append(1, 1, &padded);
        store.flush().unwrap();
        fill(&mut store, 1, 3);
        disk.lose_block(&files_ending(&disk, ".log")[0], 8192).unwrap();
        let mut store = open();
        assert!(matches!(store.entry(1, 1), Err(Error::Damaged { .. })));
        store.flush().unwrap();
        assert_eq!((store.health().damaged, store.health().repaired), (0, 1));
        disk.power_loss();
        assert_eq!(open().entry(1, 1).unwrap(), padded);
    }
}

#[test]
fn a_lost_cut_zeroed_or_unreadable_file_is_replaced() {
    for seed in 0..12 {
        println!("seed {seed}");
        let disk = used_disk(seed);
        let (image, peer) = (disk.snapshot(), open(&copy_of(&disk)));
        for (path, size) in disk.files() {
            assert_heals_after_each_fault(&disk, &image, &peer, (&path, size));
        }
    }
}

fn assert_heals_after_each_fault(
    disk: &SimDisk,
    image: &SimImage,
    peer: &Store,
    (path, size): (&str, u64),
) {
    disk.restore(image);
    remove_durably(disk, path);
    assert_heals(disk, peer, &format!("losing {path}"));
    for keep in (0..size).step_by(197) {
        disk.restore(image);
        let zeros = vec![0; (size - keep).min(150) as usize];
        disk.open(path).unwrap().write_at(keep, &zeros).unwrap();
        assert_heals(disk, peer, &format!("zeroing {path} at {keep}"));
        disk.restore(image);
        disk.open(path).unwrap().truncate(keep).unwrap();
        assert_heals(disk, peer, &format!("cutting {path} at {keep}"));
        disk.restore(image);
        disk.lose_block(path, keep).unwrap();
        assert_heals(disk, peer, &format!("losing the block of {path} at {keep}"));
    }
}

/// One copy of each roll stays too, since the head of the tail is not whole without it.
fn lose_all_but_the_tail(disk: &SimDisk, keeps_twins: bool) {
    let mut kept = Vec::from_iter(files_ending(disk, ".roll").into_iter().skip(2).step_by(3));
    kept.extend(files_ending(disk, ".log").pop());
    let is_kept = |path: &String| kept.contains(path) || keeps_twins && path.ends_with(".twin");
    disk.files().iter().filter(|it| !is_kept(&it.0)).for_each(|it| remove_durably(disk, &it.0));
}

#[test]
fn a_crash_or_a_full_disk_at_any_write_only_delays_a_repair() {
    for keeps_twins in [false, true] {
        only_delay_a_repair(keeps_twins, false);
        only_delay_a_repair(keeps_twins, true);
    }
}

fn only_delay_a_repair(keeps_twins: bool, has_rolls: bool) {
    let disk = disk_with_every_kind(has_rolls);
    let peer = open(&copy_of(&disk));
    lose_all_but_the_tail(&disk, keeps_twins);
    let image = disk.snapshot();
    for writes in 0.. {
        disk.restore(&image);
        let mut store = open(&disk);
        disk.crash_after(writes);
        let has_finished = mend(&mut store, &peer).is_ok();
        disk.power_loss();
        assert_heals(&disk, &peer, &format!("a crash after {writes} writes"));
        if has_finished {
            break;
        }
    }
    for room in (0..20_000).step_by(500) {
        disk.restore(&image);
        let mut store = open(&disk);
        disk.set_capacity(disk.used_bytes() + room);
        assert!(matches!(mend(&mut store, &peer), Ok(()) | Err(Error::Full)));
        disk.set_capacity(u64::MAX);
        store.tick(60_000);
        while borrow(&mut store, &[&peer]).unwrap() {}
        assert_sound(&disk, &peer, &format!("{room} bytes of room"));
    }
}

#[test]
fn a_wrecked_tail_is_rewritten_while_the_store_is_open() {
    for seed in 0..10 {
        let disk = used_disk(seed);
        let (peer, mut store) = (open(&copy_of(&disk)), open(&disk));
        let tail = disk.open(&files_ending(&disk, ".log").pop().unwrap()).unwrap();
        tail.write_at(0, &vec![0; tail.size().unwrap() as usize]).unwrap();
        mend(&mut store, &peer).unwrap();
        assert_sound(&disk, &peer, &format!("seed {seed}"));
    }
}

#[test]
fn stores_that_each_lack_another_segment_repair_each_other() {
    let whole = SimDisk::new(1);
    fill(&mut open(&whole), 1, 100);
    let segments = files_ending(&whole, ".log");
    let disks = [0, 1].map(|side| {
        let disk = copy_of(&whole);
        let sealed = &segments[..segments.len() - 1];
        sealed.iter().skip(side).step_by(2).for_each(|path| remove_durably(&disk, path));
        disk
    });
    let [mut left, mut right] = disks.each_ref().map(open);
    while borrow(&mut left, &[&right]).unwrap() | borrow(&mut right, &[&left]).unwrap() {}
    disks.iter().for_each(|disk| assert_sound(disk, &open(&whole), "half of the segments"));
}

#[test]
fn bytes_that_do_not_fit_the_stored_checksum_are_refused() {
    let (disk, other) = (SimDisk::new(1), SimDisk::new(2));
    let (mut store, mut stranger) = (open(&disk), open(&other));
    fill(&mut store, 1, 20);
    (1..=20).for_each(|index| stranger.append(1, index, &entry(index + 1)));
    let first = &files_ending(&disk, ".log")[0];
    disk.flip_bit(first, offset_of(&disk, first, &entry(3)).unwrap() * 8).unwrap();
    assert!(store.entry(1, 3).is_err());

    assert!(!borrow(&mut store, &[&stranger]).unwrap());
    let [(group, want)] = &store.wants()[..] else { panic!("one entry is wanted") };
    let forged = quorate_store::Supply::Entries(vec![entry(4).into()]);
    assert!(!store.supply(*group, want, forged));
    assert_eq!(store.health().damaged, 1);
}

/// Checkpoints of three chunks, and runs of several blocks, all filled with `byte`.
fn large_store(byte: u8, extra: usize) -> SimDisk {
    let disk = SimDisk::new(1);
    let mut store = open(&disk);
    for index in 1..=2 {
        fill(&mut store, 1, index);
        let mut run = Run::new();
        (0..100).for_each(|at| run.push(&stamped(100 * index + at), &vec![byte; 500 + extra]));
        store.checkpoint(1, index, 0, 1, vec![byte; (5 << 19) + extra], run);
        store.flush().unwrap();
    }
    disk
}

fn smash(disk: &SimDisk, ending: &str, offset: u64) {
    let path = files_ending(disk, ending).pop().unwrap();
    disk.open(&path).unwrap().write_at(offset, b"smashed").unwrap();
}

#[test]
fn two_stores_with_different_bad_chunks_and_blocks_repair_each_other() {
    let whole = large_store(7, 0);
    let disks = [(100, 1000), (2 << 20, 40_000)].map(|(in_checkpoint, in_archive)| {
        let disk = copy_of(&whole);
        smash(&disk, ".checkpoint", in_checkpoint);
        smash(&disk, ".archive", in_archive);
        disk
    });
    let [mut left, mut right] = disks.each_ref().map(open);
    for store in [&mut left, &mut right] {
        scrub(store, 0).unwrap();
    }
    while borrow(&mut left, &[&right]).unwrap() | borrow(&mut right, &[&left]).unwrap() {}
    disks.iter().for_each(|disk| assert_sound(disk, &open(&whole), "a chunk and a block"));
}

#[test]
fn a_peer_with_another_encoding_gives_whole_records_and_a_whole_checkpoint() {
    let (disk, peer) = (large_store(1, 0), open(&large_store(2, 9)));
    smash(&disk, ".checkpoint", 2 << 20);
    smash(&disk, ".archive", 20_000);
    let (mut store, recovered) = try_open(&disk).unwrap();
    assert_eq!(recovered.awaiting_repair, [1]);
    mend(&mut store, &peer).unwrap();

    let store = open(&disk);
    assert_eq!(store.recover(1).unwrap(), peer.recover(1).unwrap());
    let records = (100..300).map(|stamp| store.get(1, &stamped(stamp)).unwrap().unwrap());
    let (own, theirs): (Vec<_>, Vec<_>) = records.partition(|it| *it == [1; 500]);
    assert!(theirs.iter().all(|it| *it == [2; 509]));
    assert!((1..own.len()).contains(&theirs.len()), "only the bad block is taken from the peer");
}

#[test]
fn a_file_counts_as_damaged_until_the_log_durably_names_its_replacement() {
    let (disk, peer) = (large_store(1, 0), open(&large_store(1, 0)));
    smash(&disk, ".archive", 20_000);
    let mut store = open(&disk);
    scrub(&mut store, 0).unwrap();
    while store.health().repaired == 0 {
        for (group, want) in store.wants() {
            store.supply(group, &want, peer.lend(group, &want).run());
        }
        let job = store.take_background().expect("the repair goes on");
        store.finish(job.run()).unwrap();
    }
    assert_eq!(store.health().damaged, 1);
    store.flush().unwrap();
    assert_eq!(store.health().damaged, 0);
}

#[test]
fn a_checkpoint_does_not_wait_for_a_missing_volume() {
    let disk = SimDisk::new(1);
    let mut store = Store::open(Arc::new(disk.clone()), DIR, Options::default()).unwrap().0;
    for index in 1..=2 {
        files_ending(&disk, ".archive").iter().for_each(|path| remove_durably(&disk, path));
        fill(&mut store, 1, index);
        store.checkpoint(1, index, 0, 1, entry(index), crate::run_of([index]));
        store.flush().unwrap();
    }
    assert_eq!(store.get(1, &stamped(2)).unwrap(), Some(entry(2)));
    assert!(store.get(1, &stamped(1)).is_err() && store.wants().len() == 1);
}

#[test]
fn the_scrubber_keeps_to_its_rate_and_rests_between_passes() {
    let disk = large_store(1, 0);
    let scrub = Scrub { bytes_per_s: 1 << 20, every_ms: 20_000 };
    let mut store =
        Store::open(Arc::new(disk.clone()), DIR, Options { scrub, ..tiny() }).unwrap().0;
    let mut finished_at = Vec::new();
    for now in (0..30_000).step_by(100) {
        store.tick(now);
        store.flush().unwrap();
        let health = store.health();
        assert!(health.scrubbed_bytes <= ((now + 1200) << 20) / 1000, "{health:?} at {now} ms");
        finished_at.resize(health.scrub_passes as usize, now);
    }
    let least_ms = (disk.used_bytes() * 1000) >> 20;
    let [first, second] = finished_at[..] else { panic!("passes ended at {finished_at:?}") };
    assert!(first <= least_ms + 500 && (20_000..=20_500 + least_ms).contains(&second));
}

#[test]
fn a_peer_that_has_trimmed_further_does_not_lend_its_shorter_archive() {
    let disk = SimDisk::new(1);
    let mut store = open(&disk);
    for index in 1..=3 {
        fill(&mut store, 1, index);
        store.checkpoint(1, index, 100 * index, index + 1, entry(index), crate::run_of([index]));
        store.flush().unwrap();
    }
    let (whole, mut trimmed) = (open(&copy_of(&disk)), open(&copy_of(&disk)));
    trimmed.trim(1, 250).unwrap();
    remove_durably(&disk, &files_ending(&disk, ".archive")[0]);

    mend(&mut store, &trimmed).unwrap();
    assert!(store.get(1, &stamped(1)).is_err(), "the record must not read as absent");
    while borrow(&mut store, &[&whole]).unwrap() {}
    assert_eq!(store.get(1, &stamped(1)).unwrap(), Some(entry(1)));
}

#[test]
fn a_lost_segment_does_not_wait_for_entries_that_a_trim_lets_go() {
    for has_twin in [false, true] {
        let disk = SimDisk::new(1);
        let mut store = open(&disk);
        fill(&mut store, 1, 40);
        store.checkpoint(1, 12, 0, 13, entry(12), Run::new());
        store.flush().unwrap();
        let mut peer = open(&copy_of(&disk));
        peer.trim(1, 1).unwrap();
        remove_durably(&disk, &files_ending(&disk, ".log")[1]);
        if !has_twin {
            remove_twins(&disk);
        }
        let mut store = open(&disk);
        // With their checksums, the later entries are taken one by one.
        assert_eq!(borrow(&mut store, &[&peer]).unwrap(), has_twin);
        assert_ne!(store.health().damaged, 0);

        store.trim(1, 1).unwrap();
        while borrow(&mut store, &[&peer]).unwrap() {}
        assert_sound(&disk, &peer, "a trim within the lost segment");
    }
}

#[test]
fn a_sealed_segment_without_a_twin_is_replaced_all_the_same() {
    for seed in 0..12 {
        let disk = used_disk(seed);
        let peer = open(&copy_of(&disk));
        remove_twins(&disk);
        let (image, mut sealed) = (disk.snapshot(), disk.files());
        sealed.retain(|(path, _)| path.ends_with(".log"));
        sealed.pop();
        for (path, size) in sealed {
            assert_heals_after_each_fault(&disk, &image, &peer, (&path, size));
        }
    }
}

/// Only a store that lacks an entry's place would have to take it from a peer.
#[test]
fn a_segment_that_has_lost_its_end_keeps_the_entries_before() {
    let (written, copied) = (SimDisk::new(1), SimDisk::new(2));
    let mut store = open(&written);
    fill(&mut store, 1, 20);
    store.checkpoint(1, 20, 0, 1, entry(20), Run::new());
    store.flush().unwrap();
    open(&copied).copy_group(&store, 1).unwrap();
    for disk in [written, copied] {
        let holds = |path: &String| Some((path.clone(), offset_of(&disk, path, &entry(4))?));
        let (path, at) = files_ending(&disk, ".log").iter().find_map(holds).unwrap();
        disk.open(&path).unwrap().truncate(at).unwrap();
        let mut store = open(&disk);
        scrub(&mut store, 0).unwrap();
        assert_eq!(store.entry(1, 3).unwrap(), entry(3), "{path}");
    }
}

#[test]
fn a_rewrite_goes_past_an_entry_when_told_to_and_still_takes_a_good_copy() {
    let disk = SimDisk::new(1);
    fill(&mut open(&disk), 1, 20);
    let (sound, spoilt, first) = (copy_of(&disk), copy_of(&disk), &files_ending(&disk, ".log")[0]);
    spoilt.flip_bit(first, offset_of(&spoilt, first, &entry(3)).unwrap() * 8).unwrap();
    remove_twins(&disk);
    disk.open(first).unwrap().truncate(20).unwrap();
    let (mut store, spoilt) = (open(&disk), open(&spoilt));
    let lacking =
        |store: &Store| Vec::from_iter((1..=20).filter(|at| store.entry(1, *at).is_err()));
    mend(&mut store, &spoilt).unwrap();
    let (group, want) = store.wants().remove(0);
    assert_eq!((want.entries(), lacking(&store).len()), (3..9, 8));

    store.go_on_without(group, &want);
    while borrow(&mut store, &[&spoilt]).unwrap() {}
    assert_eq!(lacking(&store), [3]);
    assert_eq!(files_ending(&disk, ".aside"), [format!("{first}.aside")]);
    disk.power_loss();
    let mut store = open(&disk);
    mend(&mut store, &open(&sound)).unwrap();
    assert_eq!((lacking(&store), store.health().damaged), (vec![], 0));
}

#[test]
fn a_lost_segment_is_wanted_in_bulk_and_an_entry_with_no_copy_holds_up_no_other() {
    let (disk, options) =
        (SimDisk::new(1), Options { segment_entries: 2000, ..Options::default() });
    let mut store = Store::open(Arc::new(disk.clone()), DIR, options).unwrap().0;
    (1..=2000).for_each(|index| store.append(1, index, &entry(index)));
    store.flush().unwrap();
    fill(&mut store, 1, 2001);
    let (peer, first) = (copy_of(&disk), &files_ending(&disk, ".log")[0]);
    for index in [1, 256, 700] {
        peer.flip_bit(first, offset_of(&peer, first, &entry(index)).unwrap() * 8).unwrap();
    }
    remove_durably(&disk, first);
    let (mut store, peer) = (open(&disk), open(&peer));
    store.flush().unwrap();
    assert_eq!(store.wants().len(), 8);
    while borrow(&mut store, &[&peer]).unwrap() {}
    let lacking = (1..=2001).filter(|index| store.entry(1, *index).is_err());
    assert_eq!(Vec::from_iter(lacking), [1, 256, 700]);
}

/// Does `steps` jobs in the background, with a checkpoint waiting at each.
fn work_beside_checkpoints(store: &mut Store, steps: u64) {
    for step in 0..steps {
        let index = store.last_index(9) + 1;
        store.append(9, index, &entry(index));
        store.checkpoint(9, index, 0, 1, "state", Run::new());
        while let Some(job) = store.take_write() {
            store.finish(job.run()).unwrap();
        }
        store.tick(step * 3_600_000);
        let job = store.take_background().unwrap();
        store.finish(job.run()).unwrap();
    }
}

#[test]
fn the_scrubber_finds_damage_though_checkpoints_keep_the_disk_busy() {
    let disk = SimDisk::new(1);
    let mut store = open(&disk);
    fill(&mut store, 1, 20);
    let first = &files_ending(&disk, ".log")[0];
    disk.flip_bit(first, offset_of(&disk, first, &entry(2)).unwrap() * 8).unwrap();
    work_beside_checkpoints(&mut store, 100);
    assert!(matches!(store.wants()[..], [(1, Want::Entry { index: 2, .. })]));
}
