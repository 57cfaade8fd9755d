//! A shard as release 0.9.0 stored it: what version 7 added, and then the layout of version 6.
//!
//! An entry has the layout of version 6. Its first byte says by which rules it is applied.

use super::{Image, v6};
use crate::state::proving::Earliest;
use quorate_protocol::Name;
use quorate_protocol::stored::{Unreadable, append};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The parts of the state that version 6 lacks. Each keeps its default until the log's first entry of
/// version 7, since no earlier checkpoint holds it.
#[derive(Default, Clone, Serialize, Deserialize)]
pub(in crate::state) struct Added {
    /// Since the last adoption, an election has found that most voters had lost their logs.
    pub has_lost_logs: bool,
    /// The ledger's length at the log's first entry of this version.
    pub ledger_length_before: u64,
    /// Empty but in a checkpoint.
    pub folded: Vec<super::folded::Siblings>,
    pub cut_short: crate::state::reports::CutShort,
    pub abandoned: crate::state::abandoned::Abandoned,
    /// While proving is open, how soon the last proved link of each committee can have run.
    pub last_proved: BTreeMap<Name, Earliest>,
    pub hashes: crate::state::lineage::Hashes,
    /// By the first checkpoint of each cohort that is kept, the last outcome that was archived before it.
    pub archived_before: BTreeMap<crate::state::LogIndex, crate::state::OutcomeNumber>,
    pub merged_dates: crate::state::dates::Merged,
    /// The shard began on disks that had been emptied, so it may have had a life before.
    pub follows_wipe: bool,
}

pub(super) fn encode_image(image: &Image, to: &mut Vec<u8>) {
    append(&image.saved.v7, to);
    v6::encode_image(image, to);
}

pub(super) fn decode_image(bytes: &[u8]) -> Result<Image, Unreadable> {
    let (added, rest) = postcard::take_from_bytes(bytes)?;
    let mut image = v6::decode_image(rest)?;
    (image.saved.has_v7_entry, image.saved.v7) = (true, added);
    super::folded::put_back(&mut image.saved);
    Ok(image)
}
