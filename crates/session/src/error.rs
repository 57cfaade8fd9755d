//! The failures that a caller can tell apart.
//!
//! Each error has a message for people, which may name the command that helps. For programs,
//! [`anyhow::Error::downcast_ref`] finds a [`Failure`] of the service, a [`Distrust`] or a [`Stop`] in it.
//! Any other is local, such as a file that cannot be read.

mod votes;

pub use quorate_pins::{Distrust, unverified};
pub use votes::{KeyVote, Votes};

use anyhow::Result;
use quorate_client::ChainError;
use quorate_client::words::{self, numbered};
use quorate_pins::proof_error;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Failure, Refusal, Unknown};

/// Why a session has stopped, where no one answer of the service says it.
#[derive(Debug, thiserror::Error)]
pub enum Stop {
    /// What was asked for makes no sense.
    #[error("{0}")]
    Usage(String),
    /// A decision or a proposal has ended in another way.
    #[error("{0}")]
    NotApproved(String),
    /// What is known does not settle the question.
    #[error("{0}")]
    Undecided(String),
    /// Whoever was asked has said no.
    #[error("nothing was signed")]
    Declined,
    /// The service has no record of a request, and cannot say that it never had one.
    #[error(
        "it MAY HAVE TAKEN EFFECT if a copy was sent before, and a retry will not tell; find out before you sign it anew ({0})"
    )]
    Untraceable(Refusal),
    /// Several keys voted, and each vote failed.
    #[error("no vote is known to have counted:\n{0}")]
    NoVoteCounted(Votes),
    /// A result is known only in part, since a shard is away or has lost some of its history.
    #[error("{0}")]
    Incomplete(String),
}

/// Makes a [`Stop::Usage`].
pub fn usage(why: impl ToString) -> anyhow::Error {
    Stop::Usage(why.to_string()).into()
}

/// Makes an error in which a [`Failure`] is found.
pub fn failure(why: impl Into<Failure>) -> anyhow::Error {
    why.into().into()
}

/// For one failure in a list of results.
pub fn label(error: &anyhow::Error) -> &'static str {
    if is_unknown(error) { "UNKNOWN" } else { "FAILED" }
}

/// Fails if a list lacks these shards.
pub fn all_reached(unreachable: &[quorate_protocol::ShardId]) -> Result<()> {
    if unreachable.is_empty() {
        return Ok(());
    }
    Err(Stop::Incomplete(format!(
        "this is incomplete: {} did not answer",
        numbered("shard", unreachable)
    ))
    .into())
}

/// Fails unless it is an approval or an execution.
pub fn succeeded(outcome: Outcome) -> Result<()> {
    match outcome {
        Outcome::Approved | Outcome::Executed => Ok(()),
        other => {
            let summary = format!("its outcome is `{other}`{}", words::caveat(other));
            // A lost history may have approved it, so no script may take it for turned down.
            Err(match other {
                Outcome::Interrupted => Stop::Incomplete(summary),
                _ => Stop::NotApproved(summary),
            }
            .into())
        }
    }
}

/// Makes an error in which a [`Failure`] or a [`Distrust`] is found.
pub fn chain_error(why: ChainError) -> anyhow::Error {
    match why {
        ChainError::Failure(why) => failure(why),
        ChainError::Proof(why) => proof_error(why),
    }
}

/// Whether the matter is left open. A request that fails so may have taken effect, and must not be signed anew.
pub fn is_unknown(error: &anyhow::Error) -> bool {
    if let Some(failure) = error.downcast_ref() {
        return quorate_api::exit_code(failure)
            == quorate_api::exit_code(&Unknown::TimedOut.into());
    }
    match error.downcast_ref() {
        Some(Stop::Untraceable(_) | Stop::Undecided(_) | Stop::Incomplete(_)) => true,
        Some(Stop::NoVoteCounted(votes)) => is_unknown(votes.gravest()),
        Some(Stop::Usage(_) | Stop::NotApproved(_) | Stop::Declined) => false,
        None => matches!(error.downcast_ref(), Some(Distrust::Undecided(_))),
    }
}
