//! Where a watch stands in a shard's events.
//!
//! A generation and a count name that place, unless every machine has resumed from a snapshot with its memory.
//! The shard then gives the same counts to other events. So a cursor also has a hash of the events up to it.

use super::Request;
use crate::Generation;
use crate::stream::Tag;
use quorate_planted::planted;
use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A place in a shard's sequence of events. It means the same on every replica.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema,
)]
#[serde(remote = "Self")]
#[schemars(rename = "Cursor")]
pub struct Cursor {
    /// A cursor of another generation has expired.
    pub generation: Generation,
    /// Counts the shard's events, from its generation's [origin](Self::origin).
    pub sequence: u64,
    /// Of the events up to here. The cursor has expired if the shard's own differ. If it is absent or 0,
    /// nothing is compared.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub hash: u32,
}

fn is_zero(hash: &u32) -> bool {
    *hash == 0
}

impl Cursor {
    /// Asks for every event of generation 0. Networks that were founded before 0.9.0 also count from here.
    pub const FOUNDING: Self = Self::unhashed(0, 0);

    /// A place that is known only by its count.
    pub const fn unhashed(generation: Generation, sequence: u64) -> Self {
        Self { generation, sequence, hash: 0 }
    }

    /// What the cursors of a generation count from. A lost generation may have had its number, and as many
    /// events. So each counts from a place of its own, which is low enough for every reader of JSON.
    pub fn origin(generation: Generation, tag: Tag) -> Self {
        let sequence = if planted!("cursors-count-from-zero") { 0 } else { u64::from(tag) << 4 };
        Self::unhashed(generation, sequence)
    }
}

/// Between nodes the hash lies above the generation, in one number of variable length. So a cursor
/// that has none has the bytes of level 7.
impl Serialize for Cursor {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            return Self::serialize(self, to);
        }
        let both = u64::from(self.hash) << Generation::BITS | u64::from(self.generation);
        (both, self.sequence).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Cursor {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            return Self::deserialize(from);
        }
        let (both, sequence) = <(u64, u64)>::deserialize(from)?;
        Ok(Self {
            generation: both as Generation,
            sequence,
            hash: (both >> Generation::BITS) as u32,
        })
    }
}

impl Request {
    /// Whether it goes on from a cursor with a hash, which a node of release 0.9.0 could not read.
    pub fn has_hashed_cursor(&self) -> bool {
        let after = match self {
            Self::Events { after, .. } => *after,
            Self::Notices(asked) => asked.after,
            _ => None,
        };
        after.is_some_and(|it| it.hash != 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_keeps_its_hash_and_one_that_has_none_has_the_forms_of_level_7() {
        let old = Cursor::unhashed(Generation::MAX, 1 << 52);
        let as_of_old = postcard::to_stdvec(&(old.generation, old.sequence)).unwrap();
        assert_eq!(postcard::to_stdvec(&old).unwrap(), as_of_old);
        let json = r#"{"generation":65535,"sequence":4503599627370496}"#;
        assert_eq!(serde_json::to_string(&old).unwrap(), json);
        for cursor in [old, Cursor { hash: u32::MAX, ..old }] {
            let bytes = postcard::to_stdvec(&cursor).unwrap();
            assert_eq!(postcard::from_bytes::<Cursor>(&bytes).unwrap(), cursor);
            let text = serde_json::to_string(&cursor).unwrap();
            assert_eq!(serde_json::from_str::<Cursor>(&text).unwrap(), cursor);
        }
    }
}
