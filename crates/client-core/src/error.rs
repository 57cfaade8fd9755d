//! Why the core gives no result.

use quorate_protocol::proof::ProofError;
use quorate_protocol::reply::GapCause;
use quorate_protocol::{Failure, ShardId};

/// Why a read gives nothing that may be relied on.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The service refused a read, or did not answer it.
    #[error(transparent)]
    Failure(#[from] Failure),
    /// A proof does not verify.
    #[error(transparent)]
    Proof(#[from] ProofError),
    /// A proof's receipt is from a node whose word does not count.
    #[error("{0}")]
    Untrusted(String),
    /// An argument is malformed, or an answer contradicts the question or what was verified before.
    #[error("{0}")]
    Invalid(String),
    /// A feed has met a gap that its reader has not allowed.
    #[error("outcomes of shard {shard} may be missing ({})", format!("{cause:?}").to_lowercase())]
    #[allow(missing_docs, reason = "the message says it")]
    Gap { shard: ShardId, cause: GapCause },
}

pub(crate) fn invalid(why: impl ToString) -> Error {
    Error::Invalid(why.to_string())
}

/// Fails with [`Error::Invalid`] unless the condition holds.
macro_rules! require {
    ($holds:expr, $($why:tt)+) => {
        let holds: bool = $holds;
        if !holds {
            return Err($crate::Error::Invalid(format!($($why)+)));
        }
    };
}
pub(crate) use require;
