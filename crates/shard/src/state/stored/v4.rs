//! A shard as version 4 stores it: what version 4 added, and then the layout of version 3.
//!
//! An entry has the layout of version 3, but its epochs may list revoked keys.

use super::Image;
use quorate_protocol::stored::{Unreadable, V3, append};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The fields of `Saved` that version 3 lacks.
#[derive(Serialize, Deserialize)]
struct Added {
    has_v4_entry: bool,
    spent_generations: BTreeSet<u16>,
    salvaged_at: Option<u64>,
}

pub(super) fn encode_image(image: &Image, to: &mut Vec<u8>) {
    let (has_v4_entry, spent_generations) =
        (image.saved.has_v4_entry, image.saved.spent_generations.clone());
    let salvaged_at = image.saved.salvaged_at;
    append(&Added { has_v4_entry, spent_generations, salvaged_at }, to);
    V3::encode(image, to);
}

pub(super) fn decode_image(bytes: &[u8]) -> Result<Image, Unreadable> {
    let (Added { has_v4_entry, spent_generations, salvaged_at }, rest) =
        postcard::take_from_bytes(bytes)?;
    let mut image: Image = V3::decode(rest)?;
    (image.saved.has_v4_entry, image.saved.spent_generations) = (has_v4_entry, spent_generations);
    image.saved.salvaged_at = salvaged_at;
    Ok(image)
}
