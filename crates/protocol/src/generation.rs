//! The wide id of a shard's generation.
//!
//! A [`Generation`](crate::Generation) has 16 bits, so a shard whose disks went back can draw the number
//! of a generation that it has lost. It never draws that generation's id. An id also hashes its
//! parent's, so the [`Birth`]s between two ids prove that one descends from the other.

use crate::canonical::Canonical;
use quorate_crypto::{Hash, fixed_bytes, hex_schema};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::iter::successors;

fixed_bytes! {
    /// Names one generation of one shard, among all that it has had or lost.
    #[derive(Default)]
    GenerationId, 16
}
hex_schema!(GenerationId, 16);

fixed_bytes! {
    /// Tells apart two generations that have the same parent and cause.
    #[derive(Default)]
    Salt, 16
}
hex_schema!(Salt, 16);

/// Why a generation began. Its number is hashed and its place is stored, so a new cause goes last.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum GenerationCause {
    /// It was running when the log first had ids: the log was empty, or an older release began it.
    /// Its parent is [`GenerationId::ZERO`], and its salt comes from the state.
    Origin = 1,
    /// The shard served for the first time, as far as any disk knew.
    Founding = 2,
    /// Most replicas restarted, and their disks may have gone back.
    Restart = 3,
    /// Most clocks were far behind the log's time.
    TimeSetBack = 4,
    /// The witnesses held what the log had lost, or most replicas knew that they had lost their logs.
    Salvage = 5,
    /// Other replicas took over from lost ones, by an order of the fleet committee.
    Rebuild = 6,
    /// It looked like a founding, but a replica had lost its whole disk.
    Wipe = 7,
    /// The log came from a backup.
    Restore = 8,
}

impl GenerationCause {
    /// Whether the shard is known to have lost data.
    pub fn is_loss(self) -> bool {
        matches!(self, Self::Salvage | Self::Rebuild | Self::Wipe | Self::Restore)
    }
}

/// What a generation's id is the hash of. This is its stored layout too.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Birth {
    /// The generation that it followed.
    pub parent: GenerationId,
    /// Why it began.
    pub cause: GenerationCause,
    /// What its first leader drew at random.
    pub salt: Salt,
}

impl Birth {
    /// The most that a chain carries. A shard has one for each restart of most of its replicas.
    pub const MAX_IN_CHAIN: usize = 1024;

    /// The id of the generation that it began.
    pub fn id(&self) -> GenerationId {
        let bytes = Canonical::new("quorate/1/generation").raw(&self.parent.0);
        GenerationId(first_half(bytes.number(self.cause as u8).raw(&self.salt.0).hash()))
    }
}

/// Births, by the ids that they give.
#[derive(Default)]
pub struct Ancestry(BTreeMap<GenerationId, Birth>);

impl Ancestry {
    /// They may come in any order, and repeat.
    pub fn of<'a>(births: impl IntoIterator<Item = &'a Birth>) -> Self {
        Self(births.into_iter().map(|birth| (birth.id(), *birth)).collect())
    }

    /// Those that lead to any of `ids`, each once and after its parent. If they are too many for a
    /// chain, those nearest to the first of `ids` stay.
    pub fn leading_to(mut self, ids: impl IntoIterator<Item = GenerationId>) -> Vec<Birth> {
        let mut found = Vec::new();
        for id in ids {
            let start = found.len();
            let line = successors(self.0.remove(&id), |it| self.0.remove(&it.parent));
            found.extend(line.take(Birth::MAX_IN_CHAIN - start));
            found[start..].reverse();
        }
        found
    }

    /// Those that lead from `ancestor` to `id`, if they show that it descends from that.
    pub fn between(&self, ancestor: GenerationId, id: GenerationId) -> Option<Vec<Birth>> {
        let back = Vec::from_iter(successors(self.0.get(&id), |it| self.0.get(&it.parent)));
        let first = back.iter().position(|it| it.parent == ancestor)?;
        Some(back[..=first].iter().rev().map(|it| **it).collect())
    }
}

impl Salt {
    /// A salt that whoever knows `bytes` can compute.
    pub fn of(bytes: &[u8]) -> Self {
        Self(first_half(Hash::of(bytes)))
    }
}

fn first_half(hash: Hash) -> [u8; 16] {
    *hash.0.first_chunk().expect("a hash has 32 bytes")
}
