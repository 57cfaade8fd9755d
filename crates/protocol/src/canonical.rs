//! The encoding of all that members and nodes sign. `docs/signed-bytes.md` specifies it.
//!
//! Only the ledger hashes another: its records as they are [stored](crate::stored).

use crate::reply::GapCause;
use quorate_crypto::{Hash, PublicKey};

/// Builds canonical bytes: a tag that names the kind and its version, then fields in order.
pub(crate) struct Canonical(Vec<u8>);

impl Canonical {
    pub fn new(tag: &str) -> Self {
        Self(Vec::with_capacity(256)).raw(tag.as_bytes()).raw(&[0])
    }

    pub fn reserve(mut self, bytes: usize) -> Self {
        self.0.reserve(bytes);
        self
    }

    pub fn raw(mut self, bytes: &[u8]) -> Self {
        self.0.extend_from_slice(bytes);
        self
    }

    pub fn number(self, number: impl Into<u64>) -> Self {
        self.raw(&number.into().to_be_bytes())
    }

    pub fn bytes(self, bytes: &[u8]) -> Self {
        self.number(bytes.len() as u64).raw(bytes)
    }

    pub fn text(self, text: &str) -> Self {
        self.bytes(text.as_bytes())
    }

    pub fn key(self, key: &PublicKey) -> Self {
        self.raw(&[key.algorithm() as u8]).raw(key.as_bytes())
    }

    pub fn list<T>(self, items: &[T], each: impl Fn(Self, &T) -> Self) -> Self {
        items.iter().fold(self.number(items.len() as u64), each)
    }

    pub fn finish(self) -> Vec<u8> {
        self.0
    }

    pub fn hash(self) -> Hash {
        Hash::of(&self.0)
    }
}

impl GapCause {
    /// Its number in signed bytes.
    pub(crate) fn signed_as(self) -> u8 {
        match self {
            Self::Retention => 1,
            Self::Loss => 2,
            Self::Restart => 3,
        }
    }
}
