//! The executor's state file: what it follows, and how far it has come.

use crate::exit::usage;
use crate::files::{self, Version};
use anyhow::{Context, Result, ensure};
use quorate_client::Bookmarks;
use quorate_crypto::Hash;
use quorate_protocol::stream::Bookmark;
use quorate_protocol::{Name, ShardId};
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use tokio::task::{JoinHandle, spawn_blocking};

/// A bookmark passes over whatever was not followed, so a file serves only one choice of these.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Followed {
    pub network: Hash,
    pub committee: Option<Name>,
    pub prefix: Option<Name>,
    pub part: (u32, u32),
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Saved {
    version: Version,
    follows: Followed,
    bookmarks: Bookmarks,
}

pub struct State {
    path: PathBuf,
    saved: Saved,
    is_saved: bool,
    /// A save that is under way.
    saving: Option<JoinHandle<Result<()>>>,
    _lock: File,
}

impl State {
    pub fn open(path: &Path, follows: Followed) -> Result<Self> {
        let path = std::path::absolute(path)?;
        let lock = File::create(path.with_added_extension("lock"));
        let lock = lock.with_context(|| format!("cannot write beside {}", path.display()))?;
        lock.try_lock().with_context(|| format!("another executor is using {}", path.display()))?;
        let saved = if fs::exists(&path)? {
            let saved: Saved = files::read_json(&path)?;
            let other = format!(
                "{} was made for another network, --committee, --prefix or --part; give each its own --state",
                path.display()
            );
            ensure!(saved.follows == follows, usage(other));
            saved
        } else {
            Saved { version: Version, follows, bookmarks: Bookmarks::new() }
        };
        Ok(Self { path, saved, is_saved: true, saving: None, _lock: lock })
    }

    pub fn bookmarks(&self) -> &Bookmarks {
        &self.saved.bookmarks
    }

    pub fn advance(&mut self, shard: ShardId, bookmark: Bookmark) {
        self.saved.bookmarks.insert(shard, bookmark);
        self.is_saved = false;
    }

    /// Returns once it would survive a power cut.
    pub async fn save(&mut self) -> Result<()> {
        self.finish_saving().await?;
        self.save_soon().await?;
        self.finish_saving().await
    }

    /// Starts a save, unless one is under way. A slow disk then costs repeats after a crash, not speed.
    pub async fn save_soon(&mut self) -> Result<()> {
        if self.saving.as_ref().is_none_or(JoinHandle::is_finished) {
            self.finish_saving().await?;
            if !std::mem::replace(&mut self.is_saved, true) {
                let (path, saved) = (self.path.clone(), self.saved.clone());
                self.saving = Some(spawn_blocking(move || {
                    files::write_json(&path, &saved)?;
                    Ok(File::open(path.parent().expect("the path is absolute"))?.sync_all()?)
                }));
            }
        }
        Ok(())
    }

    async fn finish_saving(&mut self) -> Result<()> {
        let Some(saving) = &mut self.saving else { return Ok(()) };
        let saved = saving.await;
        self.saving = None;
        saved?
    }
}
