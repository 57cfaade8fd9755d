//! The durable state of a node: many logs that share their syncs, their checkpoints, and an archive.
//!
//! A [`Store`] holds *groups*. Each has a log of opaque entries numbered from 1, a small state,
//! checkpoints, and an archive of keyed records. The store belongs to one thread and starts none.
//! Changes are *staged*, which makes them visible at once, and are written by [`Job`]s.
//! Its own reads block, so a thread that must not wait hands a [`Snapshot`] to another.
//!
//! # The caller's duties
//!
//! 1. Stage changes, then note [`Store::staged`].
//! 2. Run the jobs from [`Store::take_write`] and [`Store::take_background`] on any threads, and
//!    hand each result to [`Store::finish`]. Ask both again after every `finish`.
//! 3. Acknowledge nothing until [`Store::durable`] reaches the number noted in step 1.
//! 4. On [`Error::Full`], wait a little and carry on: the same work is handed out again.
//!    On [`Error::Damaged`] from a read, try again later. On any other error, stop.
//! 5. Call [`Store::tick`], which paces the scrubber. Take each of [`Store::wants`] to a peer's
//!    [`Store::lend`], and bring the answer to [`Store::supply`]. Do the same with
//!    [`Store::want_of_history`] for each group that is not whole.
//! 6. If it finds records by name too, run the jobs from [`Store::take_indexing`] as well.
//!
//! ```
//! use quorate_store::{Options, SimDisk, Store};
//! use std::sync::Arc;
//!
//! let disk = SimDisk::new(1);
//! let (mut store, _) = Store::open(Arc::new(disk.clone()), "log", Options::default())?;
//! store.append(7, 1, b"first");
//! let needed = store.staged();
//! let job = store.take_write().expect("an entry is staged");
//! store.finish(job.run())?;
//! assert!(store.durable() >= needed);
//!
//! disk.power_loss();
//! let (store, recovered) = Store::open(Arc::new(disk), "log", Options::default())?;
//! assert_eq!(recovered.groups[&7].last_index, 1);
//! assert_eq!(store.entry(7, 1)?, &b"first"[..]);
//! # Ok::<(), quorate_store::Error>(())
//! ```
//!
//! # Design
//!
//! The log is the only manifest. A checkpoint or a run exists once a log record names its file, and
//! a file is deleted once the record that lets it go is durable. So every change of any kind is one
//! atomic batch, and there is one recovery procedure. Runs are never merged, and a
//! segment is rewritten only to repair it, or when much of it is of groups that have left or are past the retention.

#![warn(missing_docs)]

mod archive;
mod aside;
mod backfill;
mod catalog;
mod checkpoint;
mod correct;
mod disk;
mod error;
mod files;
mod garbage;
mod index;
mod job;
mod log;
mod marks;
mod repair;
mod roll;
mod snapshot;
mod store;
mod unread;

pub use archive::{KEY_BYTES, Key, Page, Part, Run, key};
pub use backfill::{Lack, Piece};
pub use disk::{
    BulkReader, Disk, File, RealDisk, SimDisk, SimImage, Unsynced, read_what_is_left, write_bulk,
};
pub use error::{Error, unless_damaged};
pub use files::FileName;
pub use index::{Hit, Index, Name, Naming};
pub use job::{Done, Job};
pub use log::{Doubts, remove_twins};
pub use repair::{Finality, Health, Loan, Lost, Scrub, Supply, Want};
pub use snapshot::Snapshot;
pub use store::{
    Base, Checkpoint, CopyCheck, FileSet, IndexWish, Leeway, Options, ReadOnlyDisk, Recovered,
    RecoveredGroup, Salvage, Seam, Shelved, SpoiltEntry, Store,
};

/// Names one of the logs in a store.
pub type GroupId = u64;

/// The largest log entry.
pub const MAX_ENTRY_BYTES: usize = 16 << 20;

/// The largest state of a group. Every segment begins with a copy of each state.
pub const MAX_STATE_BYTES: usize = 1 << 20;
