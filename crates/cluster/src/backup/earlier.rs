//! The backup that a new one is to replace. It may be the last copy of something.

use super::contents::StoreCopy;
use super::folder::{Checksum, Folder};
use super::manifest::{MANIFEST, Manifest};
use anyhow::{Context, Result, anyhow};
use quorate_core::{BackedUp, Extent, LOG_DIR};
use quorate_crypto::Hash;
use quorate_node::backup::{Packs, Shelved};
use quorate_planted::planted;
use quorate_protocol::ShardId;
use quorate_store::{SpoiltEntry, Store};
use quorate_witness::StoredLedgers;
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::path::Path;

pub const ADVICE: &str = "it is unchanged, and a new backup needs another directory";

pub struct Earlier {
    pub manifest: Manifest,
    folder: Folder,
    /// The files that need not be copied again.
    pub sound: BTreeMap<Hash, Checksum>,
}

/// Why a shard no longer has all that the earlier backup holds. No other node would do better.
#[derive(Debug)]
pub struct Irreplaceable(ShardId, String);

impl fmt::Display for Irreplaceable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the backup there holds what shard {} lacks, since {}; {ADVICE}", self.0, self.1)
    }
}

impl std::error::Error for Irreplaceable {}

/// An earlier release can restore that backup, and could not restore a new one.
#[derive(Debug)]
pub struct WayBack;

impl fmt::Display for WayBack {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "that directory holds a backup in an earlier release's format, which is the way back to that release; {ADVICE}"
        )
    }
}

impl std::error::Error for WayBack {}

impl Earlier {
    /// Reads back every file, so that a damaged one is copied again. Rot leaves no other trace.
    pub fn open(dir: &Path) -> Result<Option<Self>> {
        if !dir.join(MANIFEST).try_exists()? {
            return Ok(None);
        }
        let (manifest, folder) = (Manifest::load(dir)?, Folder::new(dir));
        let mut sound = manifest.checksums.clone();
        sound.retain(|stamp, _| !manifest.flawed.contains(stamp));
        let damaged = folder.damaged(&manifest, sound.keys().copied().collect());
        sound.retain(|stamp, _| !damaged.contains_key(stamp));
        Ok(Some(Self { manifest, folder, sound }))
    }

    pub fn check_version(&self, new: u32) -> Result<(), WayBack> {
        if self.manifest.version < new { Err(WayBack) } else { Ok(()) }
    }

    fn extent(&self, shard: ShardId) -> Result<&Extent> {
        self.manifest.extents.get(shard as usize).context("the earlier backup lacks a shard")
    }

    /// `store` is the new copy that `shard` was read from.
    pub fn check_covered(&self, shard: &BackedUp, store: &Store) -> Result<()> {
        let cut = shard.extent().cut;
        let lack = shard.lack_of(self.extent(cut.shard)?, store)?;
        let lack = lack.or_else(|| {
            // The archive can be lost bit by bit below a log that was cut long ago.
            let lost_through = store.missing_runs_through(cut.group());
            let lacked_it = |it: Store| it.missing_runs_through(cut.group()) >= lost_through;
            let has_lost_more =
                lost_through > 0 && !self.store_of(cut.shard).is_some_and(lacked_it);
            has_lost_more.then_some("no node has its older outcomes")
        });
        lack.map_or(Ok(()), |why| Err(Irreplaceable(cut.shard, why.into()).into()))
    }

    /// Fails unless the shelf really has what `shard` leaves to it. `read_packs` has a node look.
    pub fn check_shelved(
        &self,
        shard: &BackedUp,
        read_packs: impl FnOnce(Shelved) -> Result<Packs>,
    ) -> Result<()> {
        let id = shard.extent().cut.shard;
        let entries = shard.left_to_shelf(self.extent(id)?);
        if entries.is_empty() || planted!("a-backup-believes-the-list-of-packs") {
            return Ok(());
        }
        let unseen = || {
            format!(
                "the backup there may be the last copy of what shard {id} has shelved; {ADVICE}"
            )
        };
        match read_packs(Shelved { shard: id, entries }).with_context(unseen)? {
            Packs::Whole => Ok(()),
            Packs::Lost(Range { start, end }) => {
                let why = format!("no store has the pack of entries {start} to {}", end - 1);
                Err(Irreplaceable(id, why).into())
            }
            Packs::Unread => {
                Err(anyhow!("the node cannot read the shelf, and its log says why")
                    .context(unseen()))
            }
        }
    }

    /// The copy that holds the shard, if it can be opened.
    fn store_of(&self, shard: ShardId) -> Option<Store> {
        let mut logs = self.manifest.logs.iter();
        let listing = logs.find(|it| it.cuts.iter().any(|cut| cut.shard == shard))?;
        Some(StoreCopy::open(&self.folder, listing, LOG_DIR).ok()?.store)
    }

    pub fn check_ledgers_covered(&self, ledgers: &StoredLedgers) -> Result<()> {
        for (shard, extent) in (0..).zip(&self.manifest.extents) {
            if !ledgers.holds(shard, extent.ledger)? {
                return Err(Irreplaceable(shard, "its ledger has gone another way".into()).into());
            }
        }
        Ok(())
    }

    /// The bytes of an entry that has been damaged on a node since, if they can be read here.
    pub fn intact(&self, shard: ShardId, entry: &SpoiltEntry) -> Option<Vec<u8>> {
        let bytes = self.store_of(shard)?.entry(entry.group(), entry.index()).ok()?;
        entry.is_mended_by(&bytes).then(|| bytes.into())
    }

    /// For an entry that no node has, and that [`Self::intact`] did not give either.
    pub fn check_lacks(&self, shard: ShardId, index: u64) -> Result<()> {
        let extent = self.extent(shard)?;
        let was_lost =
            self.manifest.logs.iter().any(|it| it.lost_entries.contains(&(shard, index)));
        if (extent.first_index..=extent.cut.index).contains(&index) && !was_lost {
            return Err(Irreplaceable(shard, format!("no node has entry {index} intact")).into());
        }
        Ok(())
    }
}
