//! Reading the stores in a backup.

use super::folder::Folder;
use super::manifest::{MANIFEST, Manifest};
use super::side_by_side;
use anyhow::{Context, Result, bail, ensure};
use quorate_core::{BackedUp, Cut, LOG_DIR};
use quorate_node::backup::{Listed, Listing};
use quorate_protocol::fleet::Charter;
use quorate_store::{CopyCheck, Error, ReadOnlyDisk, SpoiltEntry, Store};
use quorate_witness::{STORE_DIR, StoredLedgers};
use std::sync::Arc;

/// The copy of one node's store.
pub struct StoreCopy<'a> {
    listing: &'a Listing,
    pub disk: Arc<ReadOnlyDisk>,
    pub store: Store,
}

/// What a restore starts from.
pub struct Contents {
    /// As of their cuts, in order.
    pub shards: Vec<BackedUp>,
    pub ledgers: StoredLedgers,
}

impl<'a> StoreCopy<'a> {
    /// `dir` is the store's, within the data directory.
    pub fn open(folder: &Folder, listing: &'a Listing, dir: &str) -> Result<Self> {
        let places =
            listing.files.iter().map(|file| (file.path.clone(), folder.place(&file.stamp)));
        let disk = Arc::new(ReadOnlyDisk::new(places.collect()));
        for (file, path) in listing.files.iter().map(|file| (file, &disk.places[&file.path])) {
            let size = path.metadata().with_context(|| path.display().to_string())?.len();
            ensure!(size == file.size, "{} has {size} of its {} bytes", path.display(), file.size);
        }
        let store = Store::open_copy(disk.clone(), dir).map_err(|why| blame(listing, why))?;
        Ok(Self { listing, disk, store })
    }

    /// Reads back every record of these files. An entry that is damaged is no error yet.
    pub fn check(&self, wanted: impl Fn(&Listed) -> bool) -> Result<Vec<SpoiltEntry>> {
        let files = self.listing.files.iter().filter(|file| wanted(file));
        let checks = files.filter_map(|file| self.store.check_of_copy(&self.disk, &file.path));
        let found = side_by_side(checks.collect(), CopyCheck::run).into_iter();
        Ok(found.collect::<Result<Vec<_>, _>>().map_err(|why| blame(self.listing, why))?.concat())
    }

    /// For a backup without checksums, all of whose entries were intact when it was made.
    fn check_every_record(&self) -> Result<()> {
        let spoilt = self.check(|_| true)?.pop();
        spoilt.map_or(Ok(()), |entry| Err(blame(self.listing, entry.into())))
    }

    pub fn shard(&self, charter: &Charter, cut: Cut) -> Result<BackedUp> {
        let read = BackedUp::read(&self.store, charter, &charter.roster(), cut);
        read.with_context(|| format!("shard {} of node {}", cut.shard, self.listing.node))
    }

    pub fn ledgers(&self, charter: &Charter) -> Result<StoredLedgers> {
        Ok(StoredLedgers::open(self.disk.clone(), charter.shards)?)
    }
}

/// Names the file as the backup has it.
pub fn blame(listing: &Listing, why: Error) -> anyhow::Error {
    let is_it = |file: &&Listed| matches!(&why, Error::Damaged { path, .. } if *path == file.path);
    let file = listing.files.iter().find(is_it).map(|file| format!(" in files/{}", file.stamp));
    let (node, file) = (listing.node, file.unwrap_or_default());
    anyhow::Error::from(why).context(format!("the copy of node {node} is unusable{file}"))
}

impl Contents {
    pub fn new(
        mut shards: Vec<BackedUp>,
        ledgers: StoredLedgers,
        charter: &Charter,
    ) -> Result<Self> {
        shards.sort_by_key(|it| it.extent().cut.shard);
        let is_whole = shards.iter().map(|it| it.extent().cut.shard).eq(0..charter.shards);
        ensure!(is_whole, "it does not name each shard once");
        for (shard, head) in (0..).zip(shards.iter().map(BackedUp::ledger_head)) {
            ensure!(ledgers.holds(shard, head)?, "the ledger of shard {shard} lags behind its log");
        }
        Ok(Self { shards, ledgers })
    }

    /// Checks every byte of the backup, and reads it.
    pub fn read(folder: &Folder, manifest: &Manifest) -> Result<Self> {
        if !manifest.has_checksums() {
            let read = Self::read_stores(folder, manifest);
            return read.with_context(|| format!("{MANIFEST} or a file that it names is damaged"));
        }
        match folder.damaged(manifest, manifest.files().map(|it| it.stamp).collect()).pop_first() {
            Some((_, why)) => bail!(
                "{why:#}. Delete that file, and the next backup to this directory replaces it"
            ),
            None => Self::read_stores(folder, manifest),
        }
    }

    fn read_stores(folder: &Folder, manifest: &Manifest) -> Result<Self> {
        let (charter, is_summed) = (&manifest.roster.charter, manifest.has_checksums());
        let open = |listing, dir| {
            let copy = StoreCopy::open(folder, listing, dir)?;
            if is_summed { Ok(copy) } else { copy.check_every_record().map(|()| copy) }
        };
        let (ledgers, mut shards) = (open(&manifest.witness, STORE_DIR)?.ledgers(charter)?, vec![]);
        for listing in &manifest.logs {
            let copy = open(listing, LOG_DIR)?;
            for &cut in &listing.cuts {
                let mut shard = copy.shard(charter, cut)?;
                // One flipped bit could have moved the cut back, past any number of approvals.
                let again = manifest.witness.cuts.iter().find(|it| it.group() == cut.group());
                if !is_summed && let Some(later) = BackedUp::later_cut(&copy.store, cut, again)? {
                    let later = copy.shard(charter, later)?;
                    if ledgers.holds(cut.shard, later.ledger_head())? {
                        shard = later;
                    }
                }
                shards.push(shard);
            }
        }
        Self::new(shards, ledgers, charter)
    }
}
