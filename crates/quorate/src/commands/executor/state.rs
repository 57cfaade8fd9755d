//! The executor's state file: how far it has read, and what it has read but not yet done.

use super::orders::Orders;
use crate::exit::usage;
use crate::files::{self, Version};
use anyhow::{Context, Result, ensure};
use quorate_client::Bookmarks;
use quorate_crypto::Hash;
use quorate_protocol::stream::{Bookmark, Ending};
use quorate_protocol::{EpochNumber, Id, Name, ShardId};
use serde::{Deserialize, Serialize};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::{fmt, sync::Arc};
use tokio::sync::{Mutex, Notify};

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
pub struct Saved {
    version: Version,
    pub follows: Followed,
    pub bookmarks: Bookmarks,
    #[serde(default)]
    pub committees: BTreeMap<Name, Backlog>,
}

/// One committee's approvals that lie before its shard's bookmark, and are not done.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Backlog {
    pub queue: VecDeque<Approval>,
    /// The queue takes no more from the reader. What follows this is left in the feed, to be read again.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub more_after: Option<Bookmark>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub obstacle: Option<Obstacle>,
    /// Taken out of the queue, until an operator releases or skips them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub held: Vec<Held>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Approval {
    pub id: Id,
    /// Without it, the certificate is fetched.
    #[serde(skip)]
    pub ending: Option<Arc<Ending>>,
}

/// Why a queue does not move.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Obstacle {
    Unpinned,
    Frozen(EpochNumber),
    Failing(String),
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Held {
    pub id: Id,
    /// The last epoch that removed one of its keys. Only a release that knew of it counts.
    pub removed_in: EpochNumber,
    pub why: String,
}

#[derive(Clone, Copy, Default)]
pub struct Census {
    pub queued: usize,
    pub held: usize,
    /// These three count committees.
    pub unpinned: usize,
    pub frozen: usize,
    pub failing: usize,
}

impl fmt::Display for Obstacle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unpinned => f.write_str(
                "not pinned; to act for one, run `quorate committee show NAME --genesis HASH`",
            ),
            Self::Frozen(epoch) => write!(f, "frozen in epoch {epoch}"),
            Self::Failing(why) => f.write_str(why),
        }
    }
}

impl Backlog {
    pub fn is_waiting(&self) -> bool {
        !self.queue.is_empty() || self.more_after.is_some()
    }

    /// The part of its queue that the reader waits for.
    pub fn flowing(&self) -> usize {
        if self.obstacle.is_none() && self.more_after.is_none() { self.queue.len() } else { 0 }
    }

    pub fn remove(&mut self, id: Id) {
        if let Some(place) = self.queue.iter().position(|it| it.id == id) {
            self.queue.remove(place);
        }
    }

    pub fn obey(&mut self, orders: &Orders) {
        let released = self.held.extract_if(.., |it| orders.released_in(it.id) >= it.removed_in);
        self.queue.extend(released.map(|it| Approval { id: it.id, ending: None }));
        self.queue.retain(|it| !orders.skips(it.id));
        self.held.retain(|it| !orders.skips(it.id));
    }
}

pub struct State {
    path: PathBuf,
    saved: RefCell<Saved>,
    /// The sum of [`Backlog::flowing`].
    flowing: Cell<usize>,
    pub has_changed: Notify,
    changes: Cell<u64>,
    /// How many of the changes are on disk. A write holds it to its end, even if its caller has gone.
    written: Arc<Mutex<u64>>,
    _lock: File,
}

/// Keeps other executors from this state for as long as the result is open.
pub fn lock(path: &Path) -> Result<File> {
    let lock = File::create(path.with_added_extension("lock"));
    let lock = lock.with_context(|| format!("cannot write beside {}", path.display()))?;
    lock.try_lock().with_context(|| format!("another executor is using {}", path.display()))?;
    Ok(lock)
}

impl State {
    pub fn open(path: &Path, follows: Followed) -> Result<Self> {
        let lock = lock(path)?;
        let saved = if fs::exists(path)? {
            let saved: Saved = files::read_checked(path)?;
            let other = format!(
                "{} was made for another network, --committee, --prefix or --part; give each its own --state",
                path.display()
            );
            ensure!(saved.follows == follows, usage(other));
            saved
        } else {
            let (bookmarks, committees) = Default::default();
            Saved { version: Version, follows, bookmarks, committees }
        };
        Ok(Self {
            path: path.into(),
            flowing: Cell::new(saved.committees.values().map(Backlog::flowing).sum()),
            saved: saved.into(),
            has_changed: Notify::new(),
            changes: Cell::new(0),
            written: Arc::default(),
            _lock: lock,
        })
    }

    pub fn bookmarks(&self) -> Bookmarks {
        self.saved.borrow().bookmarks.clone()
    }

    /// The bookmark of the committee's shard, among `shards`.
    pub fn place_of(&self, committee: Name, shards: u32) -> Option<Bookmark> {
        self.saved.borrow().bookmarks.get(&committee.shard(shards)).copied()
    }

    pub fn advance(&self, shard: ShardId, bookmark: Bookmark) {
        self.saved.borrow_mut().bookmarks.insert(shard, bookmark);
        self.changes.update(|it| it + 1);
    }

    pub fn view<T>(&self, committee: Name, look: impl FnOnce(&Backlog) -> T) -> T {
        look(self.saved.borrow().committees.get(&committee).unwrap_or(&Backlog::default()))
    }

    pub fn change<T>(&self, committee: Name, change: impl FnOnce(&mut Backlog) -> T) -> T {
        let committees = &mut self.saved.borrow_mut().committees;
        let backlog = committees.entry(committee).or_default();
        let (before, result) = (backlog.flowing(), change(backlog));
        self.flowing.update(|it| it - before + backlog.flowing());
        if !backlog.is_waiting() {
            backlog.obstacle = None;
            if backlog.held.is_empty() {
                committees.remove(&committee);
            }
        }
        self.changes.update(|it| it + 1);
        self.has_changed.notify_one();
        result
    }

    pub fn obey(&self, orders: &Orders) {
        let committees = Vec::from_iter(self.saved.borrow().committees.keys().copied());
        committees.into_iter().for_each(|it| self.change(it, |backlog| backlog.obey(orders)));
    }

    /// Whether it is too large to save for each payment. Strangers can make it so, and must not slow those.
    pub fn is_large(&self) -> bool {
        self.saved.borrow().committees.len() > 1000
    }

    pub fn flowing(&self) -> usize {
        self.flowing.get()
    }

    /// The committee with the most that the reader waits for, and how much that is.
    pub fn longest(&self) -> Option<(Name, usize)> {
        let committees = &self.saved.borrow().committees;
        committees.iter().map(|(name, it)| (*name, it.flowing())).max_by_key(|(_, length)| *length)
    }

    pub fn waiting_committees(&self) -> Vec<Name> {
        let committees = &self.saved.borrow().committees;
        committees.iter().filter(|(_, it)| it.is_waiting()).map(|(name, _)| *name).collect()
    }

    pub fn census(&self) -> Census {
        let mut census = Census::default();
        for backlog in self.saved.borrow().committees.values() {
            census.held += backlog.held.len();
            census.queued += backlog.queue.len();
            match backlog.obstacle {
                Some(Obstacle::Unpinned) => census.unpinned += 1,
                Some(Obstacle::Frozen(_)) => census.frozen += 1,
                Some(Obstacle::Failing(_)) => census.failing += 1,
                None => {}
            }
        }
        census
    }

    /// Returns once every change so far would survive a power cut. Callers share a write.
    pub async fn save(&self) -> Result<()> {
        let wanted = self.changes.get();
        let mut written = self.written.clone().lock_owned().await;
        if *written >= wanted {
            return Ok(());
        }
        let (path, saved) = (self.path.clone(), self.saved.borrow().clone());
        let changes = self.changes.get();
        let write = move || files::write_checked(&path, &saved).map(|()| *written = changes);
        tokio::task::spawn_blocking(write).await?
    }
}
