//! Many signatures at once.

use crate::{PublicKey, Signature};

/// The claim that `key` signed `message`.
#[derive(Clone, Copy)]
pub struct Claim<'a> {
    pub key: &'a PublicKey,
    pub message: &'a [u8],
    pub signature: &'a Signature,
}

/// Checks many signatures. One instance serves every thread of a process.
#[derive(Default)]
pub struct BulkVerifier {}

impl BulkVerifier {
    /// One verdict per claim, each equal to that of [`PublicKey::verify`].
    pub fn verify(&self, claims: &[Claim<'_>]) -> Vec<bool> {
        claims.iter().map(|claim| claim.key.verify(claim.message, claim.signature)).collect()
    }
}
