//! How entries, states and checkpoints are stored: one byte of version, then postcard.

use crate::Stop;
use serde::{Serialize, de::DeserializeOwned};

const VERSION: u8 = 1;

/// Replaces the contents of `to`.
pub(crate) fn encode(value: &impl Serialize, to: &mut Vec<u8>) {
    to.clear();
    to.push(VERSION);
    *to = postcard::to_extend(value, std::mem::take(to)).expect("stored values serialise");
}

/// Returns the value and the bytes that follow it.
pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), Stop> {
    match bytes.split_first() {
        Some((&VERSION, body)) => postcard::take_from_bytes(body).map_err(Stop::unreadable_log),
        Some((&version, _)) if version > VERSION => Err(Stop::NewerFormat(version)),
        _ => Err(Stop::unreadable_log("a record has no format version")),
    }
}
