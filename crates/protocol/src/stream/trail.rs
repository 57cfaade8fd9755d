//! What a bookmark holds of its reader's history, so that a shard can tell where their two histories part.

use super::Ladder;
use crate::reply::GapCause;
use crate::{Generation, GenerationId, Id, Millis};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// A reader whose own generation and this many before it are all lost starts over.
const MOST_ANCESTORS: usize = 8;

/// The start of a generation's id, which is enough to find it among a shard's.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tag([u8; 6]);

impl Tag {
    /// Stands for the generation of a bookmark of 0.7.0 or earlier, which has only its number.
    pub const UNSTATED: Self = Self([0; 6]);

    /// # Panics
    /// If `hash` has under six bytes.
    pub fn of(hash: &[u8]) -> Self {
        Self(*hash.first_chunk().expect("a hash is longer"))
    }
}

impl From<GenerationId> for Tag {
    fn from(id: GenerationId) -> Self {
        Self::of(&id.0)
    }
}

impl From<Tag> for u64 {
    fn from(Tag(bytes): Tag) -> Self {
        bytes.into_iter().fold(0, |number, byte| number << 8 | Self::from(byte))
    }
}

/// How far a history followed one generation.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// That generation's.
    pub tag: Tag,
    /// The last leader's.
    pub term: u64,
    /// The last outcome's.
    pub number: u64,
    /// That history holds whatever opened in this generation before this date.
    pub time_ms: Millis,
}

/// Where a reader began. It passed over everything before on purpose.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Start {
    /// The generation's then.
    pub tag: Tag,
    /// The newest outcome's then.
    pub number: u64,
}

/// The part of a bookmark that only a node reads.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trail {
    /// That of the bookmark's generation.
    pub tag: Tag,
    /// The reader is never sent behind it.
    pub start: Option<Start>,
    /// It replaces a start that the shard has lost. What opened before this generation is withheld.
    pub fence: Option<Tag>,
    /// Where earlier generations ended, the latest first.
    pub ancestors: Ancestors,
    /// It is stored after the rest, where a client of 0.8.0 passes over it.
    #[serde(skip)]
    pub strand: Strand,
    /// A hash of all that had opened, from level 8. It is stored last, where a client of 0.9.0 passes over it.
    #[serde(skip)]
    pub opens: Option<u32>,
}

/// What tells apart two histories of one generation. It is empty below level 7.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Strand {
    /// Of the shard's outcomes when it gave out the bookmark.
    pub ladder: Ladder,
    /// In the fence's own generation, what opened before this date is withheld too.
    pub fence_ms: Millis,
}

/// A short list that can be copied.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Position>", into = "Vec<Position>")]
pub struct Ancestors {
    all: [Position; MOST_ANCESTORS],
    count: u8,
}

impl std::ops::Deref for Ancestors {
    type Target = [Position];
    fn deref(&self) -> &[Position] {
        &self.all[..self.count.into()]
    }
}

/// It keeps the first that fit.
impl FromIterator<Position> for Ancestors {
    fn from_iter<All: IntoIterator<Item = Position>>(all: All) -> Self {
        let mut kept = Self::default();
        for (place, position) in kept.all.iter_mut().zip(all) {
            (*place, kept.count) = (position, kept.count + 1);
        }
        kept
    }
}

impl From<Vec<Position>> for Ancestors {
    fn from(all: Vec<Position>) -> Self {
        Self::from_iter(all)
    }
}

impl From<Ancestors> for Vec<Position> {
    fn from(all: Ancestors) -> Self {
        all.to_vec()
    }
}

/// Where a bookmark lies in a shard's history, for a reader that lists what has opened since.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Located {
    /// Why something may be missing that the reader has seen, or that opened since.
    pub gap: Option<GapCause>,
    /// Nothing that opened since has an earlier date, whatever the clocks did.
    pub from_ms: Millis,
    /// The last generation that the reader shares with the shard, and then each later one. If this is
    /// empty they share none, and everything is new.
    pub generations: Vec<Generation>,
    /// In the first of those, the reader has passed whatever opened before this date.
    pub shared_ms: Millis,
}

impl Located {
    /// Whether an item that opened no later than `opened_by_ms` may have opened since the bookmark.
    pub fn is_new(&self, id: &Id, opened_by_ms: Millis) -> bool {
        let Some((shared, later)) = self.generations.split_first() else {
            return opened_by_ms >= self.from_ms;
        };
        later.contains(&id.generation())
            || *shared == id.generation() && opened_by_ms >= self.shared_ms
    }
}
