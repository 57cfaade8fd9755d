//! The shards of the committees that a thread has lately routed, which spares most votes a SHA-256.

use crate::{Name, ShardId};
use std::cell::RefCell;

/// They take 36 KiB. A larger table would have left the cache between two batches.
const PLACES: usize = 512;

thread_local! {
    /// Each name with the count of shards, and its own.
    static KNOWN: RefCell<Vec<Option<(Name, u32, ShardId)>>> = RefCell::new(vec![None; PLACES]);
}

/// As [`Name::shard`]. Names that crowd one place only lose the saving.
pub(crate) fn shard_of(name: &Name, shards: u32) -> ShardId {
    let mix = |sum: u32, byte: &u8| (sum ^ u32::from(*byte)).wrapping_mul(0x9e37_79b9);
    let place = (name.as_bytes().iter().fold(0, mix) >> 16) as usize % PLACES;
    KNOWN.with_borrow_mut(|known| match &mut known[place] {
        Some((known, count, shard)) if known == name && *count == shards => *shard,
        other => other.insert((*name, shards, name.shard(shards))).2,
    })
}
