//! What is remembered of ids, in far fewer than their 40 bytes.

use foldhash::HashSet;
use foldhash::quality::RandomState;
use hashbrown::HashTable;
use quorate_protocol::{Id, Millis};
use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;

/// An id starts with a SHA-256, so any part of it will do.
fn fingerprint(id: &Id) -> u64 {
    u64::from_le_bytes(*id.0.first_chunk().expect("an id starts with a hash"))
}

/// Finds where the item with an id may be. The caller compares the whole id there.
pub(super) struct IdIndex<P> {
    table: HashTable<(u32, P)>,
    /// Secret, so that nobody can choose ids that crowd one part of the table.
    hasher: RandomState,
}

impl<P> Default for IdIndex<P> {
    fn default() -> Self {
        Self { table: HashTable::new(), hasher: RandomState::default() }
    }
}

/// The table looks at both ends of a hash.
fn widen(short: u32) -> u64 {
    u64::from(short) << 32 | u64::from(short)
}

impl<P: Copy + PartialEq> IdIndex<P> {
    fn hash(&self, id: &Id) -> u32 {
        self.hasher.hash_one(fingerprint(id)) as u32
    }

    pub fn insert(&mut self, id: &Id, place: P) {
        let hash = self.hash(id);
        self.table.insert_unique(widen(hash), (hash, place), |(hash, _)| widen(*hash));
    }

    pub fn candidates(&self, id: &Id) -> impl Iterator<Item = P> {
        let hash = self.hash(id);
        self.table.iter_hash(widen(hash)).filter(move |it| it.0 == hash).map(|it| it.1)
    }

    pub fn remove(&mut self, id: &Id, place: P) {
        let entry = self.table.find_entry(widen(self.hash(id)), |it| it.1 == place);
        entry.ok().expect("it was inserted").remove();
    }

    pub fn replace(&mut self, id: &Id, old: P, new: P) {
        let entry = self.table.find_mut(widen(self.hash(id)), |it| it.1 == old);
        entry.expect("it was inserted").1 = new;
    }

    pub fn retain(&mut self, mut keep: impl FnMut(P) -> bool) {
        self.table.retain(|it| keep(it.1));
        if self.table.len() < self.table.capacity() / 16 {
            self.table.shrink_to_fit(|(hash, _)| widen(*hash));
        }
    }
}

/// The decisions that have opened and whose request is still in time, so that none opens twice. It
/// also lists archived proposals, so an id that it lacks and could have is not in the archive.
///
/// Eight bytes stand for each. Should a new id share them with another that is due in the same
/// second, it is never opened and ends as too late. That is safe, and at 50,000 decisions a second
/// on one shard it happens once in 400 years.
#[derive(Default, Clone)]
pub(super) struct Spent {
    /// By the second at whose start they are all too late. A checkpoint shares the sets.
    by_second: BTreeMap<u64, Arc<HashSet<u64>>>,
    len: usize,
    /// Ids that were too late by this time may have been forgotten.
    pub complete_after_ms: Millis,
}

fn second_of(id: &Id) -> u64 {
    id.submit_by_ms().div_ceil(1000)
}

impl Spent {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn contains(&self, id: &Id) -> bool {
        self.by_second.get(&second_of(id)).is_some_and(|set| set.contains(&fingerprint(id)))
    }

    /// Whether it would still have this id, had that been inserted.
    pub fn covers(&self, id: &Id) -> bool {
        second_of(id) > self.complete_after_ms / 1000
    }

    /// Returns whether it is new.
    pub fn insert(&mut self, id: &Id) -> bool {
        let set = Arc::make_mut(self.by_second.entry(second_of(id)).or_default());
        let is_new = set.insert(fingerprint(id));
        self.len += usize::from(is_new);
        is_new
    }

    pub fn forget_too_late(&mut self, time_ms: Millis) {
        self.complete_after_ms = self.complete_after_ms.max(time_ms);
        while let Some(first) =
            self.by_second.first_entry().filter(|it| *it.key() <= time_ms / 1000)
        {
            self.len -= first.remove().len();
        }
    }

    /// Each second with its fingerprints, in order.
    pub fn sorted(&self) -> impl Iterator<Item = (u64, Vec<u64>)> {
        self.by_second.iter().map(|(second, set)| {
            let mut fingerprints = Vec::from_iter(set.iter().copied());
            fingerprints.sort_unstable();
            (*second, fingerprints)
        })
    }

    pub fn from_sorted(
        complete_after_ms: Millis,
        seconds: impl Iterator<Item = (u64, Vec<u64>)>,
    ) -> Self {
        let sets = seconds.map(|(second, all)| (second, Arc::new(HashSet::from_iter(all))));
        let by_second = BTreeMap::from_iter(sets);
        Self { len: by_second.values().map(|set| set.len()).sum(), by_second, complete_after_ms }
    }
}
