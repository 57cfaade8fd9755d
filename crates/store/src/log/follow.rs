//! Reads a segment by its batches, without its seal or its twin. It writes nothing.

use super::batch;
use super::recover::{SegmentHead, read_head_with_any_roll};
use crate::catalog::{Catalog, Change, Extent};
use crate::files::{Dir, FileName, OpenFile};
use crate::{Error, GroupId, unless_damaged};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// A segment, as far as its batches can be followed.
pub struct Followed {
    /// The catalog that the next segment would begin with.
    pub next: Catalog,
    /// Whether nothing follows its last batch. Damage seldom ends a segment exactly there.
    pub ends_cleanly: bool,
}

pub fn follow(dir: &Dir, segment: u64) -> Result<Followed, Error> {
    let file = dir.open(FileName::Segment(segment))?;
    let SegmentHead { mut catalog, end: start, .. } = read_head_with_any_roll(&file)?;
    let mut end = start;
    while let Some(batch) = unless_damaged(batch::read(&file, end))? {
        for (group, change) in &batch.changes {
            catalog.apply(*group, change).map_err(|rule| file.unreadable(rule))?;
        }
        end = batch.end;
    }
    catalog.seal(segment);
    let rest = unless_damaged(file.read(end, file.file.size()? - end))?;
    let ends_cleanly = end > start && rest.is_some_and(|rest| rest.iter().all(|it| *it == 0));
    Ok(Followed { next: catalog, ends_cleanly })
}

/// Each group's entries in all the batches that can be read, without those that a later one of them replaces.
///
/// No damage lies within a run, so its entries were once of one log. Runs are in order, and do not overlap.
pub fn runs(file: &OpenFile) -> Result<BTreeMap<GroupId, Vec<Extent>>, Error> {
    let (mut all, mut unbroken) = (BTreeMap::<_, Vec<Extent>>::new(), BTreeSet::new());
    let mut next = batch::first_after(file, 0)?;
    while let Some(offset) = next {
        let Some(batch) = unless_damaged(batch::read(file, offset))? else {
            unbroken.clear();
            next = batch::first_after(file, offset)?;
            continue;
        };
        for (group, change) in batch.changes {
            let runs = all.entry(group).or_default();
            match change {
                Change::Append { index, location } => {
                    cut(runs, index);
                    let follows = |it: &Extent| it.first_index + it.locations.len() as u64 == index;
                    if unbroken.insert(group) || !runs.last().is_some_and(follows) {
                        runs.push(Extent { first_index: index, locations: Arc::default() });
                    }
                    let last = runs.last_mut().expect("there is one by now");
                    Arc::make_mut(&mut last.locations).push(location);
                }
                Change::Truncate { from } => {
                    cut(runs, from);
                    unbroken.remove(&group);
                }
                Change::Drop | Change::InstallBase(_) => runs.clear(),
                _ => {}
            }
        }
        next = Some(batch.end);
    }
    Ok(all)
}

fn cut(runs: &mut Vec<Extent>, from: u64) {
    while runs.pop_if(|it| it.first_index >= from).is_some() {}
    if let Some(last) = runs.last_mut() {
        Arc::make_mut(&mut last.locations).truncate((from - last.first_index) as usize);
    }
}
