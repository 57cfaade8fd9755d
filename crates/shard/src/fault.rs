//! Why a replica cannot go on.

use quorate_protocol::ShardId;
use quorate_protocol::stored::Unreadable;

/// Why a replica cannot go on. No fault is an answer to anyone, and the host stops.
#[derive(Debug, thiserror::Error)]
pub enum Fault {
    /// An entry or a checkpoint does not decode.
    #[error(transparent)]
    Unreadable(#[from] Unreadable),
    /// The host could not read the log.
    #[error(transparent)]
    History(std::io::Error),
    /// The replica's state is not that of the other replicas.
    #[error(
        "shard {shard} differs from a majority of its replicas at entry {index}; empty the data directory to refill it"
    )]
    #[allow(missing_docs)]
    Diverged { shard: ShardId, index: u64 },
    /// The replica made an entry that consensus refuses.
    #[error("shard {shard} made an entry of {bytes} bytes, which no log can hold; this is a bug")]
    #[allow(missing_docs)]
    EntryTooLarge { shard: ShardId, bytes: usize },
}
