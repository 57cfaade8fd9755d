//! A shard as version 5 stores it: what version 5 added, its last events, and then the layout of version 4.
//!
//! An entry has the layout of version 4, with more commands, and its orders may name a restore.

use super::{Image, v4};
use crate::state::reconciling::Reconciling;
use quorate_protocol::reply::Gap;
use quorate_protocol::stored::{Unreadable, V2, append};
use serde::{Deserialize, Serialize};

/// The fields of `Saved` that version 4 lacks.
#[derive(Serialize, Deserialize)]
struct Added {
    has_v5_entry: bool,
    reconciling: Reconciling,
    #[serde(with = "V2")]
    holds: Vec<Gap>,
}

pub(super) fn encode_image(image: &Image, to: &mut Vec<u8>) {
    let (reconciling, holds) = (image.saved.reconciling.clone(), image.saved.holds.clone());
    append(&Added { has_v5_entry: image.saved.has_v5_entry, reconciling, holds }, to);
    append(&image.events, to);
    v4::encode_image(image, to);
}

pub(super) fn decode_image(bytes: &[u8]) -> Result<Image, Unreadable> {
    let (Added { has_v5_entry, reconciling, holds }, rest) = postcard::take_from_bytes(bytes)?;
    let (events, rest) = postcard::take_from_bytes(rest)?;
    let mut image = Image { events, ..v4::decode_image(rest)? };
    image.saved.has_v5_entry = has_v5_entry;
    (image.saved.reconciling, image.saved.holds) = (reconciling, holds);
    Ok(image)
}
