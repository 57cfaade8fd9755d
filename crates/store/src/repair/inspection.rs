//! The check of one whole file, a step at a time.

use super::{STEP_BYTES, Tally};
use crate::files::{Dir, FileName, OpenFile, PREAMBLE_BYTES};
use crate::log::{Spoilt, Walk};
use crate::{Error, File, GroupId, unless_damaged};
use std::sync::Arc;

pub struct Inspection {
    pub name: FileName,
    progress: Progress,
}

enum Progress {
    Segment {
        tail: Option<(Arc<dyn File>, u64)>,
        walk: Option<Box<Walk>>,
    },
    /// Checkpoints, volumes and rolls are frames from end to end.
    Frames {
        offset: u64,
        end: u64,
        has_started: bool,
    },
}

/// What is still wrong with a file.
pub enum Finding {
    Nothing,
    /// These entries are spoilt, and nothing else is.
    Entries(Vec<Spoilt>),
    /// These entries are spoilt, in a segment without batches. Nothing vouches for their places, so it is rewritten.
    Rewritten(Vec<Spoilt>),
    /// The frame at this offset, and perhaps later ones.
    Frame(u64),
    /// The segment is missing, or its batches cannot be followed.
    Wreck,
}

impl Inspection {
    /// `tail` gives the file and the end of its durable batches, if the segment has no seal yet.
    pub fn of_segment(name: FileName, tail: Option<(Arc<dyn File>, u64)>) -> Self {
        Self { name, progress: Progress::Segment { tail, walk: None } }
    }

    pub fn of_frames(name: FileName, end: u64) -> Self {
        Self {
            name,
            progress: Progress::Frames { offset: PREAMBLE_BYTES, end, has_started: false },
        }
    }

    /// Checks a little more, and returns a finding once it has reached the end.
    pub fn step(&mut self, dir: &Dir, tally: &mut Tally) -> Result<Option<Finding>, Error> {
        let found = unless_damaged(self.check_more(dir, tally))?;
        Ok(found.unwrap_or(Some(match self.progress {
            Progress::Segment { .. } => Finding::Wreck,
            Progress::Frames { offset, .. } => Finding::Frame(offset),
        })))
    }

    /// The bytes of each group's entries in what it has checked of a segment.
    pub fn shares(&self) -> impl Iterator<Item = (GroupId, u64)> {
        self.walk().into_iter().flat_map(|walk| &walk.shares).map(|(group, bytes)| (*group, *bytes))
    }

    /// Whether it is of a segment that has neither batches nor labels.
    pub fn lacks_labels(&self) -> bool {
        self.walk().is_some_and(Walk::lacks_labels)
    }

    fn walk(&self) -> Option<&Walk> {
        match &self.progress {
            Progress::Segment { walk, .. } => walk.as_deref(),
            Progress::Frames { .. } => None,
        }
    }

    /// Checks all the rest of the file at once.
    pub fn finish(mut self, dir: &Dir) -> Result<Finding, Error> {
        loop {
            if let Some(finding) = self.step(dir, &mut Tally::default())? {
                return Ok(finding);
            }
        }
    }

    fn check_more(&mut self, dir: &Dir, tally: &mut Tally) -> Result<Option<Finding>, Error> {
        match &mut self.progress {
            Progress::Segment { tail, walk } => {
                let walk = match walk {
                    Some(walk) => walk,
                    None => walk.insert(Walk::start(dir, self.name, tail.take(), tally)?.into()),
                };
                Ok(walk.step(dir, tally)?.map(|spoilt| match walk.has_batches() {
                    _ if spoilt.is_empty() => Finding::Nothing,
                    true => Finding::Entries(spoilt),
                    false => Finding::Rewritten(spoilt),
                }))
            }
            Progress::Frames { offset, end, has_started } => {
                let file = dir.open_unchecked(self.name)?;
                if !std::mem::replace(has_started, true) {
                    // The cache may hold good bytes that the medium has lost.
                    file.file.evict()?;
                    tally.corrected += u64::from(file.check_or_correct_preamble()?);
                }
                check_frames(&file, offset, *end, tally)
            }
        }
    }
}

fn check_frames(
    file: &OpenFile,
    offset: &mut u64,
    end: u64,
    tally: &mut Tally,
) -> Result<Option<Finding>, Error> {
    while *offset < end && tally.bytes < STEP_BYTES {
        let frame = file.frame_or_correct(*offset)?;
        tally.corrected += u64::from(frame.was_corrected);
        tally.bytes += frame.end - *offset;
        *offset = frame.end;
    }
    Ok((*offset >= end).then_some(Finding::Nothing))
}
