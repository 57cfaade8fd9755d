//! What the caller can do for a segment that has lost its seal, since only it knows what entries mean.

use super::{Background, Mending, Store};
use crate::files::FileName;
use crate::log::{Rewrite, read_head};
use crate::repair::Repair;
use crate::{Error, GroupId, Want, unless_damaged};
use std::ops::Range;

/// How many later segments' heads are tried for a group's state. Each costs a read on the caller's thread.
const MOST_HEADS_TRIED: usize = 64;

/// Entries that consecutive batches of a damaged segment still show. A batch that is lost may have replaced the later ones.
#[derive(Clone, Debug)]
pub struct Salvage {
    segment: u64,
    /// The group whose entries these are.
    pub group: GroupId,
    /// The indexes of the entries that the log needs.
    pub indexes: Range<u64>,
    /// The index of the group's last entry in that segment, as it was sealed.
    pub last_lost: u64,
}

impl Store {
    fn rewrites(&self) -> impl Iterator<Item = (u64, &Rewrite)> {
        self.repairs.open.iter().filter_map(|(name, repair)| match repair {
            Repair::Segment { rewrite, .. } => Some((name.number(), rewrite)),
            _ => None,
        })
    }

    /// The salvage that awaits the caller's judgement. Give each to [`Store::prove_salvage`].
    pub fn unjudged_salvage(&self) -> Vec<Salvage> {
        let parts = self.rewrites().flat_map(|(n, it)| it.parts.iter().map(move |part| (n, part)));
        let found = parts.flat_map(|(segment, (&group, part))| {
            let last_lost = part.until().saturating_sub(1);
            part.unjudged().map(move |indexes| Salvage { segment, group, indexes, last_lost })
        });
        found.collect()
    }

    /// Reads one entry of a salvage, unless it is damaged.
    pub fn salvaged(&self, salvage: &Salvage, index: u64) -> Result<Option<Vec<u8>>, Error> {
        let rewrite = self.rewrites().find(|it| it.0 == salvage.segment);
        let place = rewrite.and_then(|it| it.1.parts.get(&salvage.group)?.salvaged(index));
        let Some(place) = place else { return Ok(None) };
        let file = self.dir.unsuspecting().open_unchecked(FileName::Segment(salvage.segment));
        unless_damaged(file.and_then(|file| place.read(&file, salvage.group, index)))
    }

    /// Has the salvaged entries before `until` kept. The caller must know them to be of the group's present log.
    pub fn prove_salvage(&mut self, salvage: &Salvage, until: u64) {
        let repair = self.repairs.open.get_mut(&FileName::Segment(salvage.segment));
        if let Some(Repair::Segment { rewrite, .. }) = repair
            && let Some(part) = rewrite.parts.get_mut(&salvage.group)
        {
            part.prove_until(salvage.indexes.start, until);
        }
    }

    /// Whether the first entry that is wanted cannot be lent now, and yet may be once a segment is rewritten.
    pub fn may_salvage(&self, group: GroupId, want: &Want) -> bool {
        let is_on_lane = matches!(
            self.background,
            Some(Background::Mending(Mending::Repairing { name: FileName::Segment(_), .. }))
        );
        let entries = want.entries();
        !entries.is_empty()
            && (is_on_lane || self.rewrites().any(|it| it.1.may_salvage(group, entries.start)))
    }

    /// The group's state as it was when the segment that lacks these entries had been sealed. Every later
    /// segment begins with a copy.
    pub fn state_after(&self, group: GroupId, want: &Want) -> Result<Option<Vec<u8>>, Error> {
        let lacks = |it: &Rewrite| {
            it.parts.get(&group).filter(|it| it.until() == want.entries().end).map(drop)
        };
        let lost = self.rewrites().filter(|it| lacks(it.1).is_some()).map(|it| it.0).max();
        let (Some(lost), Some((tail, ..))) = (lost, self.log.tail()) else { return Ok(None) };
        let (dir, after) = (self.dir.unsuspecting(), FileName::Segment(lost));
        let later = dir.list()?.into_iter().filter(|name| after < *name && *name <= tail);
        for name in later.take(MOST_HEADS_TRIED) {
            if let Some(mut head) = unless_damaged(dir.open(name).and_then(|it| read_head(&it)))? {
                return Ok(head.catalog.groups.remove(&group).map(|it| it.state));
            }
        }
        Ok(None)
    }
}
