//! Reads a segment by its batches, without its seal or its twin. It writes nothing.

use super::batch;
use super::recover::{SegmentHead, read_head};
use crate::catalog::{Catalog, Extents};
use crate::files::{Dir, FileName};
use crate::{Error, unless_damaged};

/// A segment, as far as its batches can be followed.
pub struct Followed {
    /// What its successor would begin with.
    pub next: Catalog,
    pub extents: Extents,
    /// Whether nothing follows its last batch. Damage seldom ends a segment exactly there.
    pub ends_cleanly: bool,
}

pub fn follow(dir: &Dir, segment: u64) -> Result<Followed, Error> {
    let file = dir.open(FileName::Segment(segment))?;
    let SegmentHead { mut catalog, end: start } = read_head(&file)?;
    let mut end = start;
    while let Some(batch) = unless_damaged(batch::read(&file, end))? {
        for (group, change) in &batch.changes {
            catalog.apply(*group, change).map_err(|rule| file.unreadable(rule))?;
        }
        end = batch.end;
    }
    let extents = catalog.seal(segment);
    let rest = unless_damaged(file.read(end, file.file.size()? - end))?;
    let ends_cleanly = end > start && rest.is_some_and(|rest| rest.iter().all(|it| *it == 0));
    Ok(Followed { next: catalog, extents, ends_cleanly })
}
