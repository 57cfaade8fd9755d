//! The errors that a caller can tell from a failure of the disk.

use anyhow::Result;
use quorate_protocol::proof::{Chain, ProofError};
use quorate_protocol::{Epoch, EpochNumber};
use std::sync::Arc;

/// Why an answer or a file is not accepted. Find it with [`anyhow::Error::downcast_ref`].
#[derive(Debug, thiserror::Error)]
pub enum Distrust {
    /// It contradicts a signature, a hash or a pin.
    #[error("does not verify: {0}")]
    Unverified(String),
    /// What is known here cannot vouch for it, as when a chain may be a fork.
    #[error("{0}")]
    Undecided(String),
}

/// Makes a [`Distrust::Unverified`].
pub fn unverified(why: impl ToString) -> anyhow::Error {
    Distrust::Unverified(why.to_string()).into()
}

/// The end of a chain. An empty one does not verify.
pub fn last_epoch(chain: &Chain) -> Result<Arc<Epoch>> {
    chain.links.last().map(|link| link.epoch().clone()).ok_or_else(|| unverified("an empty chain"))
}

/// The error for an epoch that cannot be reconciled with one that was verified before.
pub fn contradiction(shown: &Epoch, known: &Epoch) -> anyhow::Error {
    unverified(format!(
        "{} is shown at epoch {} ({:.12}), which is a rewind or a fork: epoch {} ({:.12}) was verified here before",
        shown.committee(),
        shown.number(),
        shown.hash(),
        known.number(),
        known.hash(),
    ))
}

/// `chain` starts at its genesis.
pub fn epoch_in(chain: &Chain, number: EpochNumber) -> Option<&Arc<Epoch>> {
    chain.links.get(usize::try_from(number.checked_sub(1)?).ok()?).map(|link| link.epoch())
}

/// Says what to do about a proof that fails, if anything can be done.
pub fn proof_error(why: ProofError) -> anyhow::Error {
    let hint = match why {
        ProofError::Receipt => {
            "; unless its key is distrusted, run `quorate fleet trust` or give `verify` a node's /v1/roster first"
        }
        ProofError::CutShort { .. } => {
            "; `quorate committee history NAME --out FILE` writes all of it"
        }
        _ => "",
    };
    unverified(format!("{why}{hint}"))
}
