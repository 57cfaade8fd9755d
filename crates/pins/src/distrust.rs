//! The errors that a caller can tell from a failure of the disk.

use anyhow::Result;
use quorate_protocol::{Epoch, proof::Chain};
use std::sync::Arc;

/// Why an answer or a file is not accepted. Find it with [`anyhow::Error::downcast_ref`].
#[derive(Debug, thiserror::Error)]
pub enum Distrust {
    /// It contradicts a signature, a hash or a pin.
    #[error("does not verify: {0}")]
    Unverified(String),
    /// Its chain ends before the pin, and the way between them was not recorded.
    #[error("{0}")]
    MayBeFork(String),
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
