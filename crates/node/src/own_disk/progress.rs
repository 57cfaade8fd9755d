//! Tells a snapshot from the disk itself, where the run of both has ended in a crash and so renewed no token.
//!
//! The node keeps a note beside its list of peers, which says how many witnessed records its ledgers have on disk. A
//! directory that has the note's token and fewer records has gone back.
//!
//! The note names only what is synced, so it needs no sync of its own. One that is old, torn or missing says too little,
//! and never too much. It is overwritten in place, which works on most full disks too.

use crate::data_dir;
use quorate_core::Core;
use quorate_core::directory::Token;
use quorate_planted::planted;
use quorate_protocol::checked;
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tracing::warn;

/// Every note is padded to one sector.
const BYTES: usize = 512;

/// How far a node had come on the directory that holds `token`.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    token: Token,
    shards: u32,
    /// The witnessed records of all ledgers.
    records: u64,
}

fn beside(list: &Path) -> PathBuf {
    list.with_extension("progress")
}

impl Progress {
    pub fn read(list: &Path) -> Option<Self> {
        let opened = checked::open(&fs::read_to_string(beside(list)).ok()?).ok()?;
        opened.was_checked.then_some(opened.value)
    }

    /// Whether `dir` lacks records that were synced under this token. Damage does not make a disk old.
    pub fn is_ahead_of(&self, dir: &Path, token: Option<&Token>) -> bool {
        let is_short = |ledgers: quorate_witness::StoredLedgers| {
            ledgers.witnessed_records().is_some_and(|it| it < self.records)
        };
        token == Some(&self.token)
            && !planted!("a-crash-leaves-no-progress")
            && data_dir::read_ledgers(dir, self.shards).is_ok_and(is_short)
    }

    fn write(&self, list: &Path) -> std::io::Result<()> {
        let mut options = File::options();
        let mut file = options.write(true).create(true).mode(0o600).open(beside(list))?;
        file.write_all(format!("{:BYTES$}", checked::seal(self)).as_bytes())
    }
}

/// Keeps the note up to date, off the loop's thread.
pub struct Noter {
    latest: watch::Sender<Option<Progress>>,
    shards: u32,
    /// A count of records, and the write of the witness's store that it waits for.
    unsynced: Option<(u64, u64)>,
}

impl Noter {
    pub fn start(list: PathBuf, shards: u32) -> Self {
        let (latest, mut changes) = watch::channel(None::<Progress>);
        tokio::spawn(async move {
            let mut has_warned = false;
            while changes.changed().await.is_ok() {
                let (progress, list) = (changes.borrow_and_update().clone(), list.clone());
                let written = spawn_blocking(move || progress.map(|it| it.write(&list))).await;
                if let Ok(Some(Err(why))) = written
                    && !std::mem::replace(&mut has_warned, true)
                {
                    warn!("cannot note this node's progress beside its list of peers: {why}");
                }
            }
        });
        Self { latest, shards, unsynced: None }
    }

    /// A core that is opened anew numbers its writes anew.
    pub fn forget_writes(&mut self) {
        self.unsynced = None;
    }

    /// `token` names the directory on which `core` runs, if that counts.
    pub fn follow(&mut self, core: &Core, token: Option<&Token>) {
        let (witness, Some(token)) = (core.witness(), token) else { return };
        let (now, is_synced) = (witness.saved_records(), |write| witness.is_synced(write));
        let earlier = *self.unsynced.get_or_insert(now);
        let Some((records, _)) = [now, earlier].into_iter().find(|it| is_synced(it.1)) else {
            return;
        };
        self.unsynced = Some(now);
        self.latest.send_if_modified(|latest| {
            let is_new =
                latest.as_ref().is_none_or(|it| (&it.token, it.records) != (token, records));
            if is_new {
                *latest = Some(Progress { token: token.clone(), shards: self.shards, records });
            }
            is_new
        });
    }
}
