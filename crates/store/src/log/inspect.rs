//! Checks every byte of a segment, and puts right what the segment itself can show.
//!
//! The batches and the seal each say where every entry lies and what its checksum is. So a seal is
//! rebuilt from the batches, and an entry is overwritten only at a place that its batch vouches for.
//! What the segment lacks beside entries is first put back from its twin, and the twin is mended last.

use super::batch::{self, Spoilt};
use super::label;
use super::recover::{SegmentHead, head_or_rebuild, read_head};
use super::sealed::{Sealed, encode_seal};
use super::twin::{Record, Records, Restored, Twin};
use crate::catalog::{Catalog, Change};
use crate::files::{Dir, FileName, OpenFile, PREAMBLE_BYTES, u64_at};
use crate::repair::{STEP_BYTES, Tally};
use crate::{Error, File, GroupId, unless_damaged};
use std::collections::BTreeMap;
use std::sync::Arc;

/// How far the check of one segment has come. [`Error::Damaged`] means that it must be rewritten.
pub struct Walk {
    name: FileName,
    /// The segment's handle and where its durable batches end, if it has no seal yet.
    tail: Option<(Arc<dyn File>, u64)>,
    twin: Twin,
    /// What the twin should hold of the part that has been checked.
    records: Records,
    stage: Stage,
    /// The bytes of each group's entries in the part that has been checked.
    pub shares: BTreeMap<GroupId, u64>,
}

enum Stage {
    Batches {
        offset: u64,
        catalog: Catalog,
        spoilt: Vec<Spoilt>,
    },
    /// A rewritten segment has only entries and a seal.
    Entries {
        has_labels: bool,
        /// The entries still to check, in reverse order, so that popping them reads the file once from end to end.
        left: Vec<Spoilt>,
        spoilt: Vec<Spoilt>,
    },
}

impl Walk {
    /// Checks the segment's head. The `tail` is read and corrected through the handle that appends to it.
    pub fn start(
        dir: &Dir,
        name: FileName,
        tail: Option<(Arc<dyn File>, u64)>,
        tally: &mut Tally,
    ) -> Result<Self, Error> {
        let mut twin = Twin::read(dir, name.number())?;
        if tail.is_none() && twin.has_batches() {
            unless_full(dir, name, dir.open_or_create(name))?;
        }
        let file = open(dir, name, &tail)?;
        // The cache may hold good bytes that the medium has lost.
        file.file.evict()?;
        // A later release's file is left alone.
        unless_damaged(file.check_preamble())?;
        restore(&mut twin, &file, 1, tally)?;
        tally.corrected += u64::from(file.check_or_correct_preamble()?);
        let first_frame = unless_damaged(file.frame(PREAMBLE_BYTES))?;
        let (stage, head_end, seal) = match first_frame.filter(|(head, _)| head.is_empty()) {
            Some((_, head_end)) => {
                restore(&mut twin, &file, u64::MAX, tally)?;
                let sealed = Sealed::open(file.clone())?;
                let left = entries_in(&sealed)?;
                let has_labels = label::have_labels(&left, head_end);
                let stage = Stage::Entries { has_labels, left, spoilt: Vec::new() };
                (stage, head_end, Some(read_seal(&file, sealed.start())?))
            }
            None => {
                let (SegmentHead { catalog, end, .. }, was_rebuilt) = head_or_rebuild(&file)?;
                tally.corrected += u64::from(was_rebuilt);
                (Stage::Batches { offset: end, catalog, spoilt: Vec::new() }, end, None)
            }
        };
        let mut records = Records::of_head(name.number(), file.read(0, head_end)?);
        seal.iter().for_each(|seal| records.push(seal));
        Ok(Self { name, tail, twin, records, stage, shares: BTreeMap::new() })
    }

    pub fn has_batches(&self) -> bool {
        matches!(self.stage, Stage::Batches { .. })
    }

    /// Whether an earlier release has copied or rewritten it, so that only its seal says where its entries lie.
    pub fn lacks_labels(&self) -> bool {
        matches!(self.stage, Stage::Entries { has_labels: false, .. })
    }

    /// Checks a little more. At the end it returns the spoilt entries.
    pub fn step(&mut self, dir: &Dir, tally: &mut Tally) -> Result<Option<Vec<Spoilt>>, Error> {
        let (file, tail_end) =
            (&open(dir, self.name, &self.tail)?, self.tail.as_ref().map(|it| it.1));
        let checked = self.check_more(file, tail_end, tally);
        let Self { twin, records, .. } = self;
        match checked {
            Ok(Some(_)) => {
                tally.corrected += u64::from(twin.mend(dir, records, tail_end.is_none())?);
                tally.bytes += twin.size();
            }
            // The rewrite finds the good entries by the seal.
            Err(Error::Damaged { .. }) => restore(twin, file, tail_end.unwrap_or(u64::MAX), tally)?,
            _ => {}
        }
        checked
    }

    fn check_more(
        &mut self,
        file: &OpenFile,
        tail_end: Option<u64>,
        tally: &mut Tally,
    ) -> Result<Option<Vec<Spoilt>>, Error> {
        let Self { twin, records, stage, shares, .. } = self;
        match stage {
            Stage::Batches { offset, catalog, spoilt } => {
                restore(twin, file, tail_end.unwrap_or(u64::MAX).min(*offset + STEP_BYTES), tally)?;
                while tally.bytes < STEP_BYTES {
                    if tail_end.is_some_and(|end| *offset >= end) {
                        return Ok(Some(std::mem::take(spoilt)));
                    }
                    let Some(batch) = next_batch(file, *offset, tally)? else {
                        if tail_end.is_some() {
                            return Err(file.damaged("a batch is corrupt"));
                        }
                        check_seal(file, *offset, catalog, tally)?;
                        if is_of_another_log(file, catalog)? {
                            file.dir.disowned().insert(file.name);
                            return Err(file.damaged("the next segment does not go on from it"));
                        }
                        records.push(&read_seal(file, *offset)?);
                        return Ok(Some(std::mem::take(spoilt)));
                    };
                    for (group, change) in &batch.changes {
                        catalog.apply(*group, change).map_err(|rule| file.unreadable(rule))?;
                        if let Change::Append { location, .. } = change {
                            *shares.entry(*group).or_default() += u64::from(location.len);
                        }
                    }
                    for (offset, entry) in &batch.unreadable {
                        file.put_back(*offset, entry)?;
                        file.file.sync()?;
                        tally.corrected += 1;
                    }
                    records.push(&batch.record);
                    spoilt.extend(batch.spoilt);
                    tally.bytes += batch.end - *offset;
                    *offset = batch.end;
                }
                Ok(None)
            }
            Stage::Entries { has_labels, left, spoilt } => {
                while let Some(entry @ Spoilt { group, index, location }) = left.pop() {
                    if unless_damaged(location.read(file, group, index))?.is_none() {
                        spoilt.push(entry);
                    } else if *has_labels {
                        tally.corrected += u64::from(label::mend(file, entry)?);
                    }
                    tally.bytes += u64::from(location.len);
                    *shares.entry(group).or_default() += u64::from(location.len);
                    if tally.bytes >= STEP_BYTES {
                        return Ok(None);
                    }
                }
                Ok(Some(std::mem::take(spoilt)))
            }
        }
    }
}

/// Opens the segment by its name even if it is the tail, so that a file which has been deleted is noticed.
fn open(dir: &Dir, name: FileName, tail: &Option<(Arc<dyn File>, u64)>) -> Result<OpenFile, Error> {
    let named = dir.open_unchecked(name)?;
    Ok(OpenFile { file: tail.as_ref().map_or(named.file, |(file, _)| file.clone()), ..named })
}

/// Puts back from the twin what the segment lacks before `until`. A twin that does not match its segment is of no use,
/// and is written anew.
fn restore(twin: &mut Twin, file: &OpenFile, until: u64, tally: &mut Tally) -> Result<(), Error> {
    if let Restored::Records(count) = unless_full(&file.dir, file.name, twin.restore(file, until))?
    {
        tally.corrected += count;
    }
    Ok(())
}

/// A segment that there is no room to restore is left to a rewrite, which waits for room.
fn unless_full<T>(dir: &Dir, name: FileName, result: Result<T, Error>) -> Result<T, Error> {
    match result {
        Err(Error::Full) => Err(dir.damaged(name, "there is no room to restore it")),
        result => result,
    }
}

fn read_seal(file: &OpenFile, offset: u64) -> Result<Record, Error> {
    Ok(Record::Seal { offset, bytes: file.read(offset, file.file.size()? - offset)?.into() })
}

/// Every entry that the seal lists, with the last in the file first.
fn entries_in(sealed: &Sealed) -> Result<Vec<Spoilt>, Error> {
    let mut all = Vec::new();
    for (group, indexes) in sealed.ranges().filter(|(_, indexes)| !indexes.is_empty()) {
        let located = indexes.clone().zip(sealed.locations(group, indexes.start, u64::MAX)?);
        all.extend(located.map(|(index, location)| Spoilt { group, index, location }));
    }
    all.sort_unstable_by_key(|it| std::cmp::Reverse(it.location.offset));
    Ok(all)
}

fn next_batch(
    file: &OpenFile,
    offset: u64,
    tally: &mut Tally,
) -> Result<Option<batch::Found>, Error> {
    if let Some(batch) = unless_damaged(batch::read(file, offset))? {
        return Ok(Some(batch));
    }
    let corrected = batch::correct(file, offset)?;
    tally.corrected += u64::from(corrected.is_some());
    Ok(corrected)
}

/// Compares the seal with what the batches up to `end` call for, and replaces it if they are all.
fn check_seal(
    file: &OpenFile,
    end: u64,
    catalog: &mut Catalog,
    tally: &mut Tally,
) -> Result<(), Error> {
    let segment = file.name.number();
    let seal = encode_seal(segment, end, &catalog.seal(segment), None);
    let (size, sealed_size) = (file.file.size()?, end + seal.len() as u64);
    let found = unless_damaged(file.read(end, seal.len() as u64))?;
    tally.bytes += seal.len() as u64;
    if found.as_ref() == Some(&seal) && size == sealed_size {
        return Ok(());
    }
    // No batch was missed if the directory or the trailer is where it should be, or if the next
    // segment starts from this very catalog.
    let trailer = seal.len() - 8;
    let directory = (u64_at(&seal, trailer) - end) as usize;
    let ends_here = found.is_some_and(|found| {
        [directory..trailer, trailer..seal.len()]
            .into_iter()
            .any(|it| found[it.clone()] == seal[it])
    });
    let next_head = || read_head(&file.dir.open(successor(&file.dir, segment)?)?);
    // A batch that merely cannot be read may have replaced entries, and left the catalog as it was.
    let may_hide_batches = size != sealed_size && file.dir.unread.overlaps(file.name, end, size);
    if !ends_here && (may_hide_batches || !next_head()?.catalog.is_same_as(catalog)) {
        return Err(file.damaged(format_args!("the batch at offset {end} is corrupt")));
    }
    file.put_back(end, &seal)?;
    file.resize(sealed_size)?;
    file.file.sync()?;
    tally.corrected += 1;
    Ok(())
}

/// Whether a segment that ends with the catalog `end` is a peer's, although its checksums hold.
///
/// Each segment begins with the catalog at which the one before it ended, so the open segment vouches
/// for its predecessors. Where that chain breaks, the earlier one is blamed only if the later one fits
/// its own successor.
fn is_of_another_log(file: &OpenFile, end: &Catalog) -> Result<bool, Error> {
    let dir = file.dir.unsuspecting();
    let later = |by| dir.open(FileName::Segment(file.name.number() + by));
    let head = |by| unless_damaged(later(by).and_then(|it| read_head(&it)));
    if head(1)?.is_none_or(|next| next.catalog.is_same_as(end)) {
        return Ok(false);
    }
    let next = unless_damaged(later(1).and_then(Sealed::open))?;
    let (Some(next), Some(SegmentHead { catalog, .. })) = (next, head(2)?) else { return Ok(true) };
    let end_of = |id| catalog.groups.get(&id).map(|group| group.last_index + 1);
    Ok(next.ranges().all(|(id, indexes)| end_of(id) == Some(indexes.end)))
}

/// The segment after this one. Numbers are consecutive, but for the leap of a store that has inherited its files.
fn successor(dir: &Dir, segment: u64) -> Result<FileName, Error> {
    let later = dir.list()?.into_iter().filter_map(|name| match name {
        FileName::Segment(number) if number > segment => Some(number),
        _ => None,
    });
    Ok(FileName::Segment(later.min().unwrap_or(segment + 1)))
}
