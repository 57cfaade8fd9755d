//! Finds where the log ends, and tells a torn tail from damage.
//!
//! A batch is written only after the one before it was synced. So a crash can spoil the last batch
//! alone, and a bad batch with a later one behind it is damage. Recovery only overwrites, shortens and
//! removes files, so it works on a full disk, and it changes nothing until it has found no damage.

use super::{batch, sealed::Sealed};
use crate::Error;
use crate::catalog::{Catalog, Change, Groups};
use crate::files::{Dir, Name, OpenFile, PREAMBLE_BYTES};
use std::collections::BTreeSet;
use std::ops::Range;

/// The log as it was found.
pub struct Tail {
    pub file: OpenFile,
    pub catalog: Catalog,
    pub appends: usize,
    /// The last good batch. With none, this is empty and lies at the end of the head.
    pub last_batch: Range<u64>,
    /// A successor whose creation may not have finished.
    abandoned: Option<Name>,
}

/// Replays the tail segment, or returns `None` if the store is new.
pub fn find_tail(dir: &Dir, names: &BTreeSet<Name>) -> Result<Option<Tail>, Error> {
    let Some(&newest) = names.range(..=Name::Segment(u64::MAX)).next_back() else {
        return match names.iter().find(|name| **name != Name::Draft(0)) {
            Some(orphan) => Err(dir.damaged(*orphan, "the log that it belongs to is missing")),
            None => Ok(None),
        };
    };
    let tail = replay(dir.open(newest)?)?;
    if Sealed::open(tail.file.clone()).is_ok() {
        return Err(dir.damaged(Name::Segment(newest.number() + 1), "it is missing"));
    }
    let previous = newest.number().checked_sub(1).map(Name::Segment);
    let Some(previous) = previous.filter(|name| tail.last_batch.is_empty() && names.contains(name))
    else {
        return Ok(Some(tail));
    };
    // With no batch in the newest segment, the seal before it may be torn or only in the page cache.
    // Step back; the next write will roll over again.
    let mut sealed = replay(dir.open(previous)?)?.catalog;
    sealed.seal(previous.number());
    if sealed.groups != tail.catalog.groups {
        return Err(dir.damaged(previous, "it does not end where the next segment begins"));
    }
    Ok(Some(Tail { abandoned: Some(newest), ..replay(dir.open(previous)?)? }))
}

fn replay(file: OpenFile) -> Result<Tail, Error> {
    let (groups, head_end): (Groups, _) = file.decode(PREAMBLE_BYTES)?;
    let catalog = Catalog::new(groups, file.name.number()).map_err(|rule| file.unreadable(rule))?;
    let last_batch = head_end..head_end;
    let mut tail = Tail { file, catalog, appends: 0, last_batch, abandoned: None };
    loop {
        let offset = tail.last_batch.end;
        let (changes, end) = match batch::read(&tail.file, offset) {
            Err(Error::Damaged { .. }) if !batch::any_after(&tail.file, offset)? => {
                return Ok(tail);
            }
            other => other?,
        };
        for (group, change) in &changes {
            tail.catalog.apply(*group, change).map_err(|rule| tail.file.unreadable(rule))?;
            tail.appends += usize::from(matches!(change, Change::Append { .. }));
        }
        tail.last_batch = offset..end;
    }
}

impl Tail {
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
