//! Why a replica cannot go on.

use crate::disk::LOG_DIR;
use quorate_protocol::{NodeId, ShardId};
use quorate_shard::Fault;
use quorate_store::Error;
use quorate_witness::STORE_DIR as WITNESS_DIR;

/// Why a node cannot go on.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each message says it")]
pub enum Stop {
    /// A read met damage. The store repairs it, so callers within the replica wait and go on.
    #[error("the store `{store}` is damaged: {problem}")]
    Damaged { store: &'static str, problem: String },
    /// A store does not open. With less, or empty, it would count as one that never held the rest.
    #[error(
        "{problem}. The node will not start with less than it confirmed. If the drive has only failed \
         some reads, start it again once they work. Otherwise that is past repair. \
         Keep a copy of the data directory. Replace the disk once `quorate fleet can-stop --wipe` \
         says that the other nodes can do without it"
    )]
    PastRepair { problem: String },
    /// A record passes its checksum and does not decode. A peer's copy would be no better.
    #[error(
        "`{store}` holds a record that is intact but that this release cannot read: {problem}. \
         Nothing was changed; run the release that wrote it"
    )]
    Unreadable { store: &'static str, problem: String },
    #[error("the fleet committee has written this node off; it can only join again as a new node")]
    WrittenOff,
    #[error(
        "this disk holds another timeline of shard {shard} than the running fleet, which has gone on \
         from older disks or a backup. Nothing was changed. To rejoin that fleet, run this node once with \
         `--give-up-timeline`, which sets its data aside, and start it again. To keep this timeline \
         instead, stop every node, start them all, and follow `quorate fleet status`"
    )]
    Contradicted { shard: ShardId },
    #[error(
        "the drive has failed to read a part of {files}, which may be sound, so nothing was given up. \
         Start the node once it reads again. If it never will, replace the file by a copy that \
         `ddrescue` has made, and run this again"
    )]
    Unread { files: String },
    #[error("every ledger loads again")]
    Mended,
    #[error(
        "node {peer} has heard more from this node than this process has said, so its memory was restored, \
         or the node was started elsewhere"
    )]
    Rewound {
        peer: NodeId,
        /// The start that outranks this one was made in answer to it.
        by_a_copy: bool,
    },
    #[error("stored data has format {0}, which a later release wrote")]
    NewerFormat(u8),
    #[error(transparent)]
    Shard(Fault),
    #[error(transparent)]
    Disk(Error),
}

/// Turns damage into `None`, for a caller that will come to the same work again.
pub(crate) fn unless_damaged<T>(result: Result<T, Stop>) -> Result<Option<T>, Stop> {
    match result {
        Err(Stop::Damaged { .. }) => Ok(None),
        result => result.map(Some),
    }
}

impl Stop {
    /// Whether to open the node again at once. Like any start, that one catches up before it counts.
    pub fn asks_for_a_new_start(&self) -> bool {
        matches!(self, Self::Mended | Self::Rewound { .. })
    }

    pub(crate) fn unreadable_log(problem: impl ToString) -> Self {
        Self::Unreadable { store: LOG_DIR, problem: problem.to_string() }
    }
}

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        let store_of =
            |path: &str| if path.starts_with(WITNESS_DIR) { WITNESS_DIR } else { LOG_DIR };
        match error {
            Error::Damaged { ref path, .. } => {
                Self::Damaged { store: store_of(path), problem: error.to_string() }
            }
            Error::Unreadable { path, problem } => {
                Self::Unreadable { store: store_of(&path), problem: format!("{path}: {problem}") }
            }
            error => Self::Disk(error),
        }
    }
}

impl From<std::io::Error> for Stop {
    /// Consensus passes the errors of its history back as I/O errors.
    fn from(error: std::io::Error) -> Self {
        error.downcast().unwrap_or_else(|error| Self::Disk(Error::Io(error)))
    }
}

impl From<Fault> for Stop {
    fn from(fault: Fault) -> Self {
        match fault {
            Fault::Unreadable(why) => why.into(),
            Fault::History(error) => error.into(),
            fault => Self::Shard(fault),
        }
    }
}
