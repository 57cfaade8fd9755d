//! What a backup needs of the shelf, and what it no longer needs.
//!
//! A backup has each shard's list of packs, and says how far the retention had come. Every later backup, and
//! the fleet itself, has come at least as far. So an operator prunes by the oldest backup that is kept. Only
//! packs in that backup's own lists are ever deleted, so none of another timeline is touched.

use super::contents::Contents;
use super::folder::Folder;
use super::lock_for_reading;
use super::manifest::Manifest;
use anyhow::{Result, bail, ensure};
use quorate_buckets::ShelfFile;
use quorate_core::BackedUp;
use quorate_shelf::{Error, Shelf};
use serde::Serialize;
use std::path::Path;

/// What a command has found on the shelf.
#[derive(Debug, Default, Serialize)]
pub struct ShelfSummary {
    /// How many packs it concerns.
    pub packs: usize,
    /// Their size in one store.
    pub bytes: u64,
    /// Each copy that is missing or damaged, in words.
    pub faults: Vec<String>,
}

fn open(file: &ShelfFile, backup: &Path) -> Result<(Shelf, Vec<BackedUp>)> {
    let (_lock, manifest) = (lock_for_reading(backup)?, Manifest::load(backup)?);
    let shards = Contents::read(&Folder::new(backup), &manifest)?.shards;
    let shelf = file.open(manifest.trust.network)?;
    let terms = shards.iter().find_map(BackedUp::roster).and_then(|it| it.shelf());
    ensure!(
        terms.is_none_or(|it| it.key_hash == shelf.key_hash()),
        "the backup's shelf has another key"
    );
    if let Some(lacking) =
        terms.and_then(|it| it.stores.iter().find(|it| !shelf.names().any(|name| name == **it)))
    {
        bail!("the backup's shelf has a store `{lacking}`, which this file does not name");
    }
    // A wrong bucket says of every pack that it has none, and so that it is deleted.
    if terms.is_some() {
        shelf.check_labels()?;
    }
    Ok((shelf, shards))
}

/// Reads every pack that the backup needs from every store. It changes nothing.
pub fn verify_shelf(file: &ShelfFile, backup: &Path) -> Result<ShelfSummary> {
    let ((shelf, shards), mut summary) = (open(file, backup)?, ShelfSummary::default());
    for (shard, shelving) in (0..).zip(shards.iter().map(BackedUp::shelving)) {
        let mut next = shelving.kept_from;
        loop {
            let pack = match shelf.find(shard, &shelving.list, next) {
                Ok(None) => break,
                Ok(Some(pack)) | Err(Error::Lost(pack)) => pack,
                Err(why) => return Err(why.into()),
            };
            let mut found = shelf.scrub(shard, pack);
            found.failures.pop().map_or(Ok(()), Err)?;
            summary.faults.extend(found.bad.iter().map(|store| {
                format!(
                    "the store `{store}` has no good copy of entries {} to {} of shard {shard}",
                    pack.first, pack.last
                )
            }));
            (summary.packs, summary.bytes, next) =
                (summary.packs + 1, summary.bytes + pack.size, pack.last + 1);
        }
    }
    Ok(summary)
}

/// Finds the packs that were past the retention when the backup was made, and `deletes` them from every store.
pub fn prune_shelf(file: &ShelfFile, backup: &Path, deletes: bool) -> Result<ShelfSummary> {
    let ((shelf, shards), mut summary) = (open(file, backup)?, ShelfSummary::default());
    ensure!(
        !shards.iter().any(|it| it.awaits_closing()),
        "the backup is of a restored fleet that is on hold. It may be a drill, whose packs the live fleet needs"
    );
    for (shard, shelving) in (0..).zip(shards.iter().map(BackedUp::shelving)) {
        for pack in shelf.expired(shard, &shelving.list, shelving.kept_from)? {
            deletes.then(|| shelf.delete(shard, &pack)).transpose()?;
            (summary.packs, summary.bytes) = (summary.packs + 1, summary.bytes + pack.size);
        }
    }
    Ok(summary)
}
