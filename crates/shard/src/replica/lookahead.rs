//! Holds back an entry with a large enactment while its signatures are checked, a few in each step.

use crate::replicated::Replicated;
use crate::state::EntryCheck;
use quorate_consensus::{Index, Payload};

/// A step checks once more for each so many entries that wait, so that a follower keeps up with its leader.
const ENTRIES_PER_EXTRA_STEP: Index = 128;

/// The check of the next entry, if it has one.
#[derive(Default)]
pub(super) struct Lookahead(Option<(Index, EntryCheck)>);

impl Lookahead {
    /// How many of `most` bytes may be applied now, or none while the next entry is being checked.
    pub fn advance(&mut self, shard: &Replicated, most: usize) -> Option<usize> {
        self.0.take_if(|(index, _)| *index != shard.applied + 1);
        let mut bytes = 0;
        for entry in shard.raft.next_committed() {
            if let Payload::Data(data) = &entry.payload
                && EntryCheck::is_wanted(data)
            {
                if bytes > 0 {
                    return Some(bytes);
                }
                let begin = || (entry.index, EntryCheck::new(&shard.state, data));
                let extra = (shard.raft.applicable_index() - entry.index) / ENTRIES_PER_EXTRA_STEP;
                self.0.get_or_insert_with(begin).1.advance(1 + extra as usize).then_some(())?;
            }
            bytes += entry.size();
            if bytes >= most {
                break;
            }
        }
        Some(most)
    }
}
