//! A shard at the [trial level](quorate_protocol::fleet::TRIAL_LEVEL), which wraps this release's layouts.
//!
//! An entry says how many opens it has, and the state adds those up. So replicas that switched at
//! different entries would write different checkpoints, as they would after a real change of the rules.

use super::{Image, v6, v8};
use crate::state::Batch;
use quorate_protocol::stored::{Unreadable, append};

pub(super) fn encode_batch(batch: &Batch, to: &mut Vec<u8>) {
    append(&batch.opens.len(), to);
    v6::encode_batch(batch, super::FORMAT, to);
}

pub(super) fn decode_batch(bytes: &[u8]) -> Result<(Batch, &[u8]), Unreadable> {
    let (opens, rest) = postcard::take_from_bytes::<usize>(bytes)?;
    let decoded = v6::decode_batch(rest)?;
    let fits = decoded.0.opens.len() == opens;
    fits.then_some(decoded).ok_or(Unreadable::Inconsistent("an entry miscounts its opens"))
}

pub(super) fn encode_image(image: &Image, to: &mut Vec<u8>) {
    append(&image.saved.v6.trial_opens, to);
    v8::encode_image(image, to);
}

pub(super) fn decode_image(bytes: &[u8]) -> Result<Image, Unreadable> {
    let (trial_opens, rest) = postcard::take_from_bytes(bytes)?;
    let mut image = v8::decode_image(rest)?;
    image.saved.v6.trial_opens = trial_opens;
    Ok(image)
}
