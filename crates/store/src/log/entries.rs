//! Finding and reading one group's entries, as they were at one moment.
//!
//! Bytes in a segment are never reused, so a location stays true even after its entry is replaced.

use super::Location;
use super::sealed::SealedCache;
use crate::backfill::CopiedSegment;
use crate::catalog::{Extent, Span};
use crate::files::{FileName, OpenFile};
use crate::{Error, GroupId, unless_damaged};
use bytes::Bytes;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

/// How many locations one step of a read fetches.
const LOCATIONS_PER_STEP: u64 = 256;
/// Entries this close together are read at once, since the bytes between cost less than a seek.
const MAX_GAP_BYTES: u64 = 16 << 10;
/// How many reads are asked for at once. A write of the log may queue behind them: 3 ms, on a disk that does 3,000 a
/// second.
const READS_AT_ONCE: usize = 8;

/// Gives an entry that has not reached its segment yet.
pub type Unwritten<'a> = &'a dyn Fn(u64, Location) -> Option<Bytes>;

/// The segments that may be a peer's, each with a group whose entries in it are not to be read.
pub type Withheld = Arc<BTreeSet<(u64, GroupId)>>;

/// Entries of one group that may have been copied from another log. They read as damaged.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Doubts {
    /// The indexes of the doubted entries.
    pub entries: Vec<Range<u64>>,
    /// Whether this disk alone shows that it has foreign entries. They are then not even lent for a comparison.
    pub is_proved: bool,
    /// Whether no other store has the true entries, so that nothing is gained by waiting for those.
    pub is_lost: bool,
}

#[derive(Clone)]
pub struct Entries {
    pub id: GroupId,
    pub indexes: Range<u64>,
    pub(super) spans: Arc<Vec<Span>>,
    pub(super) copied: Arc<Vec<CopiedSegment>>,
    /// The entries in the segments whose seal is not on disk, newest first.
    pub(super) unsealed: Vec<(u64, Extent)>,
    pub(super) tail: Option<OpenFile>,
    pub(super) sealed: SealedCache,
    pub withheld: Withheld,
    pub doubts: Option<Arc<Doubts>>,
}

impl Entries {
    /// The segment that holds a kept entry, and the index at which a newer one takes over.
    pub fn find(&self, index: u64) -> Result<(u64, u64), Error> {
        let older = self.copied.partition_point(|segment| segment.indexes.end <= index);
        if let Some(segment) = self.copied.get(older) {
            return Ok((segment.number, segment.indexes.end));
        }
        let mut end = self.indexes.end;
        for (segment, extent) in &self.unsealed {
            if extent.first_index <= index {
                return Ok((*segment, end));
            }
            end = end.min(extent.first_index);
        }
        let tail = self.tail.as_ref().map_or(0, |tail| tail.name.number());
        let later = self.spans.partition_point(|span| span.first_index <= index);
        let span = self.spans[..later].last().ok_or_else(|| {
            let problem = format_args!("no segment holds entry {index}");
            self.sealed.dir.unreadable(FileName::Segment(tail), problem)
        })?;
        let end = self.spans.get(later).map_or(end, |next| end.min(next.first_index));
        Ok((self.sealed.find(span, tail.saturating_sub(1), self.id, index)?, end))
    }

    /// The first of the `wanted` entries, and those after it that fit in `max_bytes`. It stops short
    /// of a damaged entry, unless that is the first.
    pub fn read(
        &self,
        wanted: Range<u64>,
        max_bytes: usize,
        unwritten: Unwritten<'_>,
    ) -> Result<Vec<Bytes>, Error> {
        if wanted.start < self.indexes.start {
            return Err(Error::NotKept { group: self.id, index: wanted.start });
        }
        let mut entries = Vec::new();
        let wanted = wanted.start..wanted.end.min(self.indexes.end);
        match self.read_into(&mut entries, wanted, max_bytes, unwritten) {
            Err(Error::Damaged { .. }) if !entries.is_empty() => Ok(entries),
            result => result.map(|()| entries),
        }
    }

    fn read_into(
        &self,
        entries: &mut Vec<Bytes>,
        mut wanted: Range<u64>,
        max_bytes: usize,
        unwritten: Unwritten<'_>,
    ) -> Result<(), Error> {
        let mut total = 0;
        while !wanted.is_empty() && (entries.is_empty() || total < max_bytes) {
            let (segment, end) = self.find(wanted.start)?;
            let doubted = self.doubts.iter().flat_map(|it| &it.entries);
            let end =
                doubted.filter(|it| it.end > wanted.start).fold(end, |end, it| end.min(it.start));
            if end <= wanted.start || self.withheld.contains(&(segment, self.id)) {
                let dir = self.sealed.dir.unsuspecting();
                return Err(dir.damaged(FileName::Segment(segment), "it may be another store's"));
            }
            let limit = (end.min(wanted.end) - wanted.start).min(LOCATIONS_PER_STEP);
            let (file, mut locations) = self.locations(segment, wanted.start, limit)?;
            let fitting = locations.iter().take_while(|location| {
                total += location.len as usize;
                total <= max_bytes
            });
            let count = fitting.count().max(entries.is_empty().into());
            locations.truncate(count);
            let newest = locations.iter().rev().map_while(|it| unwritten(segment, *it));
            let newest: Vec<_> = newest.collect();
            if let written @ [_, ..] = &locations[..count - newest.len()] {
                let file = file.expect("a store with no file has only unwritten entries");
                self.read_written(entries, &file, wanted.start, written)?;
            }
            entries.extend(newest.into_iter().rev());
            wanted.start += count as u64;
        }
        Ok(())
    }

    /// Reads entries from a file. They lie among other groups', and asking for several at once lets the disk overlap
    /// them.
    fn read_written(
        &self,
        entries: &mut Vec<Bytes>,
        file: &OpenFile,
        first: u64,
        locations: &[Location],
    ) -> Result<(), Error> {
        let are_close = |a: &Location, b: &Location| {
            b.offset.checked_sub(a.end()).is_some_and(|gap| gap <= MAX_GAP_BYTES)
        };
        let stretches: Vec<_> = locations.chunk_by(are_close).collect();
        let bounds = |it: &[Location]| (it[0].offset, it[it.len() - 1].end() - it[0].offset);
        let mut ahead = stretches.iter().copied().map(bounds).filter(|_| stretches.len() > 1);
        let mut prefetch =
            |count| ahead.by_ref().take(count).for_each(|it| file.file.prefetch(it.0, it.1));
        prefetch(READS_AT_ONCE - 1);
        let mut indexes = first..;
        for stretch in &stretches {
            prefetch(1);
            let (offset, len) = bounds(stretch);
            let bytes = unless_damaged(file.read(offset, len))?.unwrap_or_default();
            for (location, index) in stretch.iter().zip(&mut indexes) {
                let found = bytes
                    .get((location.offset - offset) as usize..(location.end() - offset) as usize);
                entries.push(match found.filter(|it| location.holds(self.id, index, it)) {
                    Some(entry) => Bytes::copy_from_slice(entry),
                    None => location.read(file, self.id, index)?.into(),
                });
            }
        }
        Ok(())
    }

    pub(super) fn locations(
        &self,
        segment: u64,
        from: u64,
        limit: u64,
    ) -> Result<(Option<OpenFile>, Vec<Location>), Error> {
        if let Some((_, extent)) = self.unsealed.iter().find(|(n, _)| *n == segment) {
            let wanted =
                &extent.locations[(from - extent.first_index) as usize..][..limit as usize];
            return Ok((self.tail.clone(), wanted.to_vec()));
        }
        let sealed = self.sealed.get(segment)?;
        Ok((Some(sealed.file.clone()), sealed.locations(self.id, from, limit)?))
    }
}
