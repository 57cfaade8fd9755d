//! A shard as this release stores it: what version 4 added, and then the layout of version 3.
//!
//! An entry has the layout of version 3, but its epochs may list revoked keys.

use super::Image;
use quorate_protocol::stored::{Unreadable, V3, append};
use serde::{Deserialize, Serialize};

/// The fields of `Saved` that version 3 lacks.
#[derive(Serialize, Deserialize)]
struct Added {
    has_v4_entry: bool,
}

pub(super) fn encode_image(image: &Image, to: &mut Vec<u8>) {
    append(&Added { has_v4_entry: image.saved.has_v4_entry }, to);
    V3::encode(image, to);
}

pub(super) fn decode_image(bytes: &[u8]) -> Result<Image, Unreadable> {
    let (Added { has_v4_entry }, rest) = postcard::take_from_bytes(bytes)?;
    let mut image: Image = V3::decode(rest)?;
    image.saved.has_v4_entry = has_v4_entry;
    Ok(image)
}
