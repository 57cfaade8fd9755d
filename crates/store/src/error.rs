//! What can go wrong, sorted by what the caller should do about it.

use crate::GroupId;
use std::io;

/// A failure of the store.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum Error {
    /// Stored data is missing or fails its checksum. After a read, the store sees to its repair, so try
    /// again later. From [`Store::open`](crate::Store::open) it means that the end of the log is past repair.
    #[error("{path} is damaged: {problem}")]
    Damaged { path: String, problem: String },
    /// Stored data passes its checksum and yet makes no sense. That is a bug or another release's
    /// work, and every peer's copy would fare the same, so stop and leave it alone.
    #[error("{path} is intact but cannot be read: {problem}")]
    Unreadable { path: String, problem: String },
    /// A later release wrote this file. It is not damaged and must be left alone.
    #[error("{path} has disk format {found}, but this release reads only up to format {supported}")]
    NewerFormat { path: String, found: u32, supported: u32 },
    /// Another store's file has been put among this one's, and nothing tells which log is its own.
    #[error(
        "{first} and {second} belong to different stores. Nothing was changed. Move the files that \
         came from elsewhere out of that directory, or replace the disk if you cannot tell which"
    )]
    TwoLogs { first: String, second: String },
    /// A job ran out of space. Nothing is lost, and its work will be handed out again.
    #[error("the disk is full")]
    Full,
    /// The entry or base asked for was trimmed or replaced, or never existed.
    #[error("group {group} does not hold index {index}")]
    NotKept { group: GroupId, index: u64 },
    /// The answer may lie in history that the group has yet to copy from its peers.
    #[error("group {group} has not copied all of its history yet")]
    NotCopied { group: GroupId },
    /// The disk failed. After a failed job the store makes nothing more durable.
    #[error("disk failure: {0}")]
    Io(io::Error),
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::Full,
            _ => Self::Io(error),
        }
    }
}

/// Turns damage into `None`, for a caller that can do without or try again later.
pub fn unless_damaged<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(Error::Damaged { .. }) => Ok(None),
        result => result.map(Some),
    }
}
