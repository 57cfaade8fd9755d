//! The one log that all groups share, as a sequence of segment files.
//!
//! ```text
//! segment = preamble frame(catalog) batch... seal
//! ```
//!
//! Only the last segment, the *tail*, is written to or indexed in memory. An entry is read from the
//! staged batch, the batch being written, the tail or a sealed segment, whichever holds it.

mod batch;
mod compaction;
mod entries;
mod follow;
mod inspect;
mod label;
mod ranges;
mod recover;
mod rewrite;
mod rivals;
mod sealed;
mod twin;
mod write;

pub use batch::{Location, Spoilt};
pub use compaction::{Cause, Compaction};
pub use entries::{Doubts, Entries};
pub use inspect::Walk;
pub use label::Labelled;
pub use recover::{Tail, find_tail, read_head};
pub use rewrite::Rewrite;
pub use sealed::{Sealed, encode_seal};
pub use twin::{give_back_twins, remove_twins, write_twin_without_batches};
pub use write::{Write, encode_empty_head};

use crate::catalog::{Catalog, Change, Extent, Group};
use crate::files::{Dir, FileName, OpenFile};
use crate::roll::{Roll, RollFile};
use crate::{Error, File, GroupId, Options};
use batch::{Batch, Changes};
use bytes::Bytes;
use entries::Withheld;
use sealed::{SealedCache, mark_once_sealed};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use twin::Records;
use write::{Rollover, encode_first_head, encode_head, reservation};

/// The least number of a segment that a store has drawn. Earlier releases counted from zero, and never came this far.
pub const FIRST_OWN_SEGMENT: u64 = 1 << 20;
/// Stores draw their numbers from far more than this, so their segments lie further apart.
const NEARBY_SEGMENTS: u64 = 1 << 16;
/// About what an entry adds to a seal.
const SEAL_BYTES_PER_ENTRY: u64 = 16;
/// A shorter tail is not worth sealing for its room.
const LEAST_SPENT_BYTES: u64 = 64 << 10;
/// A larger buffer is freed after its write, and so is any once the store is idle.
const MAX_SPARE_BYTES: usize = 8 << 20;

pub struct Log {
    dir: Dir,
    pub catalog: Catalog,
    /// The catalog's newest roll, or an empty one.
    pub roll: Arc<Roll>,
    /// How many items the heads have held themselves since that roll was named.
    pub carried_items: usize,
    /// The file of the oldest batch that is not yet durable. A new store has none.
    tail: Option<OpenFile>,
    tail_appends: usize,
    sealed: SealedCache,
    pub withheld: Withheld,
    pub doubts: BTreeMap<GroupId, Arc<Doubts>>,
    staged: Batch,
    /// The place of the staged batch's record in the twin.
    twin: Records,
    changes: Changes,
    bases: Vec<(u64, Bytes)>,
    /// The batch after the durable ones, from when it is closed until it is durable too.
    writing: Option<Arc<Write>>,
    spare: Vec<u8>,
    durable: u64,
    /// Where to keep the store as it is before the staged batch.
    pub aside: Option<String>,
    /// Whether the staged batch is to be written even if it is empty, and whether it ends its segment.
    must_write: bool,
    must_roll_over: bool,
    /// The number of the next segment, if the store is yet to leave those that it has inherited.
    leap: Option<u64>,
    /// The first batch after the leap.
    leapt_by: u64,
    is_capped: bool,
    cap_after_ms: u64,
    /// The number of the last batch that the clock has seen, and since when.
    idle_since: (u64, u64),
}

impl Log {
    /// A new store begins with the segment `first`.
    pub fn new(dir: Dir, tail: Option<Tail>, first: u64, cap_after_ms: u64) -> Self {
        let (segment, offset, twin) = match &tail {
            Some(tail) => (tail.file.name.number(), tail.last_batch.end, tail.records.next()),
            None => {
                let head = encode_first_head(first);
                (first, head.len() as u64, Records::of_head(first, head).next())
            }
        };
        let tail_appends = tail.as_ref().map_or(0, |tail| tail.appends);
        let is_capped = tail.as_ref().is_none_or(|tail| tail.is_capped);
        let roll = tail.as_ref().map(|tail| tail.roll.clone()).unwrap_or_default();
        let open = |tail: Tail| (OpenFile { dir: dir.clone(), ..tail.file }, tail.catalog);
        let (tail, catalog) = tail.map(open).unzip();
        Self {
            sealed: SealedCache::new(dir.clone()),
            withheld: Withheld::default(),
            doubts: BTreeMap::new(),
            dir,
            catalog: catalog.unwrap_or_default(),
            roll,
            carried_items: 0,
            tail,
            tail_appends,
            staged: Batch::new(segment, offset, Vec::new()),
            twin,
            changes: Vec::new(),
            bases: Vec::new(),
            writing: None,
            spare: Vec::new(),
            durable: 0,
            aside: None,
            must_write: false,
            must_roll_over: false,
            leap: None,
            leapt_by: 0,
            is_capped,
            cap_after_ms,
            idle_since: (u64::MAX, 0),
        }
    }

    pub fn tick(&mut self, now_ms: u64) {
        if self.idle_since.0 != self.staged() {
            self.idle_since = (self.staged(), now_ms);
        }
        self.must_write |= !self.is_capped && now_ms >= self.idle_since.1 + self.cap_after_ms;
    }

    /// Has the staged batch written even if it stays empty.
    pub fn write_another_batch(&mut self) {
        self.must_write = true;
    }

    /// Ends the segment with the staged batch.
    pub fn roll_over(&mut self) {
        (self.must_write, self.must_roll_over) = (true, true);
    }

    /// Like `roll_over`, unless the batch that is being written ends a segment already.
    pub fn roll_over_unless_under_way(&mut self) {
        if self.writing.as_ref().is_none_or(|write| write.rollover.is_none()) {
            self.roll_over();
        }
    }

    /// Ends the segment if it holds an entry that is no longer kept, since only a sealed one can be deleted.
    ///
    /// A batch that does not fit holds up every trim. So this one goes alone, and only if there is room.
    pub fn roll_over_if_spent(&mut self) -> Result<(), Error> {
        if self.staged.offset < LEAST_SPENT_BYTES || self.staged() > self.durable {
            return Ok(());
        }
        let kept = self.catalog.tail.iter().map(|(id, extent)| {
            let trimmed = self.catalog.groups[id].first_index().saturating_sub(extent.first_index);
            (extent.locations.len() as u64).saturating_sub(trimmed)
        });
        let appends = self.tail_appends as u64;
        if kept.sum::<u64>() < appends {
            // The next segment and its twin each begin with the head.
            let heads =
                2 * encode_head(self.staged.segment + 1, &self.catalog, &self.roll).0.len() as u64;
            let needed = heads + appends * SEAL_BYTES_PER_ENTRY + LEAST_SPENT_BYTES;
            if self.dir.disk.free_bytes()? >= 2 * needed {
                self.roll_over();
            }
        }
        Ok(())
    }

    /// Gives the next segment this number. It begins at once, unless the disk is short of room for a seal.
    pub fn leap_to(&mut self, segment: u64) -> Result<(), Error> {
        self.leap = Some(segment);
        if self.dir.can_spare(self.tail_appends as u64 * SEAL_BYTES_PER_ENTRY)? {
            self.roll_over();
        }
        Ok(())
    }

    /// Whether a leap, if one was due, is durable, and with it the marks.
    pub fn has_leapt(&self) -> bool {
        self.leap.is_none() && self.durable >= self.leapt_by
    }

    /// The segment that has no seal on disk, its file, and where its durable batches end.
    pub fn tail(&self) -> Option<(FileName, Arc<dyn File>, u64)> {
        let next = self.writing.as_ref().map_or(&self.staged, |write| &write.batch);
        self.tail.as_ref().map(|tail| (tail.name, tail.file.clone(), next.offset))
    }

    pub fn durable(&self) -> u64 {
        self.durable
    }

    pub fn staged(&self) -> u64 {
        self.durable + u64::from(self.writing.is_some()) + u64::from(!self.changes.is_empty())
    }

    pub fn unwritten_bytes(&self) -> usize {
        let writing = self.writing.as_ref().map_or(0, |write| write.batch.entry_bytes());
        let bases: usize = self.unwritten_bases().map(|(_, state)| state.len()).sum();
        self.staged.entry_bytes() + writing + bases
    }

    pub fn unwritten_base(&self, number: u64) -> Option<Bytes> {
        self.unwritten_bases().find(|(it, _)| *it == number).map(|(_, state)| state.clone())
    }

    fn unwritten_bases(&self) -> impl Iterator<Item = &(u64, Bytes)> {
        self.writing.iter().flat_map(|write| &write.bases).chain(&self.bases)
    }

    pub fn stage(&mut self, group: GroupId, change: Change) {
        if let Err(rule) = self.catalog.apply(group, &change) {
            panic!("misuse of group {group} of the store: {rule}");
        }
        self.changes.push((group, change));
    }

    pub fn stage_entry(&mut self, group: GroupId, index: u64, write: impl FnOnce(&mut Vec<u8>)) {
        let location = self.staged.push_entry(group, index, write);
        self.stage(group, Change::Append { index, location });
        self.tail_appends += 1;
    }

    /// Names a roll whose copies are durable.
    pub fn stage_roll(&mut self, file: RollFile, roll: Arc<Roll>) {
        self.stage(0, Change::Roll(file));
        (self.roll, self.carried_items) = (roll, 0);
    }

    /// Has a checkpoint file written before the staged batch, which may then name it.
    pub fn stage_base_file(&mut self, number: u64, state: Bytes) {
        self.bases.push((number, state));
    }

    /// The oldest batch that is not durable, closing the staged one if that is it.
    pub fn next_write(&mut self, options: &Options) -> Option<Arc<Write>> {
        if self.writing.is_none() && (self.must_write || !self.changes.is_empty()) {
            self.writing = Some(Arc::new(self.close_batch(options)));
        }
        self.writing.clone()
    }

    fn close_batch(&mut self, options: &Options) -> Write {
        let record = self.staged.close(&self.changes);
        self.twin.push(&record);
        let next = self.twin.next();
        let record = std::mem::replace(&mut self.twin, next);
        (self.is_capped, self.must_write) = (self.changes.is_empty(), false);
        self.changes.clear();
        let (mut segment, mut offset) = (self.staged.segment, self.staged.end());
        let full = std::mem::take(&mut self.must_roll_over)
            || offset >= options.segment_bytes
            || self.tail_appends >= options.segment_entries;
        let rollover = full.then(|| {
            let extents = self.catalog.seal(segment);
            if self.leap.is_some() {
                let mark = mark_once_sealed(offset, &extents);
                Arc::make_mut(&mut self.catalog.marks).insert(FileName::Segment(segment), mark);
                self.dir.expect_marks(&self.catalog.marks);
                // Recovery would step back from a segment without a batch.
                self.must_write = true;
                self.leapt_by = self.durable + 2;
            }
            let next = self.leap.take().unwrap_or(segment + 1);
            let (next_head, items) = encode_head(next, &self.catalog, &self.roll);
            self.carried_items += items;
            (segment, offset, self.tail_appends) = (next, next_head.len() as u64, 0);
            self.twin = Records::of_head(segment, next_head.clone()).next();
            Rollover { extents, next, next_head }
        });
        let spare = Some(std::mem::take(&mut self.spare)).filter(|_| !self.is_capped);
        let next = Batch::new(segment, offset, spare.unwrap_or_default());
        Write {
            tail: self.tail.as_ref().map(|tail| tail.file.clone()),
            bases: std::mem::take(&mut self.bases),
            aside: self.aside.take(),
            reserve: reservation(self.staged.offset..self.staged.end(), options.segment_bytes),
            batch: std::mem::replace(&mut self.staged, next),
            record,
            is_cached: options.is_cached,
            rollover,
        }
    }

    pub fn finish_write(&mut self, file: Arc<dyn File>) {
        let name = FileName::Segment(self.staged.segment);
        self.tail = Some(OpenFile { dir: self.dir.clone(), name, file });
        self.durable += 1;
        let buffer =
            self.writing.take().and_then(Arc::into_inner).map(|write| write.batch.into_buffer());
        let is_kept = |bytes: &Vec<u8>| bytes.capacity() <= MAX_SPARE_BYTES && !self.is_capped;
        self.spare = buffer.filter(is_kept).unwrap_or_default();
    }

    /// An open file keeps its space even after it is deleted, and its old bytes after it is replaced.
    pub fn close_sealed_segments(&mut self) {
        self.sealed = SealedCache::new(self.dir.clone());
    }

    /// The group's entries in the segments whose seal is not on disk, newest first.
    fn unsealed_extents(&self, id: GroupId) -> impl Iterator<Item = (u64, &Extent)> {
        let sealing = self.writing.as_ref().and_then(|write| {
            Some((write.batch.segment, write.rollover.as_ref()?.extents.get(&id)?))
        });
        let tail = self.catalog.tail.get(&id).map(|extent| (self.staged.segment, extent));
        tail.into_iter().chain(sealing)
    }

    pub fn entries(&self, id: GroupId) -> Entries {
        let group = self.catalog.groups.get(&id);
        Entries {
            id,
            indexes: group.map_or(1..1, Group::indexes),
            spans: group.map(|group| group.spans.clone()).unwrap_or_default(),
            copied: group.map(|group| group.copied.clone()).unwrap_or_default(),
            unsealed: self.unsealed_extents(id).map(|(n, extent)| (n, extent.clone())).collect(),
            tail: self.tail.clone(),
            sealed: self.sealed.clone(),
            withheld: self.withheld.clone(),
            doubts: self.doubts.get(&id).cloned(),
        }
    }

    pub fn read(&self, id: GroupId, wanted: Range<u64>, bytes: usize) -> Result<Vec<Bytes>, Error> {
        self.entries(id).read(wanted, bytes, &|segment, it| self.unwritten_entry(segment, it))
    }

    /// Copies of the group's entries that no file has yet, by their places.
    pub fn unwritten_entries(&self, id: GroupId) -> Vec<((u64, Location), Bytes)> {
        let newest_first = self.unsealed_extents(id).flat_map(|(segment, extent)| {
            extent.locations.iter().rev().map(move |location| (segment, *location))
        });
        let copy = |(segment, it): (u64, Location)| {
            Some(((segment, it), self.unwritten_entry(segment, it)?))
        };
        let mut entries: Vec<_> = newest_first.map_while(copy).collect();
        entries.reverse();
        entries
    }

    fn unwritten_entry(&self, segment: u64, location: Location) -> Option<Bytes> {
        let writing = || self.writing.as_ref()?.batch.entry(segment, location);
        self.staged.entry(segment, location).or_else(writing).map(Bytes::copy_from_slice)
    }
}
