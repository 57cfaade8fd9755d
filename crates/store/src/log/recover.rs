//! Finds where the log ends, and tells a torn tail from damage.
//!
//! A batch is written only after the one before it was synced. So a crash can spoil the last batch
//! alone, and a bad batch with a later one behind it is damage. After a mere crash, recovery only
//! overwrites, shortens and removes files, so it works on a full disk.
//!
//! A damaged entry keeps its place, to be fetched later. Damage to the changes themselves, if it
//! cannot be corrected, ends the log there: the store is then an older copy of itself.

use super::batch;
use super::sealed::Sealed;
use super::write::encode_head;
use crate::backfill::FIRST_COPIED_SEGMENT;
use crate::catalog::{Catalog, Change, Groups, decode_groups};
use crate::files::{Dir, FileName, OpenFile, PREAMBLE_BYTES};
use crate::{Error, unless_damaged};
use std::collections::BTreeSet;
use std::ops::Range;

/// The log as it was found.
pub struct Tail {
    pub file: OpenFile,
    pub catalog: Catalog,
    pub appends: usize,
    /// The last good batch. With none, this is empty and lies at the end of the head.
    pub last_batch: Range<u64>,
    /// Whether that batch changes nothing, so that every change has a later batch behind it.
    pub is_capped: bool,
    /// Whether durable changes once followed it, which can no longer be read.
    pub is_cut_short: bool,
    pub corrected: u64,
    /// Segments that need a closer look.
    pub suspects: Vec<FileName>,
    /// A successor whose creation may not have finished.
    abandoned: Option<FileName>,
}

/// Replays the tail segment, or returns `None` if the store is new.
pub fn find_tail(dir: &Dir, names: &BTreeSet<FileName>) -> Result<Option<Tail>, Error> {
    let Some(&newest) = names.range(..FileName::Segment(FIRST_COPIED_SEGMENT)).next_back() else {
        return match names.iter().find(|name| **name != FileName::Draft(0)) {
            Some(orphan) => Err(dir.damaged(*orphan, "the log that it belongs to is missing")),
            None => Ok(None),
        };
    };
    let (file, in_preamble) = dir.open_or_correct(newest)?;
    let (head, in_head) = head_or_rebuild(&file)?;
    let mut tail = replay(file, head)?;
    tail.corrected += u64::from(in_preamble) + u64::from(in_head);
    // A segment is sealed only once it has a successor.
    tail.is_cut_short |= Sealed::open(tail.file.clone()).is_ok();
    let previous = newest.number().checked_sub(1).map(FileName::Segment);
    let is_unused = tail.last_batch.is_empty() && !tail.is_cut_short;
    let Some(previous) = previous.filter(|name| is_unused && names.contains(name)) else {
        return Ok(Some(tail));
    };
    // With no batch in the newest segment, the seal before it may be torn or only in the page cache.
    // Step back; the next write will roll over again.
    let sealed = unless_damaged(replay_named(dir, previous))?.map(Tail::into_next_groups);
    if sealed.as_ref() != Some(&tail.catalog.groups) {
        tail.suspects.push(previous);
        return Ok(Some(tail));
    }
    Ok(Some(Tail { abandoned: Some(newest), ..replay_named(dir, previous)? }))
}

/// The catalog at the start of a segment, and the offset of the first batch.
pub struct SegmentHead {
    pub catalog: Catalog,
    pub end: u64,
}

pub fn read_head(file: &OpenFile) -> Result<SegmentHead, Error> {
    let (payload, end) = file.frame(PREAMBLE_BYTES)?;
    if payload.is_empty() {
        return Err(file.damaged("it was rewritten, and has no batches"));
    }
    let groups =
        decode_groups(&payload).map_err(|why| file.unreadable(format!("its catalog: {why}")))?;
    let catalog = Catalog::new(groups, file.name.number()).map_err(|rule| file.unreadable(rule))?;
    Ok(SegmentHead { catalog, end })
}

/// Reads the head, and says whether it first had to be corrected or derived from the segment before.
pub fn head_or_rebuild(file: &OpenFile) -> Result<(SegmentHead, bool), Error> {
    if let Some(frame) = unless_damaged(file.frame_or_correct(PREAMBLE_BYTES))? {
        return Ok((read_head(file)?, frame.was_corrected));
    }
    let segment = file.name.number();
    let groups = match segment.checked_sub(1).map(FileName::Segment) {
        None => Groups::new(),
        Some(previous) => {
            let previous = replay_named(&file.dir, previous)?;
            if Sealed::open(previous.file.clone())?.start() != previous.last_batch.end {
                return Err(file.damaged("its catalog is corrupt, and so is the segment before"));
            }
            previous.into_next_groups()
        }
    };
    file.overwrite(PREAMBLE_BYTES, &encode_head(segment, &groups)[PREAMBLE_BYTES as usize..])?;
    Ok((read_head(file)?, true))
}

fn replay_named(dir: &Dir, segment: FileName) -> Result<Tail, Error> {
    let file = dir.open(segment)?;
    replay(file.clone(), read_head(&file)?)
}

fn replay(file: OpenFile, SegmentHead { catalog, end }: SegmentHead) -> Result<Tail, Error> {
    let mut tail = Tail {
        file,
        catalog,
        appends: 0,
        last_batch: end..end,
        is_capped: true,
        is_cut_short: false,
        corrected: 0,
        suspects: Vec::new(),
        abandoned: None,
    };
    loop {
        let offset = tail.last_batch.end;
        let batch = match unless_damaged(batch::read(&tail.file, offset))? {
            Some(batch) if batch.spoilt.is_empty() => batch,
            _ if !batch::any_after(&tail.file, offset)? => return Ok(tail),
            Some(batch) => batch,
            None => {
                let Some(batch) = batch::correct(&tail.file, offset)? else {
                    return Ok(Tail { is_cut_short: true, ..tail });
                };
                tail.corrected += 1;
                batch
            }
        };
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
    /// What the next segment starts with.
    fn into_next_groups(mut self) -> Groups {
        self.catalog.seal(self.file.name.number());
        self.catalog.groups
    }

    /// Makes the disk hold exactly what was replayed. Returns how many torn bytes it dropped.
    pub fn settle(&self) -> Result<u64, Error> {
        let OpenFile { dir, file, .. } = &self.file;
        let Range { start, end } = self.last_batch;
        let rest = self.file.read(end, file.size()? - end)?;
        let torn = rest.iter().rposition(|byte| *byte != 0).map_or(0, |last| last as u64 + 1);
        // After a failed fsync, Linux keeps the pages readable but marks them clean, so syncing
        // again would not save them. Writing them again does.
        file.write_at(start, &self.file.read(start, end - start)?)?;
        file.truncate(end)?;
        file.sync()?;
        if let Some(successor) = self.abandoned {
            dir.remove(successor)?;
        }
        dir.sync()?;
        Ok(if self.abandoned.is_some() { 0 } else { torn })
    }
}
