//! Whether a bookmark still means what it did when it was given out.
//!
//! A rollback gives outcome numbers out again. An executor has seen up to 900; the disks go back to
//! 700; the shard recovers and reaches 1000. Resuming after 900 would skip two hundred approvals in
//! silence. So each generation records how far the log of the one before had come.
//!
//! The count alone is not enough. A cut-off leader of term 4 logs outcomes up to 950, term 5 commits
//! others up to 900, and the rollback brings term 4's back. So a bookmark names its term. A log that
//! has reached that term holds everything that earlier terms committed, and that term's own up to the count.

use crate::state::{OutcomeNumber, ShardState};
use quorate_protocol::reply::GapCause;
use quorate_protocol::stream::Bookmark;
use quorate_protocol::{Generation, Millis};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// A bookmark from before this many restarts is told of a loss.
const MAX_GENERATIONS: usize = 1024;

/// Version 2 stores it as it is.
#[derive(Default, Clone, Serialize, Deserialize)]
pub(in crate::state) struct Continuity {
    term: u64,
    /// The log's time when the present generation began. A lost generation may have had its number.
    pub began_ms: Millis,
    /// The log as it was before the elections by every replica that no adoption has followed yet.
    found: Option<Extent>,
    /// Oldest first.
    past: VecDeque<(Generation, Extent)>,
    /// Each salvage dropped the numbers after the first of these, up to the second.
    holes: Vec<(OutcomeNumber, OutcomeNumber)>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Extent {
    term: u64,
    outcomes: OutcomeNumber,
    /// These were committed, and not in a tail that may have been overwritten.
    archived: OutcomeNumber,
    began_ms: Millis,
    /// When the next generation began.
    until_ms: Millis,
    /// It is that of a backup, so the log is known to have gone further.
    is_restored: bool,
}

impl Continuity {
    pub fn note_adoption(&mut self) {
        self.found = None;
    }

    /// Whether an election by every replica may yet turn out to have ended the generation.
    pub fn is_in_doubt(&self) -> bool {
        self.found.is_some()
    }

    /// Whether no adoption has followed the last restore yet.
    pub fn follows_restore(&self) -> bool {
        self.found.is_some_and(|it| it.is_restored)
    }

    /// The generations that a restore has ended, each with the time of the restored shard's first start.
    pub fn restores(&self) -> impl Iterator<Item = (Generation, Millis)> {
        let restored = self.past.iter().filter(|(_, extent)| extent.is_restored);
        restored.map(|(generation, extent)| (*generation, extent.until_ms))
    }

    /// The earlier generations, the latest first, each with the log's time as the next one began.
    pub fn successions(&self) -> impl Iterator<Item = (Generation, Millis)> {
        self.past.iter().rev().scan(self.began_ms, |next_ms, (generation, extent)| {
            Some((*generation, std::mem::replace(next_ms, extent.began_ms)))
        })
    }

    pub fn term_of_last_backup(&self) -> Option<u64> {
        self.past.iter().rfind(|(_, extent)| extent.is_restored).map(|(_, extent)| extent.term)
    }

    pub fn has_salvaged(&self) -> bool {
        !self.holes.is_empty()
    }

    pub(super) fn end_of_last_hole(&self) -> Option<OutcomeNumber> {
        self.holes.iter().map(|(_, last)| *last).max()
    }

    /// The end of the hole that follows `number`, if one does.
    pub(super) fn hole_after(&self, number: OutcomeNumber) -> Option<OutcomeNumber> {
        let hole = self.holes.iter().find(|(after, last)| (*after..*last).contains(&number));
        hole.map(|(_, last)| *last)
    }
}

/// What a reader is told who comes across the ends of these generations.
fn notice_of<'a>(mut ended: impl Iterator<Item = &'a (Generation, Extent)>) -> GapCause {
    if ended.any(|(_, extent)| extent.is_restored) { GapCause::Loss } else { GapCause::Restart }
}

impl ShardState {
    fn extent(&self) -> Extent {
        let Continuity { term, began_ms, .. } = self.saved.recovery.continuity;
        Extent {
            term,
            began_ms,
            outcomes: self.ended.last(),
            archived: self.ended.archived(),
            until_ms: 0,
            is_restored: false,
        }
    }

    pub(in crate::state) fn note_election(&mut self, term: u64, unanimous: bool) {
        if !self.is_v1() {
            let extent = self.extent();
            let continuity = &mut self.saved.recovery.continuity;
            continuity.found = continuity.found.or(unanimous.then_some(extent));
            continuity.term = term;
        }
    }

    /// Call this before the restore ends anything, since those endings take numbers that were given out.
    pub(in crate::state) fn note_restore(&mut self) {
        let extent = self.extent();
        self.saved.recovery.continuity.found.get_or_insert(extent).is_restored = true;
    }

    /// What a reader must be told who starts from the oldest outcome.
    pub(super) fn first_notice(&self) -> Option<GapCause> {
        let past = &self.saved.recovery.continuity.past;
        (self.saved.generation != 0).then(|| notice_of(past.iter()))
    }

    /// The present generation is about to end.
    pub(in crate::state) fn note_end_of_generation(&mut self, until_ms: Millis) {
        let (extent, generation) = (self.extent(), self.saved.generation);
        let Continuity { began_ms, found, past, .. } = &mut self.saved.recovery.continuity;
        *began_ms = self.saved.time_ms;
        past.push_back((generation, Extent { until_ms, ..found.unwrap_or(extent) }));
        past.drain(..past.len().saturating_sub(MAX_GENERATIONS));
    }

    /// A salvage drops what is not archived. It skips one more number, so that every reader meets
    /// a hole. Returns that number.
    pub(in crate::state) fn note_salvage(&mut self) -> OutcomeNumber {
        if self.is_v1() {
            return self.ended.last();
        }
        let hole = (self.ended.archived(), self.ended.last() + 1);
        self.saved.recovery.continuity.holes.push(hole);
        hole.1
    }

    /// The place after the newest outcome.
    pub fn bookmark(&self) -> Bookmark {
        let (generation, time_ms) = (self.saved.generation, self.saved.time_ms);
        let Extent { term, outcomes: number, .. } = self.extent();
        Bookmark { number, generation, term, time_ms, ..Bookmark::default() }
    }

    /// The number after which the holder of `bookmark` goes on, and what it must be told.
    pub(super) fn resume(&self, bookmark: Bookmark) -> (OutcomeNumber, Option<GapCause>) {
        let past = &self.saved.recovery.continuity.past;
        let is_of = |generation, extent: &Extent| {
            generation == bookmark.generation && extent.began_ms <= bookmark.time_ms
        };
        let known = past.iter().rposition(|(generation, extent)| is_of(*generation, extent));
        let (extent, notice) = match known {
            _ if is_of(self.saved.generation, &self.extent()) => (self.extent(), None),
            Some(at) => (past[at].1, Some(notice_of(past.range(at..)))),
            // Its whole generation was lost. The first recovery since then is where the two parted.
            None => {
                let since = past.iter().find(|(_, extent)| extent.until_ms >= bookmark.time_ms);
                let shared = since.or(past.front()).map_or(0, |(_, extent)| extent.archived);
                return (bookmark.number.min(shared), Some(GapCause::Loss));
            }
        };
        match (bookmark.term <= extent.term, bookmark.number <= extent.outcomes) {
            (true, true) => (bookmark.number, notice),
            // Only a fleet that began again from empty disks is behind its own generation.
            _ if notice.is_none() => (0, Some(GapCause::Loss)),
            (true, false) => (extent.outcomes, Some(GapCause::Loss)),
            (false, _) => (bookmark.number.min(extent.archived), Some(GapCause::Loss)),
        }
    }
}
