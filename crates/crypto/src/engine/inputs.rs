//! What an engine is given.

use super::Table;
use sha2::{Digest, Sha512};

/// A point or a scalar as RFC 8032 encodes it.
pub(crate) type Bytes = [u8; 32];

/// Asks for `[s]B - [k]A`. Both scalars are below L.
pub(crate) struct Equation<'a> {
    pub s: Bytes,
    pub k: Bytes,
    /// Both are of A.
    pub narrow: Table<'a>,
    pub wide: Option<Table<'a>>,
}

/// What a challenge is the hash of.
#[derive(Clone, Copy)]
pub(crate) struct Transcript<'a> {
    pub r: &'a Bytes,
    pub key: &'a Bytes,
    pub message: &'a [u8],
}

impl Transcript<'_> {
    pub fn digest(&self) -> [u8; 64] {
        let hasher = Sha512::new().chain_update(self.r).chain_update(self.key);
        hasher.chain_update(self.message).finalize().into()
    }
}
