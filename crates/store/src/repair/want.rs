//! What one store asks of another, and what it gets. Both travel between nodes.

use super::STEP_BYTES;
use crate::archive::{Gap, Search, Stamps, stamp};
use crate::backfill::{Lack, Loanable, Piece};
use crate::catalog::CheckpointFile;
use crate::files::{Dir, checksum};
use crate::{Error, GroupId, Key, Run, Snapshot, checkpoint};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64;

/// The most that a [`Want::AnyOf`] spans.
pub(super) const ENTRIES_PER_WANT: u64 = 256;
const PAGE_RECORDS: usize = 8192;
const PAGE_BYTES: usize = 4 * STEP_BYTES as usize;

/// Something that a group lacks.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Want {
    /// One entry, whose checksum is still known.
    Entry { index: u64, checksum: u32 },
    /// Entries of which nothing is known any more.
    Entries { from: u64, until: u64 },
    /// One chunk of the checkpoint at `index`.
    Checkpoint { index: u64, chunk: u64 },
    /// Records of the archive.
    Records(Lost),
    /// The next piece of the history before a base.
    History(Box<Lack>),
    /// Any of these entries, whose checksums are still known. One that the lender lacks is lent as empty.
    AnyOf { from: u64, until: u64 },
}

/// Describes archived records by more than enough to include them all.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lost {
    /// The records were archived by the checkpoints at `after + 1..=through`.
    pub after: u64,
    /// The last of those checkpoints.
    pub through: u64,
    /// The first entry of the log that wants them. A store trimmed further may lack some.
    pub(crate) first_index: u64,
    stamps: Stamps,
    low: Vec<u8>,
    high: Vec<u8>,
}

/// The answer to a [`Want`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Supply {
    /// At least one entry, from the first that was wanted on.
    Entries(Vec<Bytes>),
    /// One chunk of a checkpoint. `edition` tells apart the encodings that different releases give one state.
    Chunk { edition: u64, size: u64, bytes: Bytes },
    /// A whole checkpoint that the caller has computed again.
    State(Bytes),
    /// All records below the key `next`, or all, in an archive that reaches the index `as_of`.
    Records { records: Bytes, next: Option<Vec<u8>>, as_of: u64 },
    /// A piece of a group's older history.
    History(Box<Piece>),
    /// The store may have it soon, or once the asker's log is longer.
    Later,
    /// The store has no such thing.
    Absent,
    /// The lender's copy is damaged too.
    Damaged,
    /// The lender's log has, or may have, no place for that entry. See [`Loan::of_final_entries`].
    Superseded(Finality),
}

/// Why a lender takes its entries for final.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Finality {
    /// The lender knows that its disk is no old copy.
    Sure,
    /// The lender's disk, which may be an old copy, has recorded their commit in this term.
    RecordedIn(u64),
    /// The lender has recorded, in this term, the commit of an entry before the wanted one. So no entry of an earlier
    /// term can follow that.
    RecordedEarlierIn(u64),
}

impl Supply {
    /// Whether it says that the lender lacks what was wanted.
    pub fn is_denial(&self) -> bool {
        match self {
            Self::Absent | Self::Damaged => true,
            Self::Entries(entries) => entries.iter().all(Bytes::is_empty),
            Self::History(piece) => piece.is_hole(),
            Self::Chunk { .. }
            | Self::State(_)
            | Self::Records { .. }
            | Self::Later
            | Self::Superseded(_) => false,
        }
    }

    /// About the bytes that it carries.
    pub fn size(&self) -> usize {
        match self {
            Self::Entries(entries) => entries.iter().map(Bytes::len).sum(),
            Self::Chunk { bytes, .. }
            | Self::State(bytes)
            | Self::Records { records: bytes, .. } => bytes.len(),
            Self::History(piece) => piece.size(),
            Self::Later | Self::Absent | Self::Damaged | Self::Superseded(_) => 0,
        }
    }
}

impl Want {
    /// Only an entry with a checksum proves itself. Anything else may be taken only from a store
    /// whose log is known to equal this one's up to the index returned.
    pub fn needs_same_log_through(&self) -> Option<u64> {
        match *self {
            Self::Entry { .. } | Self::AnyOf { .. } => None,
            Self::History(ref lack) => Some(lack.base),
            Self::Entries { until, .. } => Some(until.saturating_sub(1)),
            Self::Checkpoint { index, .. } | Self::Records(Lost { through: index, .. }) => {
                Some(index)
            }
        }
    }

    /// Whether it is for one entry of that group, and these are its bytes.
    pub fn is_met_by(&self, group: GroupId, bytes: &[u8]) -> bool {
        matches!(*self, Self::Entry { index, checksum: it } if checksum(bytes, (group, index)) as u32 == it)
    }

    /// The entries that cannot be read without it.
    pub fn entries(&self) -> Range<u64> {
        match *self {
            Self::Entry { index, .. } => index..index.saturating_add(1),
            Self::Entries { from, until } | Self::AnyOf { from, until } => from..until,
            Self::Checkpoint { .. } | Self::Records(_) | Self::History(_) => 0..0,
        }
    }

    /// As much of it as a store may lend whose log is known to be the same through `index`.
    pub fn within(&self, index: u64) -> Option<Self> {
        match *self {
            Self::Entries { from, until } if from <= index => {
                Some(Self::Entries { from, until: until.min(index.saturating_add(1)) })
            }
            Self::History(ref lack) if lack.base <= index => {
                Some(Self::History(Lack { same_through: index, ..*lack.clone() }.into()))
            }
            _ => (self.needs_same_log_through() <= Some(index)).then(|| self.clone()),
        }
    }
}

impl Lost {
    pub(crate) fn new((after, through): (u64, u64), first_index: u64, gap: &Gap) -> Self {
        let (low, high) = (gap.low.to_vec(), gap.high.to_vec());
        Self { after, through, first_index, stamps: gap.stamps.clone(), low, high }
    }

    /// Whether a record that the checkpoint at `index` archived under this key may be among them.
    pub fn includes(&self, index: u64, key: &Key) -> bool {
        (self.after + 1..=self.through).contains(&index)
            && (&self.low[..]..=&self.high[..]).contains(&&key[..])
            && self.stamps.overlap(stamp(key), stamp(key))
    }

    /// Records that the caller has computed again. Unless they are the last, the want stays as it is.
    pub fn supply(&self, records: Run, are_last: bool) -> Supply {
        let next = (!are_last).then(|| self.low.clone());
        Supply::Records { records: records.into_bytes(), next, as_of: self.through }
    }
}

/// The reading that answers a [`Want`], packed so that another thread can do it.
#[must_use]
pub struct Loan(pub(crate) Snapshot, pub(crate) Source);

pub(crate) enum Source {
    AtHand(Supply),
    History(Loanable),
    Entries { wanted: Range<u64>, checksum: Option<u32>, finality: Option<Finality> },
    AnyOf(Range<u64>),
    Checkpoint { file: CheckpointFile, chunk: u64 },
    Archive { lost: Lost, as_of: u64, may_be_trimmed: bool },
}

impl Loan {
    /// Lets the loan answer that an entry is superseded. The caller must know that the wanted entries will never be
    /// replaced here.
    pub fn of_final_entries(mut self, why: Finality) -> Self {
        if let Source::Entries { finality, .. } = &mut self.1 {
            *finality = Some(why);
        }
        self
    }

    /// Reads the answer, blocking on the disk. Damage is reported to the lender's store too.
    pub fn run(self) -> Supply {
        let Self(snapshot, source) = self;
        let supply = match source {
            Source::AtHand(supply) => Ok(supply),
            Source::History(piece) => piece.read(&snapshot),
            Source::Entries { wanted, checksum, finality } => {
                lend_entries(&snapshot, wanted, checksum, finality)
            }
            Source::AnyOf(wanted) => Ok(lend_any(&snapshot, wanted)),
            Source::Checkpoint { file, chunk } => lend_chunk(&snapshot.dir, file, chunk),
            Source::Archive { lost, as_of, may_be_trimmed } => {
                lend_records(&snapshot, lost, as_of, may_be_trimmed)
            }
        };
        supply.unwrap_or(Supply::Damaged)
    }
}

fn lend_entries(
    snapshot: &Snapshot,
    wanted: Range<u64>,
    sum: Option<u32>,
    finality: Option<Finality>,
) -> Result<Supply, Error> {
    if wanted.is_empty() || !snapshot.entries.indexes.contains(&wanted.start) {
        let past_the_end = finality.filter(|it| matches!(it, Finality::RecordedEarlierIn(_)));
        return Ok(past_the_end.map_or(Supply::Absent, Supply::Superseded));
    }
    let place = (snapshot.group(), wanted.start);
    let entries = snapshot.read_among(wanted, STEP_BYTES as usize)?;
    let is_it = sum.is_none_or(|sum| checksum(&entries[0], place) as u32 == sum);
    Ok(match is_it {
        true => Supply::Entries(entries),
        false => finality.map_or(Supply::Absent, Supply::Superseded),
    })
}

fn lend_any(snapshot: &Snapshot, wanted: Range<u64>) -> Supply {
    let (mut entries, mut room) = (Vec::new(), STEP_BYTES as usize);
    let (mut next, end) =
        (wanted.start, wanted.end.min(wanted.start.saturating_add(ENTRIES_PER_WANT)));
    while next < end && room > 0 {
        // Neighbours cost one read together.
        let run = snapshot.read_among(next..end, room).ok().filter(|it| !it.is_empty());
        for entry in run.unwrap_or_else(|| vec![snapshot.entry(next).unwrap_or_default()]) {
            (next, room) = (next + 1, room.saturating_sub(entry.len()));
            entries.push(entry);
        }
    }
    Supply::Entries(entries)
}

fn lend_chunk(dir: &Dir, file: CheckpointFile, chunk: u64) -> Result<Supply, Error> {
    let read = |chunk| checkpoint::read(dir, file.number, checkpoint::part(file.size, chunk));
    // A store whose first chunk is damaged can still lend the others to be checked one by one.
    let edition = read(0).map_or(0, |first| xxh3_64(&first));
    Ok(Supply::Chunk { edition, size: file.size, bytes: read(chunk)?.into() })
}

/// Whether the archive's oldest part shows that no trim has taken the lost one. Of the asker's very first part, the
/// oldest records may have expired here. Its archive then begins where this one does.
fn begins_in_time(snapshot: &Snapshot, lost: &Lost) -> Result<bool, Error> {
    let latest = if lost.after == 0 { lost.through } else { lost.after };
    Ok(snapshot.copied_parts_after(0).next().transpose()?.is_some_and(|it| it.index <= latest))
}

fn lend_records(
    snapshot: &Snapshot,
    lost: Lost,
    as_of: u64,
    may_be_trimmed: bool,
) -> Result<Supply, Error> {
    if may_be_trimmed && !begins_in_time(snapshot, &lost)? {
        return Ok(Supply::Absent);
    }
    let (Ok(low), Ok(high)) = (lost.low.try_into(), lost.high.try_into()) else {
        return Ok(Supply::Absent);
    };
    let mut search = Search::new(low, high, PAGE_RECORDS + 1).among(lost.stamps);
    for part in snapshot.copied_parts_after(lost.after) {
        let part = part?;
        part.search(&mut search)?;
        if part.index >= lost.through {
            break;
        }
    }
    let (mut page, mut next) = (Run::new(), None);
    for (count, (key, value)) in search.into_records().into_iter().enumerate() {
        if count == PAGE_RECORDS || page.size() >= PAGE_BYTES {
            next = Some(key.to_vec());
            break;
        }
        page.push(&key, &value);
    }
    Ok(Supply::Records { records: page.into_bytes(), next, as_of })
}
