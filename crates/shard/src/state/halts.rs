//! Certificates whose collection has halted at an entry that is on the shelf.
//!
//! A decision's votes may lie in more of the shelf than any cache holds, and take longer to fetch than a request
//! lasts. So the next try goes on where the last one halted, whichever request that was.

use super::certificate::Progress;
use super::decision::Decision;
use quorate_planted::planted;
use quorate_protocol::{GenerationId, Id};
use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use xxhash_rust::xxh3::xxh3_64;

/// Twice as many as may wait for a store at once. Each has a payload, and a signature for each vote.
const MOST_HALTS: usize = 128;

/// All that a node keeps, the one that has waited longest first.
#[derive(Clone, Default)]
pub struct Halts(Arc<Mutex<VecDeque<(Key, Progress)>>>);

/// The same, as one shard's lookup sees them.
pub struct HaltsIn {
    halts: Halts,
    generation: GenerationId,
}

/// A decision may get more votes, and in another generation it may have others.
#[derive(PartialEq)]
pub(super) struct Key {
    id: Id,
    generation: GenerationId,
    opened_at: u64,
    votes: u64,
    times: bool,
}

impl Halts {
    /// For the lookups of a shard that is in this generation.
    pub fn within(&self, generation: GenerationId) -> HaltsIn {
        HaltsIn { halts: self.clone(), generation }
    }
}

impl HaltsIn {
    pub(super) fn key_of(&self, decision: &Decision, times: bool) -> Key {
        let (&Decision { id, opened_at, .. }, votes) =
            (decision, xxh3_64(decision.votes.as_bytes()));
        Key { id, generation: self.generation, opened_at, votes, times }
    }

    pub(super) fn resume(&self, key: &Key) -> Option<Progress> {
        let found = self.all().iter().find(|it| it.0 == *key).map(|it| it.1.clone());
        found.filter(|_| !planted!("certificate-starts-from-nothing"))
    }

    pub(super) fn keep(&self, key: Key, progress: Progress) {
        let mut all = self.all();
        let old = all.iter().position(|it| it.0 == key).and_then(|at| all.remove(at));
        all.push_back(old.filter(|it| it.1.votes > progress.votes).unwrap_or((key, progress)));
        if all.len() > MOST_HALTS {
            all.pop_front();
        }
    }

    fn all(&self) -> MutexGuard<'_, VecDeque<(Key, Progress)>> {
        self.halts.0.lock().expect("no holder of this lock panics")
    }
}
