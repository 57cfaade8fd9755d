//! Copying the history of a group that started from a peer's checkpoint.
//!
//! That checkpoint is the group's base. What came before is copied a file at a time, newest first:
//! the archive, then the entries back to each checkpoint that the peer keeps, which becomes the base in
//! turn. One log record names each file once it is whole, so a crash loses only the file under way.
//! In the end the group is like any other. A peer that lacks the older archive itself goes on to its
//! entries, since it may be the last to have what came after a loss.
//!
//! The store says what it [`Lack`]s, the peer chooses the next [`Piece`] (`lend`), and a `Draft` writes it.

mod draft;
mod lend;

pub use draft::Draft;
pub use lend::Loanable;

use crate::archive::Volume;
use crate::catalog::CheckpointFile;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// Segments that were copied from a peer have numbers from here, apart from those of the log itself.
pub const FIRST_COPIED_SEGMENT: u64 = 1 << 40;

/// What a group has of its history so far.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lack {
    pub(crate) base: u64,
    /// The runs of the checkpoints up to here are missing.
    pub(crate) runs_through: u64,
    pub(crate) entries_before: u64,
    /// The entries that one segment should hold.
    pub(crate) segment_entries: u64,
    pub(crate) cursor: Option<Cursor>,
    /// How far the lender's log is known to be the same. The lender fills this in.
    pub(crate) same_through: u64,
}

/// How far the file under way has come.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Cursor {
    File { source: Source, offset: u64 },
    Entries { next: u64 },
}

/// A lender's file. Only that opening of that store can go on with it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Source {
    pub opening: u64,
    pub file: Original,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Original {
    /// An archive volume, which has the runs of the checkpoints past `after`.
    Volume {
        volume: Volume,
        after: u64,
    },
    Checkpoint(CheckpointFile),
}

/// The next part of a history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Piece {
    pub(crate) content: Content,
    /// The lender's first entry, which shows how much there is to copy.
    pub(crate) first_index: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Content {
    /// Whole frames, after the preamble if `offset` is 0.
    Frames {
        source: Source,
        offset: u64,
        bytes: Bytes,
    },
    Entries {
        from: u64,
        entries: Vec<Bytes>,
    },
    /// The lender's copy of this entry is damaged. The asker stores it as damaged, and repairs it if it can.
    Hole(u64),
    /// A step that needs no file.
    Step(Step),
}

/// What one log record adds to a group's history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Step {
    Volume {
        volume: Volume,
        after: u64,
    },
    NoOlderRuns,
    Segment(CopiedSegment),
    /// A new base. The old one is kept as a checkpoint.
    Base(CheckpointFile),
    /// The entries before the base are past the retention.
    WholeFromBase,
    /// The log has its first entry, and needs no base.
    WholeFromStart,
    /// No checkpoint after this index archived anything that is missing. The lender lacks the earlier runs too.
    NoRunsAfter(u64),
    /// The group has the whole archive, and the entries before the base are shelved.
    WholeFromShelf(crate::Shelved),
}

/// A segment of one group's entries, in the form of a rewritten one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CopiedSegment {
    pub number: u64,
    pub indexes: Range<u64>,
}

impl Piece {
    /// About the bytes that it carries.
    pub fn size(&self) -> usize {
        match &self.content {
            Content::Frames { bytes, .. } => bytes.len(),
            Content::Entries { entries, .. } => entries.iter().map(Bytes::len).sum(),
            Content::Hole(_) | Content::Step(_) => 0,
        }
    }

    /// Whether it only gets the copy past an entry that the lender cannot read.
    pub fn is_hole(&self) -> bool {
        matches!(self.content, Content::Hole(_))
    }
}
