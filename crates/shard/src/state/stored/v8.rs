//! A shard as this release stores it: what version 8 added, and then the layout of version 7.
//!
//! An entry has the layout of version 6. Its first byte says by which rules it is applied.

use super::{Image, v7};
use quorate_protocol::stored::{Unreadable, append};
use serde::{Deserialize, Serialize};

/// The parts of the state that version 7 lacks. Each keeps its default until the log's first entry of
/// version 8, since no earlier checkpoint holds it.
#[derive(Default, Clone, Serialize, Deserialize)]
pub(in crate::state) struct Added {
    pub holds: crate::state::reports::Holds,
    pub recording: crate::state::abandoned::Recording,
    pub event_hashes: crate::state::events::EventHashes,
    pub deferred: crate::state::decision::deferred::Deferred,
    pub unsearched: crate::state::reports::Unsearched,
    pub shelving: crate::state::Shelving,
    pub opens: crate::state::lineage::Opens,
    pub is_given_up: bool,
    pub seals: crate::state::seals::Seals,
}

pub(super) fn encode_image(image: &Image, to: &mut Vec<u8>) {
    append(&image.saved.v8, to);
    v7::encode_image(image, to);
}

pub(super) fn decode_image(bytes: &[u8]) -> Result<Image, Unreadable> {
    let (added, rest) = postcard::take_from_bytes(bytes)?;
    let mut image = v7::decode_image(rest)?;
    (image.saved.has_v8_entry, image.saved.v8) = (true, added);
    Ok(image)
}
