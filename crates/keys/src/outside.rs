//! What is asked of every signer outside this process.

use crate::error::Problem;
use quorate_crypto::{PublicKey, Signature};
use std::time::Duration;

/// Long enough for a person to type a PIN or touch a token.
pub(crate) const PATIENCE: Duration = Duration::from_secs(120);

pub(crate) fn timed_out() -> Problem {
    Problem::TimedOut { seconds: PATIENCE.as_secs() }
}

/// The first of `readings`, the ways to read a signer's answer, that is a valid signature.
pub(crate) fn verified(
    key: PublicKey,
    message: &[u8],
    readings: impl IntoIterator<Item = Signature>,
) -> Result<Signature, Problem> {
    let mut readings = readings.into_iter().peekable();
    readings.peek().ok_or(Problem::NoSignature)?;
    readings.find(|signature| key.verify(message, signature)).ok_or(Problem::WrongSignature(key))
}
