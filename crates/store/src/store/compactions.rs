//! Frees the room of entries that are no longer kept, in segments that other entries keep on the disk.
//!
//! Segments are shared, and are deleted only when no group needs them. Groups normally let a segment
//! go at about the same time, so rewriting it for the last of them would be waste. But a group is *held
//! back* if its state refers to entries that are long past the retention, and a segment that only such
//! groups need is rewritten without the rest. It goes at the scrubber's pace, and in its place.
//!
//! A group that is dropped leaves its entries in every segment. The scrubber reads them all in any case, so it
//! reports the segments in which such entries take much room. Nothing of that has to outlast a restart.
//!
//! The scrubber also reports each segment that a release before 0.9.0 copied or rewrote. Such a segment has no
//! labels, so its entries would be lost with its seal and its twin. It is rewritten with labels when there is
//! room to spare. That needs no peer, and the files themselves show how far it has come.

use super::{Background, Store};
use crate::backfill::FIRST_COPIED_SEGMENT;
use crate::catalog::Group;
use crate::files::FileName;
use crate::garbage::Fence;
use crate::job::Work;
use crate::log::{Cause, Compaction, Sealed};
use crate::repair::STEP_BYTES;
use crate::{Error, GroupId, unless_damaged};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// A group is held back if it keeps this many checkpoints that are past the retention, beside its base.
const OVERDUE_CHECKPOINTS: usize = 3;
/// A segment is rewritten once groups that are gone have one part in so many of its entries' bytes.
const PARTS_FOR_THE_GONE: u64 = 8;
/// The last two segments cannot be rewritten. They are ended early to free this part of a full segment.
const PARTS_FOR_A_ROLLOVER: u64 = 16;
/// A segment with this much to free has the scrubber hurry, since the others are likely to have as much.
const HURRYING_BYTES: u64 = 16 << 20;
/// An entry's label, and its location in the seal and in the twin.
const FRAMING_BYTES_PER_ENTRY: u64 = 64;
const CANDIDATES_PER_CALL: usize = 64;

#[derive(Default)]
pub(super) struct Compactions {
    held_back: BTreeSet<GroupId>,
    /// Segments that only the groups which are held back may still need.
    candidates: BTreeSet<u64>,
    /// Segments in which groups that are gone take much room, each with the bytes of the others.
    deserted: BTreeMap<u64, u64>,
    /// The scrubber hurries until it has finished this many passes.
    pub hurries_until_pass: u64,
    /// Segments in which the scrubber has found no labels.
    pub unlabelled: BTreeSet<u64>,
    /// For a store that [sheds states](super::Options::sheds_states): all before this one have been candidates.
    shed_before: u64,
    /// The new file lacks what was trimmed before the fence, so it waits for that to be final.
    under_way: Option<(Compaction, Fence)>,
}

impl Compactions {
    pub fn note_trim(&mut self, id: GroupId, group: &Group, before_time_ms: u64) {
        let overdue = group.checkpoints.iter().filter(|file| file.time_ms < before_time_ms);
        if overdue.count() < OVERDUE_CHECKPOINTS {
            self.held_back.remove(&id);
        } else if self.held_back.insert(id) {
            self.candidates.extend(group.spans.iter().flat_map(|span| span.segments.clone()));
        }
    }

    /// Takes files that one group has let go, and another still needs.
    pub fn note_shared(&mut self, segments: Vec<FileName>) {
        if !self.held_back.is_empty() {
            self.candidates.extend(segments.into_iter().map(FileName::number));
        }
    }
}

impl Store {
    /// Takes the bytes of each group's entries in a segment that the scrubber has read.
    pub(super) fn note_shares(
        &mut self,
        segment: u64,
        shares: impl Iterator<Item = (GroupId, u64)>,
    ) {
        let (mut gone, mut kept) = (0, 0);
        for (id, bytes) in shares {
            *(if self.group(id).is_none() { &mut gone } else { &mut kept }) += bytes;
        }
        let is_recent = self.log.tail().is_some_and(|(tail, ..)| is_recent(segment, tail.number()));
        let least = if is_recent { self.options.segment_bytes / PARTS_FOR_A_ROLLOVER } else { 0 };
        if segment < FIRST_COPIED_SEGMENT
            && gone > least
            && gone * PARTS_FOR_THE_GONE >= gone + kept
        {
            self.compactions.deserted.insert(segment, kept);
            if gone >= HURRYING_BYTES {
                self.compactions.hurries_until_pass = self.health().scrub_passes + 2;
            }
        }
    }

    /// The rewrite of the oldest deserted segment. One that cannot be rewritten now is reported again in the next pass.
    fn next_deserted(&mut self, tail: u64) -> Option<Compaction> {
        let (&segment, &kept_bytes) = self.compactions.deserted.first_key_value()?;
        let is_possible =
            self.free_bytes().is_ok_and(|free| free / 2 > kept_bytes) && self.may_rewrite(segment);
        if is_possible && is_recent(segment, tail) {
            self.log.roll_over_unless_under_way();
            return None;
        }
        self.compactions.deserted.remove(&segment);
        is_possible.then(|| Compaction::new(segment, self.kept_by_each(segment), Cause::Desertion))
    }

    /// The rewrite of the oldest segment without labels. The next pass reports it again if it cannot be rewritten now.
    fn next_unlabelled(&mut self) -> Option<Compaction> {
        let tail = self.log.tail()?.0.number();
        let segment = self.compactions.unlabelled.pop_first()?;
        let is_possible = self.log.catalog.needs_segment(segment)
            && self.may_rewrite(segment)
            && self.has_room_for_labels(segment);
        if is_possible && segment < FIRST_COPIED_SEGMENT && is_recent(segment, tail) {
            self.log.roll_over_unless_under_way();
            return None;
        }
        is_possible.then(|| Compaction::for_labels(segment))
    }

    /// Whether the disk can spare the room for a copy of this segment with labels.
    pub(super) fn has_room_for_labels(&self, segment: u64) -> bool {
        let sealed = self.dir.open(FileName::Segment(segment)).and_then(Sealed::open);
        sealed.is_ok_and(|sealed| {
            let entries: u64 = sealed.ranges().map(|(_, it)| it.end - it.start).sum();
            let bytes = sealed.start() + entries * FRAMING_BYTES_PER_ENTRY;
            self.dir.can_spare(bytes).unwrap_or(false)
        })
    }

    fn may_rewrite(&self, segment: u64) -> bool {
        !self.is_suspect(FileName::Segment(segment)) && self.withheld().all(|(it, _)| it != segment)
    }

    fn kept_by_each(&self, segment: u64) -> Vec<(GroupId, Range<u64>)> {
        let needing =
            self.log.catalog.groups.iter().filter(|(_, it)| it.span_with(segment).is_some());
        needing.map(|(id, _)| (*id, self.log.kept_in(segment, *id))).collect()
    }

    pub(super) fn place_compaction(&mut self) -> Option<(Background, Work)> {
        if self.compactions.under_way.is_none() {
            let compaction = self.next_compaction().or_else(|| self.next_unlabelled())?;
            self.compactions.under_way = Some((compaction, self.garbage.fence(self.staged())));
        }
        let is_held = |segment| self.garbage.is_held(FileName::Segment(segment));
        let is_ready = |(it, fence): &mut (Compaction, Fence)| {
            !it.is_written() || fence.is_passed() && !is_held(it.segment)
        };
        let is_due = self.repairs.is_scrubber_due();
        let (compaction, fence) =
            self.compactions.under_way.take_if(|it| is_due && is_ready(it))?;
        if !self.log.catalog.needs_segment(compaction.segment) {
            self.end_compaction(&compaction);
            return None;
        }
        Some((Background::Compacting(fence), Work::Compact(compaction.into())))
    }

    fn next_compaction(&mut self) -> Option<Compaction> {
        let (sheds_states, tail) = (self.options.sheds_states, self.log.tail()?.0.number());
        if let Some(compaction) = self.next_deserted(tail) {
            return Some(compaction);
        }
        let Compactions { candidates, shed_before, .. } = &mut self.compactions;
        if sheds_states && *shed_before < tail {
            let sealed = std::mem::replace(shed_before, tail)..tail;
            let spans = self.log.catalog.groups.values().flat_map(|it| it.spans.iter());
            candidates
                .extend(spans.flat_map(|it| it.segments.clone()).filter(|it| sealed.contains(it)));
        }
        for _ in 0..CANDIDATES_PER_CALL {
            let oldest = *self.compactions.candidates.first()?;
            let segment = (!is_recent(oldest, tail)).then_some(oldest)?;
            self.compactions.candidates.remove(&segment);
            let kept = self.kept_by_each(segment);
            if !kept.is_empty()
                && kept
                    .iter()
                    .all(|(id, _)| sheds_states || self.compactions.held_back.contains(id))
                && !self.is_suspect(FileName::Segment(segment))
            {
                let cause = if sheds_states { Cause::OldStates } else { Cause::Retention };
                return Some(Compaction::new(segment, kept, cause));
            }
        }
        None
    }

    pub(super) fn finish_compaction(
        &mut self,
        compaction: Compaction,
        result: Result<bool, Error>,
    ) -> Result<(), Error> {
        let Some(Background::Compacting(fence)) = self.background.take() else {
            panic!("the job is another store's");
        };
        let bytes = if matches!(result, Ok(false)) { STEP_BYTES } else { 0 };
        self.repairs.charge_scrubber(self.options.scrub, bytes);
        match result {
            Ok(false) => self.compactions.under_way = Some((compaction, fence)),
            Ok(true) => {
                self.log.close_sealed_segments();
                self.repairs.forget_progress_in(FileName::Segment(compaction.segment));
            }
            Err(error) => {
                self.end_compaction(&compaction);
                // Nothing waits for it, so a full disk need not hold up the log.
                match error {
                    Error::Full if compaction.segment >= FIRST_COPIED_SEGMENT => {}
                    Error::Full => _ = self.compactions.candidates.insert(compaction.segment),
                    error => _ = unless_damaged::<()>(Err(error))?,
                }
            }
        }
        Ok(())
    }

    /// Ends any compaction of this segment, since its repair would use the same draft.
    pub(super) fn call_off_compaction_of(&mut self, name: FileName) {
        let is_it = |(it, _): &mut (Compaction, _)| FileName::Segment(it.segment) == name;
        if let Some((compaction, _)) = self.compactions.under_way.take_if(is_it) {
            self.end_compaction(&compaction);
        }
    }

    fn end_compaction(&mut self, compaction: &Compaction) {
        self.garbage.discard([FileName::Draft(compaction.segment)]);
    }
}

/// Whether this is the tail, or the segment before it, into which recovery may step back.
fn is_recent(segment: u64, tail: u64) -> bool {
    segment + 1 >= tail
}
