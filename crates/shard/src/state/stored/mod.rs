//! How a book's entries, checkpoints and archive records are stored. See [`quorate_protocol::stored`].
//!
//! A shard's format rises with its first entry in the new one. That entry follows an election by
//! every replica, and only nodes that read the format can take part in one, so none is left behind.
//! Entries before it are applied by the rules that they were written under.

mod v1;
mod v2;

use super::checkpoint::Item;
use super::{Batch, Saved};
use quorate_protocol::stored::{Unreadable, V1, V2};

/// The version that this release writes.
pub const FORMAT: u8 = 2;

impl Batch {
    /// Appends the entry to `to`: a byte of version, and the batch.
    pub fn encode(&self, to: &mut Vec<u8>) {
        to.push(FORMAT);
        V2::encode(self, to);
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Unreadable> {
        match bytes {
            [1, body @ ..] => V1::decode(body).map(|batch| Self { is_v1: true, ..batch }),
            [2, body @ ..] => V2::decode(body),
            [] | [0, ..] => Err(Unreadable::NoVersion),
            [newer, ..] => Err(Unreadable::Newer(*newer)),
        }
    }
}

impl Saved {
    pub(super) fn encode(&self, to: &mut Vec<u8>) {
        V2::encode(self, to);
    }

    pub(super) fn decode(format: u8, bytes: &[u8]) -> Result<Self, Unreadable> {
        match format {
            0 => Err(Unreadable::NoVersion),
            1 => V1::decode(bytes),
            2 => V2::decode(bytes),
            newer => Err(Unreadable::Newer(newer)),
        }
    }
}

/// A record starts with its kind. A new layout would be a new kind.
impl Item<'_> {
    pub(super) fn encode(&self, to: &mut Vec<u8>) {
        match self {
            Self::Decision(decision) => {
                to.push(0);
                V1::encode(&**decision, to)
            }
            Self::Proposal(rotation) => {
                to.push(1);
                V1::encode(&**rotation, to)
            }
        }
    }

    pub(super) fn decode(record: &[u8]) -> Result<Self, Unreadable> {
        use std::borrow::Cow::Owned;
        match record {
            [0, body @ ..] => Ok(Self::Decision(Owned(V1::decode(body)?))),
            [1, body @ ..] => Ok(Self::Proposal(Owned(V1::decode(body)?))),
            [] => Err(Unreadable::NoVersion),
            [newer, ..] => Err(Unreadable::Newer(*newer)),
        }
    }
}
