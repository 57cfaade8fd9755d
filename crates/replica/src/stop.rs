//! Why a replica cannot go on.

use quorate_rules::ShardId;

#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Stop {
    /// The damaged data has been set aside. Open the replica again, and it refills from its peers.
    #[error("the store `{store}` is damaged: {problem}")]
    Damaged { store: &'static str, problem: String },
    #[error("the fleet committee has written this node off; it can only join again as a new node")]
    WrittenOff,
    #[error(
        "shard {shard} differs from a majority of its replicas at entry {index}; empty the data directory to refill it"
    )]
    Diverged { shard: ShardId, index: u64 },
    #[error("stored data has format {0}, which a later release wrote")]
    NewerFormat(u8),
    #[error(transparent)]
    Disk(quorate_store::Error),
}

impl Stop {
    pub(crate) fn damaged_log(problem: impl ToString) -> Self {
        Self::Damaged { store: crate::disk::LOG_DIR, problem: problem.to_string() }
    }
}

impl From<quorate_store::Error> for Stop {
    fn from(error: quorate_store::Error) -> Self {
        match error {
            quorate_store::Error::Damaged { ref path, .. }
                if path.starts_with(quorate_witness::STORE_DIR) =>
            {
                Self::Damaged { store: quorate_witness::STORE_DIR, problem: error.to_string() }
            }
            quorate_store::Error::Damaged { .. } => Self::damaged_log(error),
            error => Self::Disk(error),
        }
    }
}

impl From<std::io::Error> for Stop {
    /// Consensus passes the errors of its history back as I/O errors.
    fn from(error: std::io::Error) -> Self {
        error.downcast().unwrap_or_else(|error| Self::Disk(quorate_store::Error::Io(error)))
    }
}
