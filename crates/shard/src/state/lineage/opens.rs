//! What proves that a reader has passed the items that opened before its bookmark's date.
//!
//! Machines resume from a snapshot, and serve a reader. Then the earlier disks come back, on which an item had
//! opened before that reader's date. No generation, term or outcome tells the two branches apart, so a bookmark
//! has a running hash of the opens too.
//!
//! The state remembers that hash at its latest opens, which places most readers exactly. Any other is placed by
//! its last outcome: an outcome's hash covers the opens before it, and the next row says when the later ones began.

use crate::state::{OutcomeNumber, ShardState, Slot};
use quorate_protocol::{Generation, Id, Millis};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// A reader that is further behind lists again whatever had opened after its last outcome.
const MOST_RECENT: usize = 64;

/// The running hash of what has opened, and the latest opens. Its fields are a stored layout.
#[derive(Default, Clone, Serialize, Deserialize)]
pub(in crate::state) struct Opens {
    hash: u32,
    /// The latest opens, oldest first.
    recent: VecDeque<Opened>,
    /// The earliest date of what has opened since the last outcome.
    pub(super) since_ms: Option<Millis>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Opened {
    hash_before: u32,
    generation: Generation,
    time_ms: Millis,
}

impl Opens {
    /// A reader with this hash has passed all that opened in `generation` before the date that is returned.
    pub(in crate::state) fn passed_by(&self, hash: u32, generation: Generation) -> Option<Millis> {
        if hash == self.hash {
            return Some(Millis::MAX);
        }
        let at = self.recent.iter().position(|it| it.hash_before == hash)?;
        let next = self.recent.range(at..).find(|it| it.generation == generation);
        Some(next.map_or(Millis::MAX, |it| it.time_ms))
    }
}

impl ShardState {
    /// A decision or a proposal has opened. Replicas compare the hash, so it may change only with a new level.
    pub(in crate::state) fn note_open(&mut self, slot: Slot, id: &Id) {
        if !self.rules().hashes_opens() {
            return;
        }
        let (generation, time_ms) = (self.saved.generation, self.saved.time_ms);
        let Opens { hash, recent, since_ms } = &mut self.saved.opens;
        if recent.len() == MOST_RECENT {
            recent.pop_front();
        }
        recent.push_back(Opened { hash_before: *hash, generation, time_ms });
        *since_ms = Some(since_ms.map_or(time_ms, |it| it.min(time_ms)));
        // An id is a hash already, and nobody lies here.
        let word = u32::from_le_bytes(*id.0.first_chunk().expect("an id starts with a hash"));
        *hash = (hash.rotate_left(5) ^ slot.0).wrapping_mul(0x9e37_79b9).wrapping_add(word);
    }

    /// The hash of all opens. Older rules keep none.
    pub(super) fn hash_of_opens(&self) -> Option<u32> {
        self.rules().hashes_opens().then_some(self.saved.opens.hash)
    }

    /// For the row of the next outcome: what has opened or will open after the last one is no older than this.
    pub(super) fn take_date_of_opens(&mut self) -> Option<Millis> {
        let since_ms = self.saved.opens.since_ms.take().unwrap_or(Millis::MAX);
        self.rules().hashes_opens().then_some(since_ms.min(self.saved.time_ms))
    }

    /// A date that nothing which opened after this outcome precedes, or `None` if the next outcome has left memory.
    pub(in crate::state) fn date_of_opens_after(&self, number: OutcomeNumber) -> Option<Millis> {
        let next = self.ended.rows_after(number)?.next();
        let since_ms = next.map_or(self.saved.opens.since_ms, |(_, row)| row.opens_since_ms());
        Some(since_ms.unwrap_or(Millis::MAX))
    }
}
