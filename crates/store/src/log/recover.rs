//! Finds where the log ends, and tells a torn tail from damage.
//!
//! A batch is written only after the one before it was synced, and so is its record in the
//! [twin](super::twin). So a crash can spoil the last batch alone, and a bad batch with a later one
//! behind it, or with a record, is damage. After a mere crash, recovery needs no free space. With no twin
//! at all, as before release 0.4.0, a bad last batch may be either, and the store does not open.
//!
//! A damaged entry keeps its place, to be fetched later, and the rest is restored from the twin. If
//! that fails too, the store does not open: it would pass for one that had never held what follows.

use super::batch::Batch;
use super::rivals::check_for_one_log;
use super::sealed::Sealed;
use super::twin::{Records, Restored, Twin, if_there_is_room};
use super::write::encode_head;
use super::{FIRST_OWN_SEGMENT, NEARBY_SEGMENTS, batch};
use crate::backfill::FIRST_COPIED_SEGMENT;
use crate::catalog::{Catalog, Change, decode_catalog};
use crate::disk::BLOCK;
use crate::files::{Dir, FileName, OpenFile, PREAMBLE_BYTES};
use crate::roll::{self, Roll, RollFile, Rolls, Unjoined};
use crate::{Error, unless_damaged};
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

/// The log as it was found.
pub struct Tail {
    pub file: OpenFile,
    pub catalog: Catalog,
    /// The catalog's newest roll, or an empty one.
    pub roll: Arc<Roll>,
    pub appends: usize,
    /// The last good batch. With none, this is empty and lies at the end of the head.
    pub last_batch: Range<u64>,
    /// Whether the last batch changes nothing, so that every change has a later batch behind it.
    pub is_capped: bool,
    /// What the twin should hold, and how much it was found to hold.
    pub records: Records,
    twin_size: u64,
    /// Whether more was once durable than could be replayed: a batch, or the seal.
    has_more: bool,
    pub corrected: u64,
    /// Segments that need a closer look.
    pub suspects: Vec<FileName>,
    /// A successor whose creation may not have finished.
    abandoned: Option<FileName>,
}

/// Replays the tail segment, or returns `None` if the store is new.
pub fn find_tail(dir: &Dir, names: &BTreeSet<FileName>) -> Result<Option<Tail>, Error> {
    let own_number = |name: &FileName| match *name {
        FileName::Segment(n) | FileName::Twin(n) if n < FIRST_COPIED_SEGMENT => Some(n),
        _ => None,
    };
    let numbers = BTreeSet::from_iter(names.iter().filter_map(own_number));
    check_for_one_log(dir, names, &numbers)?;
    let Some(newest) = numbers.last().copied().map(FileName::Segment) else {
        return match names.iter().find(|name| !matches!(name, FileName::Draft(_))) {
            Some(orphan) => Err(dir.damaged(*orphan, "the log that it belongs to is missing")),
            None => Ok(None),
        };
    };
    let file = dir.open_or_create(newest)?;
    let (twin_size, restored) = restore(&file)?;
    let in_preamble = file.check_or_correct_preamble()?;
    // What destroyed the head may have taken every batch along. This comes before it is rebuilt.
    let first_frame = unless_damaged(file.frame_or_correct(PREAMBLE_BYTES))?;
    if first_frame.is_none() && !batch::any_after(&file, 0)? {
        return Err(file.damaged("nothing is left of it, or of its twin"));
    }
    let (head, was_rebuilt) = head_or_rebuild(&file)?;
    let in_head = was_rebuilt || first_frame.is_some_and(|it| it.was_corrected);
    let mut tail = replay(file, head, twin_size)?;
    tail.corrected += restored + u64::from(in_preamble) + u64::from(in_head);
    // A segment is sealed only once it has a successor.
    if unless_damaged(Sealed::open(tail.file.clone()))?.is_some() {
        return Err(tail.file.damaged("the segment after it is missing, and so is its twin"));
    }
    if tail.has_more {
        let offset = tail.last_batch.end;
        let problem = format_args!("neither it nor its twin has the batch at offset {offset}");
        return Err(tail.file.damaged(problem));
    }
    let is_before = |it: &u64| !(2..=NEARBY_SEGMENTS).contains(&(newest.number() - it));
    let previous = numbers.iter().copied().nth_back(1).filter(is_before).map(FileName::Segment);
    let is_unused = tail.last_batch.is_empty();
    let Some(previous) = previous.filter(|name| is_unused && names.contains(name)) else {
        return Ok(Some(tail));
    };
    // With no batch in the newest segment, the seal before it may be torn or only in the page cache.
    // Step back; the next write will roll over again.
    let sealed = unless_damaged(replay_named(dir, previous))?;
    let corrected = tail.corrected + sealed.as_ref().map_or(0, |it| it.corrected);
    // What cannot be read there may be a batch, and would be cut off.
    let is_read = !dir.unread.has_file(previous);
    // Beside a leap, no gap in the numbers shows that the segment before the newest has been deleted. An older one
    // has its seal. It may end in the same catalog, but the rolls that only it needed are gone.
    let may_be_older = is_read
        && previous.number() + 1 < newest.number()
        && unless_damaged(dir.open_unchecked(previous).and_then(Sealed::open))?.is_some();
    let has_its_rolls = |it: &Tail| {
        let rolls = it.catalog.rolls.into_iter().flat_map(Rolls::files);
        rolls.flat_map(RollFile::names).all(|name| names.contains(&name))
    };
    let leads_to_tail = |it: &Tail| {
        it.next_catalog().is_same_as(&tail.catalog) && (!may_be_older || has_its_rolls(it))
    };
    match sealed.filter(|it| is_read && leads_to_tail(it)) {
        Some(sealed) => Ok(Some(Tail { abandoned: Some(newest), corrected, ..sealed })),
        None => {
            tail.suspects.extend((!may_be_older).then_some(previous));
            Ok(Some(Tail { corrected, ..tail }))
        }
    }
}

/// Puts back all that the twin has. Returns its size, and how many records the segment lacked.
fn restore(file: &OpenFile) -> Result<(u64, u64), Error> {
    // A later release's file is left alone.
    unless_damaged(file.check_preamble())?;
    let mut twin = Twin::read(&file.dir, file.name.number())?;
    match twin.restore(file, u64::MAX)? {
        Restored::Records(count) => Ok((twin.size(), count)),
        Restored::Mismatch => Err(file.damaged("either it or its twin belongs to another store")),
    }
}

/// The catalog at the start of a segment, and the offset of the first batch.
pub struct SegmentHead {
    /// If the head uses a roll, this is an outline until it is [joined](Self::join).
    pub catalog: Catalog,
    pub end: u64,
    lists: Option<Unjoined>,
}

impl SegmentHead {
    /// Makes the catalog whole, and returns its roll. If that is gone it is damage, and nothing changes.
    pub fn join(&mut self, file: &OpenFile) -> Result<Roll, Error> {
        let Some(rolls) = self.catalog.rolls else { return Ok(Roll::default()) };
        let roll = Roll::read(&file.dir, rolls.newest)?;
        if let Some(lists) = self.lists.take() {
            let joined = lists.join(&mut self.catalog, &roll);
            joined.ok_or_else(|| file.unreadable("its catalog does not fit its roll"))?;
            self.catalog.validate(file.name.number()).map_err(|rule| file.unreadable(rule))?;
        }
        Ok(roll)
    }
}

/// The head with its lists, or in outline if its roll is gone.
pub fn read_head_with_any_roll(file: &OpenFile) -> Result<SegmentHead, Error> {
    let mut head = read_head(file)?;
    unless_damaged(head.join(file)).map(|_| head)
}

pub fn read_head(file: &OpenFile) -> Result<SegmentHead, Error> {
    let (payload, end) = file.frame(PREAMBLE_BYTES)?;
    if payload.is_empty() {
        return Err(file.damaged("it was rewritten, and has no batches"));
    }
    let decoded = match roll::decode_head(&payload) {
        Some(decoded) => decoded.map(|(catalog, lists)| (catalog, Some(lists))),
        None => decode_catalog(&payload).map(|catalog| (catalog, None)),
    };
    let (catalog, lists) = decoded.map_err(|why| file.unreadable(format!("its catalog: {why}")))?;
    catalog.validate(file.name.number()).map_err(|rule| file.unreadable(rule))?;
    Ok(SegmentHead { catalog, end, lists })
}

/// Reads the head, and says whether it first had to be corrected or derived from the segment before.
pub fn head_or_rebuild(file: &OpenFile) -> Result<(SegmentHead, bool), Error> {
    if let Some(frame) = unless_damaged(file.frame_or_correct(PREAMBLE_BYTES))? {
        return Ok((read_head(file)?, frame.was_corrected));
    }
    let segment = file.name.number();
    let (catalog, roll) = match segment.checked_sub(1).map(FileName::Segment) {
        None => Default::default(),
        Some(previous) => {
            let previous = replay_named(&file.dir, previous)?;
            if Sealed::open(previous.file.clone())?.start() != previous.last_batch.end {
                return Err(file.damaged("its catalog is corrupt, and so is the segment before"));
            }
            (previous.next_catalog(), previous.roll)
        }
    };
    file.put_back(
        PREAMBLE_BYTES,
        &encode_head(segment, &catalog, &roll).0[PREAMBLE_BYTES as usize..],
    )?;
    file.file.sync()?;
    Ok((read_head(file)?, true))
}

fn replay_named(dir: &Dir, segment: FileName) -> Result<Tail, Error> {
    let file = dir.open_unchecked(segment)?;
    let (twin_size, restored) = restore(&file)?;
    file.check_preamble()?;
    let tail = replay(file.clone(), read_head(&file)?, twin_size)?;
    Ok(Tail { corrected: tail.corrected + restored, ..tail })
}

fn replay(file: OpenFile, mut head: SegmentHead, twin_size: u64) -> Result<Tail, Error> {
    let roll = head.join(&file)?.into();
    let mut tail = replay_batches(file, head, roll, twin_size)?;
    if let Some(rolls) = tail.catalog.rolls.filter(|it| Some(it.newest) != it.of_head) {
        tail.roll = Roll::read(&tail.file.dir, rolls.newest)?.into();
    }
    Ok(tail)
}

fn replay_batches(
    file: OpenFile,
    SegmentHead { catalog, end, .. }: SegmentHead,
    roll: Arc<Roll>,
    twin_size: u64,
) -> Result<Tail, Error> {
    let mut tail = Tail {
        roll,
        records: Records::of_head(file.name.number(), file.read(0, end)?),
        twin_size,
        has_more: false,
        file,
        catalog,
        appends: 0,
        last_batch: end..end,
        is_capped: true,
        corrected: 0,
        suspects: Vec::new(),
        abandoned: None,
    };
    loop {
        let offset = tail.last_batch.end;
        let batch = match unless_damaged(batch::read(&tail.file, offset))? {
            Some(batch) if batch.spoilt.is_empty() || tail.twin_goes_on() => batch,
            _ if !batch::any_after(&tail.file, offset)? && !tail.twin_goes_on() => return Ok(tail),
            Some(batch) => batch,
            None => {
                let Some(batch) = batch::correct(&tail.file, offset)? else {
                    return Ok(Tail { has_more: true, ..tail });
                };
                tail.corrected += 1;
                batch
            }
        };
        tail.records.push(&batch.record);
        if !batch.spoilt.is_empty() {
            tail.suspects.push(tail.file.name);
        }
        for (group, change) in &batch.changes {
            tail.catalog.apply(*group, change).map_err(|rule| tail.file.unreadable(rule))?;
            tail.appends += usize::from(matches!(change, Change::Append { .. }));
        }
        (tail.last_batch, tail.is_capped) = (offset..batch.end, batch.changes.is_empty());
    }
}

impl Tail {
    /// Whether the twin has a trace of anything after the last good batch.
    fn twin_goes_on(&self) -> bool {
        self.twin_size > self.records.end()
    }

    /// Whether the twin reaches the end of the last good batch's record.
    fn is_in_twin(&self) -> bool {
        self.twin_size >= self.records.end()
    }

    /// What the next segment starts with.
    fn next_catalog(&self) -> Catalog {
        let mut catalog = self.catalog.clone();
        catalog.seal(self.file.name.number());
        catalog
    }

    /// Whether other stores may have the same numbers. A restored one shows by its missing twin.
    pub fn is_inherited(&self) -> bool {
        self.file.name.number() < FIRST_OWN_SEGMENT || self.twin_size == 0
    }

    /// Makes the disk hold exactly what was replayed. Returns how many torn bytes it dropped.
    pub fn settle(&mut self) -> Result<u64, Error> {
        let OpenFile { dir, file, name } = &self.file.clone();
        let Range { start, end } = self.last_batch;
        let rest = file.size()? - end;
        // Only the twin can show that a block which cannot be read held no acknowledged batch.
        let rest = match self.is_in_twin() {
            true => self.file.read_what_is_left(end, rest)?,
            false => self.file.read(end, rest)?,
        };
        let torn = rest.iter().rposition(|byte| *byte != 0).map_or(0, |last| last as u64 + 1);
        // A single bit among zeros is a flip in the padding. Even a batch's first byte has more.
        let may_be_a_batch = rest.iter().map(|it| u64::from(it.count_ones())).sum::<u64>() > 1;
        if may_be_a_batch && self.abandoned.is_none() && self.twin_size == 0 {
            return Err(self.file.damaged(format_args!(
                "its last batch is spoilt, and it has no twin to tell whether that was confirmed. \
                 If a power cut or a full disk broke off that write, keep a copy of the file and cut it to {end} bytes"
            )));
        }
        // After a failed fsync, Linux keeps the pages readable but marks them clean, so syncing
        // again would not save them. Writing them again does.
        if !self.is_in_twin() {
            self.file.put_back(start, &self.file.read(start, end - start)?)?;
        }
        let boundary = end.next_multiple_of(BLOCK as u64);
        dir.unread.forget(*name, boundary, u64::MAX);
        if end < boundary && dir.unread.overlaps(*name, end, 1) {
            self.step_over_last_block(boundary)?;
        } else {
            file.truncate(end)?;
            file.sync()?;
            if_there_is_room(self.records.settle(dir))?;
        }
        if let Some(successor) = self.abandoned {
            // A twin by itself would stand for a segment that was lost.
            dir.remove(FileName::Twin(successor.number()))?;
            dir.sync()?;
            dir.remove(successor)?;
        }
        dir.sync()?;
        Ok(if self.abandoned.is_some() { 0 } else { torn })
    }

    /// Nothing can be added to a block that cannot be read, so the log goes on at the `boundary` after it. A batch
    /// without changes fills the gap, and only the twin has its header until that block can be written.
    fn step_over_last_block(&mut self, boundary: u64) -> Result<(), Error> {
        let OpenFile { dir, file, name } = &self.file;
        let (filler, record) = Batch::filler(name.number(), self.last_batch.end);
        let (within, past) = filler.bytes().split_at((boundary - filler.offset) as usize);
        if file.size()? > boundary {
            file.truncate(boundary)?;
        }
        file.write_at(boundary, past)?;
        file.sync()?;
        self.records.push(&record);
        self.records.settle(dir)?;
        self.file.put_back(filler.offset, within)?;
        (self.last_batch, self.is_capped) = (filler.offset..filler.end(), true);
        Ok(file.sync()?)
    }
}
