//! The wide id of a shard's generation.
//!
//! A [`Generation`](crate::Generation) has 16 bits, so a shard whose disks went back can draw the number
//! of a generation that it has lost. It never draws that generation's id. An id also hashes its
//! parent's, so the [`Birth`]s between two ids prove that one descends from the other.

use crate::canonical::Canonical;
use quorate_crypto::{Hash, fixed_bytes, hex_schema};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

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
    /// The witnesses held what the log had lost.
    Salvage = 5,
    /// Other replicas took over from lost ones, by an order of the fleet committee.
    Rebuild = 6,
    /// It looked like a founding, but a replica had lost its whole disk.
    Wipe = 7,
    /// The log came from a backup.
    Restore = 8,
}

/// What leads from a generation's id to its child's.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Birth {
    /// Why the child began.
    pub cause: GenerationCause,
    /// What its first leader drew at random.
    pub salt: Salt,
}

impl GenerationId {
    /// The id of the generation that follows this one by `birth`.
    pub fn child(&self, Birth { cause, salt }: Birth) -> Self {
        let bytes = Canonical::new("quorate/1/generation").raw(&self.0).number(cause as u8);
        Self(first_half(bytes.raw(&salt.0).hash()))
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
