//! The store, tested through its public interface.

mod ages;
mod archive;
mod backfill;
mod damage;
mod failed_reads;
mod faults;
mod index;
mod labels;
mod log;
mod model;
mod pages;
mod repair;
mod rereading;
mod retention;
mod rolls;
mod sim_disk;
mod snapshots;

use quorate_store::{Disk, Error, Key, Options, Recovered, Run, SimDisk, Store, key};
use std::sync::Arc;

const DIR: &str = "store";

/// Segments of a few entries, so that short tests cross many.
fn tiny() -> Options {
    Options {
        segment_bytes: 2000,
        segment_entries: 8,
        retention_ms: Some(160),
        least_rolled_items: 2,
        volume_runs: 4,
        ..Options::default()
    }
}

fn try_open(disk: &SimDisk) -> Result<(Store, Recovered), Error> {
    Store::open(Arc::new(disk.clone()), DIR, tiny())
}

fn open(disk: &SimDisk) -> Store {
    try_open(disk).expect("the store opens").0
}

fn entry(index: u64) -> Vec<u8> {
    format!("entry {index:<60}").into_bytes()
}

/// Appends up to `last`, one batch for each entry.
fn fill(store: &mut Store, group: u64, last: u64) {
    for index in store.last_index(group) + 1..=last {
        store.append(group, index, &entry(index));
        store.flush().unwrap();
    }
}

fn stamped(stamp: u64) -> Key {
    key(1, stamp, &[stamp as u8; 32])
}

fn run_of(stamps: impl IntoIterator<Item = u64>) -> Run {
    let mut run = Run::new();
    stamps.into_iter().for_each(|stamp| run.push(&stamped(stamp), &entry(stamp)));
    run
}

fn files_ending(disk: &SimDisk, ending: &str) -> Vec<String> {
    disk.files().into_iter().map(|(path, _)| path).filter(|path| path.ends_with(ending)).collect()
}

fn remove_durably(disk: &SimDisk, path: &str) {
    disk.remove(path).unwrap();
    disk.sync_dir(DIR).unwrap();
}
