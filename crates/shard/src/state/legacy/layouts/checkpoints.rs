//! A checkpoint: its format, consensus's summary of the log, and then the state.
//!
//! The state begins with the fields that its own format added, and goes on with those of each earlier one.
//! The decisions come last. Only format 1 is laid out [otherwise](super::v1).

use super::{v1, v2};
use crate::state::legacy::{FORMAT, Format};
use crate::state::stored::{Image, folded};
use crate::state::{self, Saved, Serial, ids::Spent};
use quorate_consensus::Summary;
use quorate_protocol::fleet::{Level, Roster, TRIAL_LEVEL};
use quorate_protocol::reply::Gap;
use quorate_protocol::stored::{Unreadable, V2, append};
use quorate_protocol::{Limits, Name};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::sync::Arc;

/// Declares each group of fields as a struct, which moves them out of a [`Saved`] and back into one.
macro_rules! fields {
    ($($group:ident { $($(#[$layout:meta])? $field:ident: $type:ty,)* })*) => {
        $(
            #[derive(Serialize, Deserialize)]
            struct $group {
                $($(#[$layout])? $field: $type,)*
            }

            impl $group {
                fn take(saved: &mut Saved) -> Self {
                    Self { $($field: take(&mut saved.$field),)* }
                }

                fn put(self, saved: &mut Saved) {
                    $(saved.$field = self.$field;)*
                }
            }
        )*

        // This does not compile while `Saved` has a field that no format stores, or that two do.
        const _: fn(Saved) = |Saved { format: _, $($($field: _,)*)* }| {};
    };
}

// Never edit the list of a format that has been released.
fields! {
    AddedIn9 {
        lease_passed_until_ms: u64,
    }
    AddedIn8 {
        holds: state::reports::Holds,
        recording: state::abandoned::Recording,
        event_hashes: state::events::EventHashes,
        deferred: state::decision::deferred::Deferred,
        unsearched: state::legacy::Unsearched,
        shelving: state::Shelving,
        opens: state::lineage::Opens,
        is_given_up: bool,
        seals: state::seals::Seals,
    }
    AddedIn7 {
        has_lost_logs: bool,
        legacy_ledger_length: u64,
        folded: Vec<folded::Siblings>,
        cut_short: state::legacy::CutShort,
        abandoned: state::abandoned::Abandoned,
        last_proved: BTreeMap<Name, state::proving::Earliest>,
        outcome_hashes: state::lineage::Hashes,
        archived_before: BTreeMap<u64, u64>,
        merged_dates: state::dates::Merged,
        follows_wipe: bool,
    }
    AddedIn6 {
        generations: state::generations::Generations,
        beginnings: state::lineage::Beginnings,
        reporting: state::reports::Reporting,
        dates: state::dates::Dates,
        trims: state::trims::Trims,
        loss_uptime_ms: u64,
        backups: state::descent::Backups,
        has_closed_proving: bool,
    }
    AddedIn5 {
        reconciling: state::reconciling::Reconciling,
        #[serde(with = "V2")]
        times_on_hold: Vec<Gap>,
    }
    AddedIn4 {
        spent_generations: BTreeSet<u16>,
        salvaged_at: Option<u64>,
    }
    AddedIn3 {
        first_reference_at: Option<u64>,
        references_archived_at: u64,
        duplicates: state::duplicates::Duplicates,
        restored_ms: Option<u64>,
        lost_periods: Vec<state::proving::LostPeriod>,
        founders: state::founders::Founders,
    }
    StoredIn2 {
        time_ms: u64,
        generation: u16,
        #[serde(with = "V2")]
        ledger: state::Ledger,
        #[serde(with = "V2")]
        roster: Option<Roster>,
        #[serde(with = "V2")]
        foundings: state::Rate,
        #[serde(with = "V2")]
        committees: Vec<state::Committee>,
        #[serde(with = "V2")]
        proposals: BTreeMap<Serial, Arc<state::ProposalState>>,
        next_proposal: Serial,
        events: u64,
        #[serde(with = "V2")]
        endings: state::Endings,
        #[serde(with = "V2")]
        recovery: state::Recovery,
        #[serde(with = "V2")]
        retention: state::Retention,
        #[serde(with = "V2")]
        limits: Option<Limits>,
        long_ids: state::LongIds,
    }
}

/// The end of a checkpoint.
#[derive(Serialize, Deserialize)]
struct Decisions {
    next_decision: Serial,
    #[serde(with = "serde_bytes")]
    open: Vec<u8>,
    archived: u64,
    #[serde(with = "serde_bytes")]
    ended: Vec<u8>,
    #[serde(serialize_with = "v2::write_spent", deserialize_with = "v2::read_spent")]
    spent: Spent,
}

/// The oldest layout in which a checkpoint can be written.
const OLDEST_FORMAT: Level = 5;

impl Format {
    /// A checkpoint is no newer than its log, so a replay gives the bytes that other replicas hold.
    pub fn of_checkpoints(&self) -> Level {
        if self.trial_opens.is_some() { TRIAL_LEVEL } else { self.newest.max(OLDEST_FORMAT) }
    }
}

impl Image {
    /// Appends the state in the [format of its log](Format::of_checkpoints).
    pub fn encode(self, to: &mut Vec<u8>) {
        let Self { mut saved, next_decision, open, archived, ended, spent, events } = self;
        let saved = &mut saved;
        let (format, newest) = (saved.format.of_checkpoints(), saved.format.newest);
        folded::set_apart(saved);
        if format == TRIAL_LEVEL {
            append(&saved.format.trial_opens, to);
        }
        if format >= 9 {
            append(&AddedIn9::take(saved), to);
        }
        if format >= 8 {
            append(&AddedIn8::take(saved), to);
        }
        if format >= 7 {
            append(&AddedIn7::take(saved), to);
        }
        if format >= 6 {
            append(&AddedIn6::take(saved), to);
        }
        // Formats 3 to 5 can be ahead of their log, so each begins by saying whether the log has reached it.
        append(&(newest >= 5, AddedIn5::take(saved), events), to);
        append(&(newest >= 4, AddedIn4::take(saved)), to);
        append(&(newest >= 3, StoredIn2::take(saved), AddedIn3::take(saved)), to);
        append(&Decisions { next_decision, open, archived, ended, spent }, to);
    }

    pub fn decode(format: u8, mut bytes: &[u8]) -> Result<Self, Unreadable> {
        match format {
            0 => return Err(Unreadable::NoVersion),
            1 => return v1::decode_image(bytes),
            2..=FORMAT | TRIAL_LEVEL => {}
            newer => return Err(Unreadable::Newer(newer)),
        }
        let (from, mut saved, mut events) = (&mut bytes, Saved::default(), Default::default());
        let mut newest = if format > OLDEST_FORMAT { format.min(FORMAT) } else { 2 };
        let mut note = |reached: Level, has_reached: bool| {
            newest = if has_reached { newest.max(reached) } else { newest };
        };
        if format == TRIAL_LEVEL {
            saved.format.trial_opens = read(from)?;
        }
        if format >= 9 {
            read::<AddedIn9>(from)?.put(&mut saved);
        }
        if format >= 8 {
            read::<AddedIn8>(from)?.put(&mut saved);
        }
        if format >= 7 {
            read::<AddedIn7>(from)?.put(&mut saved);
        }
        if format >= 6 {
            read::<AddedIn6>(from)?.put(&mut saved);
        }
        if format >= 5 {
            note(5, read(from)?);
            read::<AddedIn5>(from)?.put(&mut saved);
            events = read(from)?;
        }
        if format >= 4 {
            note(4, read(from)?);
            read::<AddedIn4>(from)?.put(&mut saved);
        }
        if format >= 3 {
            note(3, read(from)?);
        }
        read::<StoredIn2>(from)?.put(&mut saved);
        if format >= 3 {
            read::<AddedIn3>(from)?.put(&mut saved);
        }
        let Decisions { next_decision, open, archived, ended, spent } = read(from)?;
        saved.format.newest = newest;
        folded::put_back(&mut saved);
        Ok(Self { saved, next_decision, open, archived, ended, spent, events })
    }
}

/// Takes one value from the front.
fn read<T: DeserializeOwned>(from: &mut &[u8]) -> Result<T, Unreadable> {
    let (value, rest) = postcard::take_from_bytes(from)?;
    *from = rest;
    Ok(value)
}

/// All of a checkpoint that comes before its state.
pub(crate) fn checkpoint_head(format: u8, summary: &Summary) -> Vec<u8> {
    let (Summary { index, terms, membership, .. }, mut bytes) = (summary, vec![format]);
    match format {
        ..=5 => append(&(index, terms, membership), &mut bytes),
        _ => append(summary, &mut bytes),
    }
    bytes
}

/// Returns a checkpoint's format, its summary and the bytes of its state.
pub(crate) fn split_checkpoint(checkpoint: &[u8]) -> Result<(u8, Summary, &[u8]), Unreadable> {
    let (&format, mut rest) = checkpoint.split_first().ok_or(Unreadable::NoVersion)?;
    let summary = match format {
        0 => return Err(Unreadable::NoVersion),
        1..=5 => {
            let (index, terms, membership) = read(&mut rest)?;
            Summary { index, terms, membership, ..Summary::default() }
        }
        6..=FORMAT | TRIAL_LEVEL => read(&mut rest)?,
        newer => return Err(Unreadable::Newer(newer)),
    };
    Ok((format, summary, rest))
}
