//! Which entries a segment is relied on for, as far as can be told without trusting it.

use super::{Location, Log, Spoilt};
use crate::{Error, GroupId};
use std::ops::Range;

impl Log {
    /// A range that includes every entry of the group that is read from this segment. Finding it reads nothing.
    pub fn kept_in(&self, segment: u64, id: GroupId) -> Range<u64> {
        let Some(group) = self.catalog.groups.get(&id) else { return 0..0 };
        if let Some(copied) = group.copied_into(segment) {
            return copied;
        }
        // Its own segments may still hold entries that it has trimmed and then copied again.
        let first = group.first_index().max(group.copied.last().map_or(0, |it| it.indexes.end));
        let mut end = group.last_index + 1;
        for (newer, extent) in self.unsealed_extents(id) {
            if newer == segment {
                return extent.first_index.max(first)..end;
            }
            end = end.min(extent.first_index);
        }
        let Some(at) = group.span_with(segment) else { return 0..0 };
        let end = group.spans.get(at + 1).map_or(end, |next| end.min(next.first_index));
        group.spans[at].first_index.max(first)..end
    }

    /// The group's kept entries that a sealed segment says it holds.
    pub fn held_in(&self, segment: u64, id: GroupId) -> Result<Range<u64>, Error> {
        let kept = self.kept_in(segment, id);
        if kept.is_empty() {
            return Ok(kept);
        }
        let held = self.sealed.get(segment)?.indexes(id)?;
        Ok(held.start.max(kept.start)..held.end.min(kept.end))
    }

    /// Reads one entry from a sealed segment, even if it is withheld.
    pub fn entry_in(&self, segment: u64, id: GroupId, index: u64) -> Result<Vec<u8>, Error> {
        self.sealed.get(segment)?.entry(id, index)
    }

    /// False if the entry is known to have been trimmed or replaced.
    pub fn may_keep_at(&self, segment: u64, &Spoilt { group, index, location }: &Spoilt) -> bool {
        let is_past_seal =
            |sealed: Option<Range<u64>>| sealed.is_some_and(|it| !it.contains(&index));
        let is_elsewhere = |(_, found): (_, Vec<Location>)| found[0].offset != location.offset;
        let is_sealed = self.tail.as_ref().is_some_and(|tail| segment < tail.name.number());
        self.kept_in(segment, group).contains(&index)
            && !(is_sealed && self.sealed.indexes(segment, group).is_ok_and(is_past_seal))
            && !self.entries(group).locations(segment, index, 1).is_ok_and(is_elsewhere)
    }

    /// The groups of which a sound segment lacks entries that it must hold.
    pub fn lacking_in(&self, segment: u64) -> Result<Vec<GroupId>, Error> {
        let mut groups = Vec::new();
        for (id, needed) in self.ranges_in(segment)? {
            let covers = |it: Range<u64>| it.start <= needed.start && needed.end <= it.end;
            if !self.sealed.indexes(segment, id)?.is_some_and(|it| needed.is_empty() || covers(it))
            {
                groups.push(id);
            }
        }
        Ok(groups)
    }

    /// The entries of each group that a sealed segment must hold: those between its neighbours'.
    ///
    /// If a neighbour is unreadable too, its entries are included, and either may end up with them.
    pub fn ranges_in(&self, segment: u64) -> Result<Vec<(GroupId, Range<u64>)>, Error> {
        let sealed_before = self.tail.as_ref().map_or(0, |tail| tail.name.number());
        let mut ranges = Vec::new();
        for (&id, group) in &self.catalog.groups {
            ranges.extend(group.copied_into(segment).map(|copied| (id, copied)));
            let Some(at) = group.span_with(segment) else { continue };
            let (first, last) = group.spans[at].segments.clone().into_inner();
            let nearest = |segments: &mut dyn Iterator<Item = u64>| {
                segments
                    .map(|it| self.sealed.indexes(it, id))
                    .find_map(Result::transpose)
                    .transpose()
            };
            let kept = self.kept_in(segment, id);
            let Range { start, end } = match self.sealed.indexes(segment, id)? {
                // A peer's segment may hold less than lies between this store's own.
                Some(own) => {
                    let next = nearest(&mut (segment + 1..(last + 1).min(sealed_before)).take(1))?;
                    let end = next.map_or(own.end, |it| it.start.max(own.end));
                    let start = if segment == first { 0 } else { own.start };
                    start..if segment == last { u64::MAX } else { end }
                }
                None => {
                    let before = nearest(&mut (first..segment).rev())?;
                    let after = nearest(&mut (segment + 1..(last + 1).min(sealed_before)))?;
                    before.map_or(0, |it| it.end)..after.map_or(u64::MAX, |it| it.start)
                }
            };
            let end = end.min(kept.end);
            ranges.push((id, start.max(kept.start).min(end)..end));
        }
        Ok(ranges)
    }
}
