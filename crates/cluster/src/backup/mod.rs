//! A backup: one replica of each shard, and one witness, as the files that those nodes had.
//!
//! ```text
//! backup.json    the manifest. It is replaced last, so a backup that breaks off leaves the one before
//! files/STAMP    the files that it names
//! ```

mod chains;
mod restore;
mod source;
mod take;

use anyhow::{Context, Result, ensure};
use quorate_core::{BackedUp, LOG_DIR};
use quorate_crypto::Hash;
use quorate_node::backup::Listing;
use quorate_node::config::read_json;
use quorate_protocol::Millis;
use quorate_protocol::fleet::RosterHistory;
use quorate_protocol::ledger::Head;
use quorate_protocol::proof::Trust;
use quorate_protocol::reply::NetworkView;
use quorate_store::{CopyCheck, ReadOnlyDisk, Store};
use quorate_witness::{STORE_DIR, StoredLedgers};
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

pub use chains::read_chains;
pub(crate) use restore::restore;
pub use take::take_backup;

const MANIFEST: &str = "backup.json";
const FILES: &str = "files";
const VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Manifest {
    version: u32,
    /// It holds everything that was acknowledged before this time.
    taken_ms: Millis,
    network: NetworkView,
    roster: RosterHistory,
    trust: Trust,
    /// Their cuts name each shard once.
    logs: Vec<Listing>,
    witness: Listing,
}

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
    /// What was copied and checked this time.
    pub new_bytes: u64,
}

/// Reads back every record of the backup in `dir`. It needs no cluster, and changes nothing.
pub fn verify_backup(dir: &Path) -> Result<BackupSummary> {
    let manifest = Manifest::load(dir)?;
    manifest.check(dir)?;
    Ok(manifest.summary(|_| true))
}

impl Manifest {
    fn load(dir: &Path) -> Result<Self> {
        #[derive(Deserialize)]
        struct Versioned {
            version: u32,
        }
        let path = dir.join(MANIFEST);
        let Versioned { version } = read_json(&path)?;
        ensure!(version == VERSION, "the backup has version {version}, and this reads {VERSION}");
        let manifest: Self = read_json(&path)?;
        manifest.trust.extended(&manifest.roster).with_context(|| path.display().to_string())?;
        Ok(manifest)
    }

    fn listings(&self) -> impl Iterator<Item = &Listing> {
        self.logs.iter().chain([&self.witness])
    }

    fn summary(&self, is_new: impl Fn(&Hash) -> bool) -> BackupSummary {
        let files = || self.listings().flat_map(|listing| &listing.files);
        BackupSummary {
            network: self.trust.network,
            taken_ms: self.taken_ms,
            shards: self.network.shards.len(),
            bytes: files().map(|file| file.size).sum(),
            new_bytes: files().filter(|file| is_new(&file.stamp)).map(|file| file.size).sum(),
        }
    }

    fn check(&self, dir: &Path) -> Result<(Vec<BackedUp>, StoredLedgers)> {
        let shards = read_shards(dir, &self.roster, &self.logs, |_| true)?;
        let ledgers = read_ledgers(dir, &self.witness, &heads(&shards), |_| true)?;
        Ok((shards, ledgers.context("the backup's ledgers do not match its logs")?))
    }
}

fn file_path(dir: &Path, stamp: &Hash) -> PathBuf {
    dir.join(FILES).join(stamp.to_string())
}

fn heads(shards: &[BackedUp]) -> Vec<Head> {
    shards.iter().map(BackedUp::ledger_head).collect()
}

/// Opens one of the backup's stores, and reads back the files that are `unchecked`.
fn open_store(
    dir: &Path,
    listing: &Listing,
    store: &str,
    unchecked: impl Fn(&Hash) -> bool,
) -> Result<(Arc<ReadOnlyDisk>, Store)> {
    for file in &listing.files {
        let path = file_path(dir, &file.stamp);
        let size = path.metadata().with_context(|| path.display().to_string())?.len();
        ensure!(size == file.size, "{} has {size} of its {} bytes", path.display(), file.size);
    }
    let places = listing.files.iter().map(|file| (file.path.clone(), file_path(dir, &file.stamp)));
    let disk = Arc::new(ReadOnlyDisk::new(places.collect()));
    let wanted =
        |path: &str| listing.files.iter().any(|it| it.path == path && unchecked(&it.stamp));
    let checked = Store::open_copy(disk.clone(), store, wanted)
        .and_then(|(store, checks)| side_by_side(checks, CopyCheck::run).map(|()| store));
    Ok((disk, checked.with_context(|| format!("the copy of node {} is unusable", listing.node))?))
}

/// Works on several files at once, since one thread cannot keep a fast disk busy.
fn side_by_side<T: Send, E: Send>(
    files: Vec<T>,
    work: impl Fn(T) -> Result<(), E> + Sync,
) -> Result<(), E> {
    const THREADS: usize = 4;
    let left = Mutex::new(files.into_iter());
    let next = || left.lock().expect("no holder of this lock panics").next();
    std::thread::scope(|scope| {
        let threads =
            [(); THREADS].map(|()| scope.spawn(|| std::iter::from_fn(next).try_for_each(&work)));
        threads.into_iter().try_for_each(|it| it.join().expect("the work does not panic"))
    })
}

/// Every shard as of its cut, in order.
fn read_shards(
    dir: &Path,
    RosterHistory { charter, .. }: &RosterHistory,
    logs: &[Listing],
    unchecked: impl Fn(&Hash) -> bool,
) -> Result<Vec<BackedUp>> {
    let (founders, mut shards) = (charter.roster(), Vec::new());
    for listing in logs {
        let (_, store) = open_store(dir, listing, LOG_DIR, &unchecked)?;
        for &cut in &listing.cuts {
            let read = BackedUp::read(&store, charter, &founders, cut);
            shards.push((cut.shard, read.with_context(|| format!("shard {}", cut.shard))?));
        }
    }
    shards.sort_by_key(|(shard, _)| *shard);
    let is_whole = shards.iter().map(|(shard, _)| *shard).eq(0..charter.shards);
    ensure!(is_whole, "the backup does not hold each shard once");
    Ok(shards.into_iter().map(|(_, read)| read).collect())
}

/// Nothing, if the witness lacks a record that the logs have.
fn read_ledgers(
    dir: &Path,
    witness: &Listing,
    heads: &[Head],
    unchecked: impl Fn(&Hash) -> bool,
) -> Result<Option<StoredLedgers>> {
    let (disk, _) = open_store(dir, witness, STORE_DIR, unchecked)?;
    let ledgers = StoredLedgers::open(disk, heads.len() as u32)?;
    for (shard, head) in (0..).zip(heads) {
        if !ledgers.holds(shard, *head)? {
            return Ok(None);
        }
    }
    Ok(Some(ledgers))
}
