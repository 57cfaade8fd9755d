//! A group that starts from a peer's checkpoint copies the history before it.

use crate::model::view;
use crate::repair::{mend, scrub};
use crate::{DIR, entry, files_ending, fill, run_of, stamped, tiny};
use quorate_store::{Error, KEY_BYTES, Options, SimDisk, Store, Supply};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::ops::RangeInclusive;
use std::sync::Arc;

const GROUP: u64 = 1;

fn open(disk: &SimDisk, opening: u64, retention_ms: Option<u64>) -> Store {
    // The third store's volumes fill up, and so end with a summary. The others' stay open.
    let volume_runs = if opening == 3 { 4 } else { Options::default().volume_runs };
    let options = Options { opening, retention_ms, volume_runs, ..tiny() };
    let mut store = Store::open(Arc::new(disk.clone()), DIR, options).unwrap().0;
    // Stores of both layouts thus copy from each other.
    (opening % 2 == 1).then(|| store.write_summaries());
    store
}

/// Every tenth entry asks for a checkpoint, whose time is its index. One run needs several pieces.
fn live(store: &mut Store, tens: RangeInclusive<u64>) {
    for index in tens.map(|ten| 10 * ten) {
        fill(store, GROUP, index);
        let bulk = (1_000_000..1_025_000).filter(|_| index == 150);
        let run = run_of((index - 9..=index).chain(bulk));
        store.checkpoint(GROUP, index, index, index.saturating_sub(15), entry(index), run);
        store.flush().unwrap();
    }
}

fn peer(opening: u64, retention_ms: Option<u64>, tens: u64) -> Store {
    let mut store = open(&SimDisk::new(opening), opening, retention_ms);
    live(&mut store, 1..=tens);
    store
}

fn refill(store: &mut Store, ten: u64) {
    store.install_base(GROUP, 10 * ten, entry(10 * ten));
    store.flush().unwrap();
}

fn ask(store: &Store, peer: &Store) -> Supply {
    let want = store.want_of_history(GROUP).unwrap();
    peer.lend(GROUP, &want.within(store.last_index(GROUP)).unwrap()).run()
}

/// Says whether the peer had anything.
fn copy_piece(store: &mut Store, peer: &Store) -> Result<bool, Error> {
    let want = store.want_of_history(GROUP).unwrap();
    let was_of_use = store.supply(GROUP, &want, ask(store, peer));
    store.flush().map(|()| was_of_use)
}

fn copy_all(store: &mut Store, peer: &Store) {
    while !store.is_whole(GROUP) {
        assert!(copy_piece(store, peer).unwrap());
    }
}

fn assert_right_or_not_copied(store: &Store, rng: &mut SmallRng) {
    let (snapshot, index) = (store.snapshot(GROUP), rng.random_range(1..=200));
    let is_not_copied = |error| matches!(error, Error::NotCopied { .. }) && !snapshot.is_whole();
    assert!(snapshot.entry(index).map_or_else(is_not_copied, |it| it == entry(index)));
    let record = snapshot.get(&stamped(index));
    assert!(record.map_or_else(is_not_copied, |it| it == Some(entry(index))));
    let first = snapshot.scan(&[0; KEY_BYTES], &stamped(999), 1);
    assert!(first.map_or_else(is_not_copied, |it| it[0].0 == stamped(1)));
}

#[test]
fn history_comes_whole_from_changing_peers_across_crashes() {
    // The peers cut their volumes at different runs.
    let peers = [peer(1, None, 23), peer(2, Some(480), 23), peer(3, Some(1100), 23)];
    for seed in 0..12 {
        let (disk, mut rng) = (SimDisk::new(seed), SmallRng::seed_from_u64(seed));
        let (mut store, mut lender) = (open(&disk, 0, None), 0);
        refill(&mut store, 20);
        assert!(matches!(ask(&store, &peers[0]), Supply::Later), "its volume is ahead of this log");
        live(&mut store, 21..=23);
        for _ in 0..2000 {
            if store.is_whole(GROUP) {
                break;
            }
            assert_right_or_not_copied(&store, &mut rng);
            if rng.random_ratio(1, 4) {
                lender = rng.random_range(0..peers.len());
            }
            if rng.random_ratio(1, 8) {
                disk.crash_after(rng.random_range(0..12));
            }
            if !copy_piece(&mut store, &peers[lender]).is_ok_and(|was_of_use| was_of_use) {
                disk.power_loss();
                store = open(&disk, 0, None);
            }
        }
        disk.power_loss();
        let mut store = open(&disk, 0, None);
        assert!(store.is_whole(GROUP), "seed {seed}");
        assert!(view(&store, GROUP).unwrap() == view(&peers[0], GROUP).unwrap(), "seed {seed}");
        live(&mut store, 24..=24);
        scrub(&mut store, 0).unwrap();
        assert_eq!((store.health().damaged, store.health().repaired), (0, 0), "seed {seed}");
        assert_eq!(files_ending(&disk, ".checkpoint").len(), 1, "seed {seed}");
    }
}

#[test]
fn copied_history_is_trimmed_like_the_peers_own() {
    let (disk, mut peer) = (SimDisk::new(0), peer(1, Some(480), 20));
    peer.trim(GROUP, 100).unwrap();
    let mut store = open(&disk, 0, Some(480));
    refill(&mut store, 20);
    store.trim(GROUP, 100).unwrap();
    copy_all(&mut store, &peer);
    assert!(store.first_index(GROUP) > 1);
    assert!(view(&store, GROUP).unwrap() == view(&peer, GROUP).unwrap());
    for store in [&mut store, &mut peer] {
        live(store, 21..=40);
        store.trim(GROUP, 170).unwrap();
    }
    assert!(view(&store, GROUP).unwrap() == view(&peer, GROUP).unwrap());
    store.trim(GROUP, 350).unwrap();
    store.flush().unwrap();
    assert!(files_ending(&disk, ".log").iter().all(|path| path.starts_with("store/0000")));
}

#[test]
fn history_that_passes_the_retention_meanwhile_is_not_waited_for() {
    let (disk, peer) = (SimDisk::new(0), peer(1, Some(480), 20));
    let mut store = open(&disk, 0, Some(480));
    refill(&mut store, 20);
    (0..3).for_each(|_| assert!(copy_piece(&mut store, &peer).unwrap()));
    live(&mut store, 21..=40);
    store.trim(GROUP, 205).unwrap();
    assert!(!store.is_whole(GROUP));
    store.trim(GROUP, 350).unwrap();
    store.flush().unwrap();
    assert!(store.is_whole(GROUP));
    let (mut reopened, files) = (open(&disk, 0, Some(480)), disk.files().len());
    reopened.flush().unwrap();
    assert_eq!(disk.files().len(), files, "the draft was deleted");
}

#[test]
fn a_peer_that_is_copying_too_lends_only_what_it_has() {
    let whole = peer(1, Some(480), 20);
    let [mut partial, mut store] = [2, 3].map(|it| open(&SimDisk::new(it), it, None));
    refill(&mut partial, 20);
    refill(&mut store, 20);
    let mut rng = SmallRng::seed_from_u64(1);
    while !partial.is_whole(GROUP) {
        while !store.is_whole(GROUP) && copy_piece(&mut store, &partial).unwrap() {
            assert_right_or_not_copied(&store, &mut rng);
        }
        assert!(copy_piece(&mut partial, &whole).unwrap());
    }
    copy_all(&mut store, &partial);
    assert!(view(&store, GROUP).unwrap() == view(&whole, GROUP).unwrap());
}

#[test]
fn copied_files_are_repaired_like_any_other() {
    let (disk, peer) = (SimDisk::new(0), peer(1, None, 12));
    let mut store = open(&disk, 0, None);
    refill(&mut store, 12);
    copy_all(&mut store, &peer);
    let copied = disk.files().into_iter().filter(|(path, _)| !path.starts_with("store/0000"));
    let volumes = disk.files().into_iter().filter(|(path, _)| path.ends_with(".archive"));
    for (path, size) in copied.step_by(7).chain(volumes) {
        [0, 1].iter().for_each(|byte| disk.flip_bit(&path, 8 * (size / 3 + byte)).unwrap());
    }
    mend(&mut store, &peer).unwrap();
    assert!(store.health().repaired > 1 && store.health().damaged == 0);
    assert!(view(&store, GROUP).unwrap() == view(&peer, GROUP).unwrap());
}

/// Its entries up to 150 are kept elsewhere.
fn shelved_peer(disk: &SimDisk, opening: u64) -> Store {
    let mut store = open(disk, opening, Some(160));
    live(&mut store, 1..=20);
    store.shelve(GROUP, 1..156, 1000, false).unwrap();
    store.flush().unwrap();
    store
}

fn has_runs(store: &Store, stamps: RangeInclusive<u64>) -> bool {
    stamps.into_iter().all(|it| store.get(GROUP, &stamped(it)).unwrap() == Some(entry(it)))
}

#[test]
fn shelving_drops_only_old_entries_that_are_elsewhere_and_that_no_open_item_needs() {
    let mut store = peer(1, Some(160), 20);
    for (elsewhere, before_time_ms, first) in
        [(2..999, 1000, 1), (1..999, 51, 31), (1..96, 1000, 91), (1..999, 1000, 181)]
    {
        store.shelve(GROUP, elsewhere, before_time_ms, false).unwrap();
        store.flush().unwrap();
        assert_eq!(store.first_index(GROUP), first);
        assert!(has_runs(&store, 1..=200));
    }
    assert!(store.shelved(GROUP).unwrap().has_every_run);
    store.trim_shelved_runs(GROUP, 60, 60);
    assert!(!has_runs(&store, 60..=60) && has_runs(&store, 61..=200));
    assert_eq!(store.archive_empty_through(GROUP), Some((60, 60)));
    assert!(!store.shelved(GROUP).unwrap().has_every_run);
}

#[test]
fn a_refill_from_a_shelved_peer_brings_the_whole_archive_and_no_shelved_entry() {
    // The first has heads with rolls, and the second has none.
    for (opening, ten) in [(1, 20), (2, 20), (1, 12)] {
        let disk = SimDisk::new(opening);
        live(&mut shelved_peer(&disk, opening), 21..=23);
        disk.power_loss();
        let (peer, mut store) = (open(&disk, opening, Some(160)), open(&SimDisk::new(9), 9, None));
        refill(&mut store, ten);
        live(&mut store, ten + 1..=23);
        copy_all(&mut store, &peer);
        assert_eq!(store.first_index(GROUP), 151.min(10 * ten + 1));
        assert!(has_runs(&store, 1..=230));
        assert!(store.shelved(GROUP).is_some_and(|it| Some(it) == peer.shelved(GROUP)));
    }
}
