//! Choosing and reading the next piece of history that another store lacks.

use super::{Content, Cursor, Lack, Original, Piece, Source, Step};
use crate::catalog::Group;
use crate::files::{FileName, PREAMBLE_BYTES};
use crate::{Error, Snapshot, Supply, checkpoint, unless_damaged};
use quorate_planted::planted;
use std::ops::Range;

/// Entries lie scattered, so even this much keeps a reader for some milliseconds.
const PIECE_BYTES: u64 = 256 << 10;

/// A piece that has been chosen, and not yet read.
pub enum Loanable {
    Frames(Source, u64),
    Entries(Range<u64>),
    Step(Step),
}

impl Original {
    pub(super) fn name(&self) -> FileName {
        match self {
            Self::Volume { volume, .. } => FileName::Volume(volume.number),
            Self::Checkpoint(file) => FileName::Checkpoint(file.number),
        }
    }

    /// Where its last frame ends.
    pub(super) fn end(&self) -> u64 {
        match self {
            Self::Volume { volume, .. } => volume.size,
            Self::Checkpoint(file) => checkpoint::file_size(file.size),
        }
    }
}

impl Loanable {
    /// Chooses the next piece for `lack`, or fails with what to answer instead. The lender may itself lack some
    /// history.
    pub fn choose(group: &Group, opening: u64, lack: &Lack) -> Result<Self, Supply> {
        let mut kept = group.base.iter().chain(&group.checkpoints);
        match &lack.cursor {
            Some(Cursor::File { source, offset }) if source.opening == opening => {
                let number = source.file.name().number();
                if group.volumes.iter().any(|volume| volume.number == number)
                    || kept.clone().any(|file| file.number == number)
                {
                    return Ok(Self::Frames(source.clone(), *offset));
                }
            }
            Some(Cursor::Entries { next }) if group.indexes().contains(next) => {
                return Ok(Self::Entries(*next..lack.entries_before));
            }
            _ => {}
        }
        let start = |file| Self::Frames(Source { opening, file }, 0);
        let is_whole = group.missing_runs_through.is_none();
        if is_whole && group.base.is_some_and(|base| base.index >= lack.base) {
            match group.shelved.filter(|_| !planted!("refill-skips-a-shelved-archive")) {
                None => return Ok(Self::Step(Step::WholeFromBase)),
                Some(it) if lack.runs_through == 0 => {
                    return Ok(Self::Step(Step::WholeFromShelf(it)));
                }
                // The asker gets the runs from before the base first.
                Some(_) => {}
            }
        }
        let own_missing = group.missing_runs_through.unwrap_or(0);
        if own_missing < lack.runs_through {
            return Ok(match newest_volume(group, own_missing, lack)? {
                Some(volume) => start(volume),
                None if own_missing == 0 => Self::Step(Step::NoOlderRuns),
                None => Self::Step(Step::NoRunsAfter(own_missing)),
            });
        }
        let older = kept.rfind(|file| file.index < lack.base);
        let first = older.map_or(group.indexes().start, |file| file.index + 1);
        let count = lack.entries_before.saturating_sub(first).min(lack.segment_entries);
        match older {
            _ if count > 0 => Ok(Self::Entries(lack.entries_before - count..lack.entries_before)),
            Some(file) => Ok(start(Original::Checkpoint(*file))),
            None if first == 1 => Ok(Self::Step(Step::WholeFromStart)),
            None => Err(Supply::Absent),
        }
    }

    pub fn read(self, snapshot: &Snapshot) -> Result<Supply, Error> {
        let content = match self {
            Self::Step(step) => Content::Step(step),
            Self::Entries(wanted) => {
                let from = wanted.start;
                let read = unless_damaged(snapshot.read_among(wanted, PIECE_BYTES as usize))?;
                read.map_or(Content::Hole(from), |entries| Content::Entries { from, entries })
            }
            Self::Frames(source, offset) => {
                let file = snapshot.dir.open(source.file.name())?;
                let until = source.file.end().min(offset.saturating_add(PIECE_BYTES));
                file.file.prefetch(offset, until.saturating_sub(offset));
                let mut bytes = file.read(0, PREAMBLE_BYTES.saturating_sub(offset))?;
                while offset + (bytes.len() as u64) < until {
                    let (payload, _) = file.frame(offset + bytes.len() as u64)?;
                    file.name.put_frame(&mut bytes, offset, &payload);
                }
                Content::Frames { source, offset, bytes: bytes.into() }
            }
        };
        Ok(Supply::History(Piece { content, first_index: snapshot.first_index() }.into()))
    }
}

/// The volume with the newest of the lacking runs, unless none is left to copy.
fn newest_volume(group: &Group, own_missing: u64, lack: &Lack) -> Result<Option<Original>, Supply> {
    if group.newest_checkpoint().is_none_or(|newest| newest.index < lack.runs_through) {
        return Err(Supply::Later);
    }
    let older = group.volumes.partition_point(|volume| volume.last_index < lack.runs_through);
    let at = older.min(group.volumes.len().saturating_sub(1));
    let after = group.volumes[..at].last().map_or(own_missing, |volume| volume.last_index);
    match group.volumes.get(at) {
        // The volume's later runs come along, so they must be of the asker's own log.
        Some(volume) if volume.last_index > lack.same_through => Err(Supply::Later),
        Some(volume) => Ok(Some(Original::Volume { volume: volume.clone(), after })),
        None => Ok(None),
    }
}
