//! A backup: one replica of each shard, and one witness, as the files that those nodes had.
//!
//! ```text
//! backup.json    the manifest. It is replaced last, so a backup that breaks off leaves the one before
//! files/STAMP    the files that it names
//! ```

mod chains;
mod contents;
mod earlier;
mod folder;
mod manifest;
mod restore;
mod shelf;
mod take;

use anyhow::{Context, Result};
use contents::Contents;
use folder::Folder;
use manifest::Manifest;
use quorate_core::BackedUp;
use quorate_crypto::Hash;
use quorate_protocol::Millis;
use serde::Serialize;
use std::fs::File;
use std::path::Path;
use std::sync::Mutex;

pub use chains::read_chains;
pub use quorate_node::{Suspects, check_fleet_is_off};
pub(crate) use restore::restore;
pub use shelf::{ShelfSummary, prune_shelf, verify_shelf};
pub use take::take_backup;

/// What a command says of a backup.
#[derive(Debug, Serialize)]
pub struct BackupSummary {
    /// The id of the network that it holds.
    pub network: Hash,
    /// When it was made.
    pub taken_ms: Millis,
    /// How many it holds.
    pub shards: usize,
    /// The size of all its files.
    pub bytes: u64,
    /// What was copied this time.
    pub new_bytes: u64,
    /// What no node had any more when it was made, in words.
    pub missing: Vec<String>,
}

/// Checks every byte of the backup in `dir`. It needs no cluster, and changes nothing.
pub fn verify_backup(dir: &Path) -> Result<BackupSummary> {
    let _lock = lock_for_reading(dir)?;
    let mut manifest = Manifest::load(dir)?;
    // The manifest of release 0.2.0 does not say whether a history is whole.
    let shards = Contents::read(&Folder::new(dir), &manifest)?.shards;
    manifest.extents = shards.iter().map(BackedUp::extent).collect();
    Ok(BackupSummary::of(&manifest, |_| true))
}

fn lock_for_reading(dir: &Path) -> Result<File> {
    let lock = File::open(dir).with_context(|| dir.display().to_string())?;
    lock.try_lock_shared().context("a backup is being written there").map(|()| lock)
}

impl BackupSummary {
    fn of(manifest: &Manifest, is_new: impl Fn(&Hash) -> bool) -> Self {
        let histories = manifest.extents.iter().filter(|it| !it.is_whole).map(|it| {
            format!("the history of shard {} before entry {}", it.cut.shard, it.first_index)
        });
        let entries = manifest.logs.iter().flat_map(|listing| &listing.lost_entries);
        let entries = entries.map(|(shard, index)| format!("entry {index} of shard {shard}"));
        Self {
            network: manifest.trust.network,
            taken_ms: manifest.taken_ms,
            shards: manifest.network.shards.len(),
            bytes: manifest.files().map(|file| file.size).sum(),
            new_bytes: manifest.files().filter(|it| is_new(&it.stamp)).map(|it| it.size).sum(),
            missing: histories.chain(entries).collect(),
        }
    }
}

/// Works on several files at once, since one thread cannot keep a fast disk busy. The results are in
/// any order.
fn side_by_side<T: Send, R: Send>(files: Vec<T>, work: impl Fn(T) -> R + Sync) -> Vec<R> {
    const THREADS: usize = 4;
    let left = Mutex::new(files.into_iter());
    let next = || left.lock().expect("no holder of this lock panics").next();
    std::thread::scope(|scope| {
        let share = || Vec::from_iter(std::iter::from_fn(next).map(&work));
        let threads = [(); THREADS].map(|()| scope.spawn(share));
        threads.into_iter().flat_map(|it| it.join().expect("the work does not panic")).collect()
    })
}
