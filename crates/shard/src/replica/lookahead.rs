//! Holds back an entry with a large enactment while its signatures are checked, a few in each step.

use crate::state::{EntryCheck, ShardState};
use quorate_consensus::{Entry, Index, Payload};

/// A step checks once more for each so many entries that wait, so that a follower keeps up with its leader.
const ENTRIES_PER_EXTRA_STEP: Index = 128;

/// The check of the next entry, if it has one.
#[derive(Default)]
pub(super) struct Lookahead(Option<(Index, EntryCheck)>);

impl Lookahead {
    /// Returns false while the entry `next` is being checked.
    pub fn advance(&mut self, next: Index, applicable: Index) -> bool {
        self.0.take_if(|(index, _)| *index != next);
        let extra = applicable.saturating_sub(next) / ENTRIES_PER_EXTRA_STEP;
        self.0.as_mut().is_none_or(|(_, check)| check.advance(1 + extra as usize))
    }

    /// How many of the next entries may be applied now. They may have come from memory or from the disk.
    pub fn count_ready(&mut self, state: &ShardState, entries: &[Entry]) -> usize {
        let must_wait = |(nth, entry): (usize, &Entry)| match &entry.payload {
            Payload::Data(data) if EntryCheck::is_wanted(data) => {
                let begin = || (entry.index, EntryCheck::new(state, data));
                nth > 0 || !self.0.get_or_insert_with(begin).1.advance(1)
            }
            _ => false,
        };
        entries.iter().enumerate().position(must_wait).unwrap_or(entries.len())
    }
}
