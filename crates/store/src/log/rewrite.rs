//! Replaces a sealed segment that is missing, or whose batches can no longer be followed.
//!
//! ```text
//! rewritten segment = preamble frame() entry... seal
//! ```
//!
//! Entries that are still good are copied, and the others are supplied. The old file stays, and
//! serves what it can, until the new one holds every entry that is needed.

use super::sealed::{Sealed, encode_seal};
use super::{Location, encode_empty_head};
use crate::catalog::{Extent, Extents};
use crate::files::{Dir, FileName};
use crate::repair::STEP_BYTES;
use crate::{Error, GroupId, unless_damaged};
use bytes::Bytes;
use std::collections::BTreeMap;
use std::ops::Range;

pub struct Rewrite {
    segment: u64,
    /// How much of the new file is written.
    size: u64,
    pub parts: BTreeMap<GroupId, Part>,
}

/// One group's entries.
pub struct Part {
    first_index: u64,
    written: Vec<Location>,
    /// The entries that follow those written.
    supplied: Vec<Bytes>,
    until: u64,
    /// Whether the old file has been found to lack the next entry.
    is_stuck: bool,
}

impl Part {
    fn next(&self) -> u64 {
        self.first_index + self.written.len() as u64
    }

    fn is_done(&self) -> bool {
        self.next() >= self.until
    }

    /// The entries still to come, if the first of them must be supplied.
    pub fn lacks(&self) -> Option<Range<u64>> {
        (self.is_stuck && !self.is_done()).then(|| self.next()..self.until)
    }

    pub fn supply(&mut self, mut entries: Vec<Bytes>) {
        entries.truncate((self.until - self.next()) as usize);
        (self.supplied, self.is_stuck) = (entries, false);
    }

    /// Leaves out the entries that are no longer `kept`, and says whether there were any.
    pub fn narrow(&mut self, kept: Range<u64>) -> bool {
        let before = self.next()..self.until;
        self.until = self.until.min(kept.end);
        if kept.start > self.next() && !self.is_done() {
            *self = Self::from(kept.start.min(self.until)..self.until);
        }
        before != (self.next()..self.until)
    }
}

impl From<Range<u64>> for Part {
    fn from(Range { start: first_index, end: until }: Range<u64>) -> Self {
        Self { first_index, written: Vec::new(), supplied: Vec::new(), until, is_stuck: false }
    }
}

impl Rewrite {
    pub fn new(segment: u64, ranges: impl Iterator<Item = (GroupId, Range<u64>)>) -> Self {
        let parts = ranges.map(|(group, range)| (group, range.into())).collect();
        Self { segment, size: 0, parts }
    }

    pub fn is_complete(&self) -> bool {
        self.size > 0 && self.parts.values().all(Part::is_done)
    }

    pub fn can_copy(&self) -> bool {
        self.size == 0 || self.parts.values().any(|part| !part.is_done() && !part.is_stuck)
    }

    /// Adds some entries of one group to the new file. A failure changes nothing here.
    pub fn copy(&mut self, dir: &Dir) -> Result<(), Error> {
        let (name, draft) = (FileName::Segment(self.segment), FileName::Draft(self.segment));
        if self.size == 0 {
            let head = encode_empty_head(self.segment);
            dir.create(draft)?.write_at(0, &head)?;
            self.size = head.len() as u64;
        }
        let is_ready = |(_, part): &(_, &mut Part)| !part.is_done() && !part.is_stuck;
        let Some((&group, part)) = self.parts.iter_mut().find(is_ready) else { return Ok(()) };
        let old = unless_damaged(dir.open(name).and_then(Sealed::open))?;
        let (mut bytes, mut locations) = (Vec::new(), Vec::new());
        let (mut supplied, mut is_stuck) = (part.supplied.iter(), false);
        for index in part.next()..part.until {
            let entry = match (supplied.next(), &old) {
                (Some(entry), _) => Some(entry.to_vec()),
                (None, _) if bytes.len() as u64 >= STEP_BYTES => break,
                (None, Some(old)) => unless_damaged(old.entry(group, index))?,
                (None, None) => None,
            };
            let Some(entry) = entry else {
                is_stuck = true;
                break;
            };
            locations.push(Location::of(group, index, &entry, self.size + bytes.len() as u64));
            bytes.extend(entry);
        }
        dir.open(draft)?.overwrite(self.size, &bytes)?;
        self.size += bytes.len() as u64;
        part.written.extend(locations);
        (part.supplied, part.is_stuck) = (Vec::new(), is_stuck);
        Ok(())
    }

    /// Seals the new file, and puts it in place of the old one.
    pub fn install(&self, dir: &Dir) -> Result<(), Error> {
        let (name, draft) = (FileName::Segment(self.segment), FileName::Draft(self.segment));
        let extent = |part: &Part| Extent {
            first_index: part.first_index,
            locations: part.written.clone().into(),
        };
        let extents: Extents = self.parts.iter().map(|(id, part)| (*id, extent(part))).collect();
        let (file, seal) = (dir.open(draft)?, encode_seal(self.segment, self.size, &extents));
        file.file.truncate(self.size)?;
        file.overwrite(self.size, &seal)?;
        dir.disk.rename(&dir.path_of(draft), &dir.path_of(name))?;
        Ok(dir.sync()?)
    }
}
