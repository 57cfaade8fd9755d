//! Crashes, failed writes and full disks.

use crate::damage::remove_twins;
use crate::model::{Player, view};
use crate::repair::scrub;
use crate::{DIR, entry, files_ending, fill, open, run_of, stamped, tiny, try_open};
use quorate_store::{Disk, Error, Options, SimDisk, Store, Unsynced};
use std::sync::Arc;

const STEPS: usize = 200;

/// Runs `scenario` once for each write of each seed's script.
fn at_every_write(seeds: std::ops::Range<u64>, scenario: impl Fn(Player, u64)) {
    for seed in seeds {
        let mut player = Player::new(seed);
        player.play(STEPS).unwrap();
        for write in 0..player.disk.writes() {
            println!("seed {seed}, write {write}");
            scenario(Player::new(seed), write);
        }
    }
}

fn carry_on(mut player: Player) {
    player.play(40).unwrap();
    player.flush().unwrap();
    player.disk.power_loss();
    player.restart().unwrap();
}

#[test]
fn every_read_matches_the_model_at_every_step() {
    for seed in 0..40 {
        println!("seed {seed}");
        let mut player = Player::new(seed);
        for step in 1..=800 {
            player.play(1).unwrap();
            player.check();
            if step % 170 == 0 {
                player.disk.power_loss();
                player.restart().unwrap();
            }
        }
    }
}

#[test]
fn a_power_loss_at_any_write_leaves_a_whole_batch() {
    at_every_write(0..16, |mut player, write| {
        player.disk.crash_after(write);
        assert!(matches!(player.play(STEPS), Err(Error::Io(_))));
        player.disk.power_loss();
        // Recovery may be cut short too.
        player.disk.crash_after(write % 7);
        assert!(matches!(player.restart(), Ok(()) | Err(Error::Io(_))));
        player.disk.power_loss();
        player.restart().unwrap();
        carry_on(player);
    });
}

#[test]
fn what_a_restart_reads_from_the_page_cache_survives_a_power_loss() {
    at_every_write(16..32, |mut player, write| {
        player.disk.fail_after(write);
        assert!(matches!(player.play(STEPS), Err(Error::Io(_))));
        player.restart().unwrap();
        player.disk.power_loss_with(Unsynced::Drop);
        player.restart().unwrap();
        carry_on(player);
    });
}

#[test]
fn a_disk_that_keeps_filling_loses_nothing() {
    for seed in 0..300 {
        println!("seed {seed}");
        let mut player = Player::new(seed);
        player.play(seed as usize).unwrap();
        player.disk.set_capacity(player.disk.used_bytes() + seed * 7 % 1500);
        for _ in 0..60 {
            assert!(matches!(player.play(1), Ok(()) | Err(Error::Full)));
        }
        player.check();
        if seed % 2 == 0 {
            player.disk.set_capacity(0);
            player.disk.power_loss();
            player.restart().unwrap();
        }
        player.disk.set_capacity(u64::MAX);
        carry_on(player);
    }
}

/// Crashes `change` at each of its writes, and checks the store that a restart finds.
fn crash_throughout(disk: &SimDisk, change: impl Fn(&mut Store), check: impl Fn(&Store, bool)) {
    let before = disk.snapshot();
    for writes in 0.. {
        for fate in [Unsynced::Drop, Unsynced::Keep, Unsynced::Tear, Unsynced::Tear] {
            disk.restore(&before);
            let mut store = open(disk);
            change(&mut store);
            disk.crash_after(writes);
            let finished = store.flush().is_ok();
            disk.power_loss_with(fate);
            check(&open(disk), finished);
            if finished {
                return;
            }
        }
    }
}

/// The second try makes the first segment anew, while the twin has part of the first try's record.
#[test]
fn a_first_write_that_met_a_full_disk_can_crash_anywhere_in_its_next_try() {
    for capacity in (0..1500).step_by(8) {
        let disk = SimDisk::new(capacity);
        let first_try = |store: &mut Store| {
            disk.set_capacity(capacity);
            store.append(1, 1, &entry(1));
            assert!(matches!(store.flush(), Ok(()) | Err(Error::Full)));
            disk.set_capacity(u64::MAX);
        };
        crash_throughout(&disk, first_try, |store, _| assert_eq!(store.health().damaged, 0));
    }
}

/// A crash leaves the first segment so, if it comes before the twin is made.
#[test]
fn a_flipped_bit_after_the_head_of_a_segment_without_a_twin_is_no_batch() {
    for (byte, opens) in [(0b10, true), (0b11, false)] {
        let disk = SimDisk::new(0);
        let mut store = open(&disk);
        store.append(1, 1, &entry(1));
        store.flush().unwrap();
        drop(store);
        let (path, size) = disk.files().into_iter().find(|it| it.0.ends_with(".log")).unwrap();
        let (file, mut bytes) = (disk.open(&path).unwrap(), vec![0; size as usize]);
        file.read_at(0, &mut bytes).unwrap();
        let batch = bytes.windows(4).position(|it| it == b"QRTB").unwrap();
        bytes[batch..].fill(0);
        bytes[batch + 20] = byte;
        file.write_at(0, &bytes).unwrap();
        disk.remove(&path.replace(".log", ".twin")).unwrap();
        let opened = Store::open(Arc::new(disk.clone()), DIR, Options::default());
        assert_eq!(opened.is_ok(), opens);
    }
}

/// etcd once saved its applied index before the entry's effects, so a crash skipped the entry.
#[test]
fn a_checkpoint_never_outlives_its_entries_or_its_run() {
    let disk = SimDisk::new(1);
    let mut store = open(&disk);
    store.append(1, 1, &entry(1));
    store.checkpoint(1, 1, 0, 1, entry(1), run_of([1]));
    assert!(store.take_background().is_none(), "the entry is not durable yet");
    store.flush().unwrap();

    let change = |store: &mut Store| {
        store.append(1, 2, &entry(2));
        store.checkpoint(1, 2, 0, 1, entry(2), run_of([2]));
    };
    crash_throughout(&disk, change, |store, finished| {
        let index = store.checkpoint_index(1).unwrap();
        assert!(index <= store.last_index(1) && (index == 2 || !finished));
        assert_eq!(store.get(1, &stamped(1)).unwrap(), Some(entry(1)));
        assert_eq!(store.get(1, &stamped(2)).unwrap(), (index == 2).then(|| entry(2)));
    });
}

/// TiKV once mishandled a long uncommitted log under a snapshot, and deleted files too early.
#[test]
fn a_base_replaces_a_long_divergent_log_wholly_or_not_at_all() {
    let disk = SimDisk::new(2);
    let mut store = open(&disk);
    fill(&mut store, 1, 40);
    store.checkpoint(1, 5, 0, 1, entry(5), run_of([5]));
    store.flush().unwrap();
    let old = view(&store, 1).unwrap();

    let install = |store: &mut Store| {
        store.install_base(1, 20, entry(20));
        store.set_state(1, b"term 9");
        store.append(1, 21, b"new");
        // The background lane gets its chance before the batch is written.
        if let Some(job) = store.take_background() {
            store.finish(job.run()).unwrap();
        }
    };
    let before = disk.snapshot();
    install(&mut store);
    let new = view(&store, 1).unwrap();
    disk.restore(&before);
    crash_throughout(&disk, install, |store, finished| {
        let found = view(store, 1).unwrap();
        assert!(found == new || (found == old && !finished));
    });
}

/// CockroachDB once acknowledged entries beyond a hole, because a later sync succeeded.
#[test]
fn nothing_is_acknowledged_after_a_failed_sync() {
    let disk = SimDisk::new(3);
    let mut store = open(&disk);
    fill(&mut store, 1, 2);
    let durable = store.durable();
    disk.fail_next_sync();
    store.append(1, 3, &entry(3));
    assert!(matches!(store.flush(), Err(Error::Io(_))));
    store.append(1, 4, &entry(4));
    assert!(store.take_write().is_none());
    assert_eq!(store.durable(), durable);
}

#[test]
fn a_restart_after_a_failed_sync_writes_the_cached_batch_again() {
    let disk = SimDisk::new(4);
    let mut store = open(&disk);
    fill(&mut store, 1, 2);
    disk.fail_next_sync();
    store.append(1, 3, &[3; 1100]);
    store.flush().unwrap_err();

    let mut store = open(&disk);
    assert_eq!(store.last_index(1), 3, "the page cache still shows the entry");
    fill(&mut store, 1, 4);
    disk.power_loss_with(Unsynced::Drop);
    assert_eq!(open(&disk).entry(1, 3).unwrap(), [3; 1100][..]);
}

/// TiKV once crashed on a full disk, and then needed free space to recover.
#[test]
fn a_full_disk_refuses_clearly_restarts_and_resumes() {
    let disk = SimDisk::new(5);
    let mut store = open(&disk);
    fill(&mut store, 1, 3);
    disk.set_capacity(disk.used_bytes() + 30);
    assert_eq!(store.free_bytes().unwrap(), 30);

    store.checkpoint(1, 3, 0, 1, entry(3), run_of([3]));
    assert!(matches!(store.flush(), Err(Error::Full)));
    store.append(1, 4, &[4; 1000]);
    let needed = store.staged();
    assert!(matches!(store.flush(), Err(Error::Full)));
    assert!(store.durable() < needed && store.unwritten_bytes() > 0);

    let restarted = SimDisk::new(6);
    restarted.restore(&disk.snapshot());
    restarted.set_capacity(0);
    assert_eq!(try_open(&restarted).unwrap().1.groups[&1].last_index, 3);

    disk.set_capacity(u64::MAX);
    store.flush().unwrap();
    assert!(store.durable() >= needed && store.unwritten_bytes() == 0);
    disk.power_loss_with(Unsynced::Drop);
    let store = open(&disk);
    assert_eq!((store.last_index(1), store.checkpoint_index(1)), (4, Some(3)));
}

#[test]
fn a_tail_with_no_room_for_its_twin_gets_only_the_last_record() {
    let disk = SimDisk::new(1);
    fill(&mut open(&disk), 1, 6);
    let path = &files_ending(&disk, ".twin")[0];
    let twin = || {
        let file = disk.open(path).unwrap();
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read_at(0, &mut bytes).map(|_| bytes).unwrap()
    };
    let whole = twin();
    let last = whole.windows(4).rposition(|it| it == b"QRTT").unwrap();
    remove_twins(&disk);
    disk.set_capacity(disk.used_bytes() + 10_000);
    let options = Options { reserve_bytes: 5000, ..tiny() };
    let start = || Store::open(Arc::new(disk.clone()), DIR, options.clone()).unwrap().0;
    for _ in 0..2 {
        scrub(&mut start(), 0).unwrap();
        assert_eq!(twin(), [&vec![0; last], &whole[last..]].concat());
    }
    disk.set_capacity(u64::MAX);
    assert_eq!((start().last_index(1), twin()), (6, whole));
}
