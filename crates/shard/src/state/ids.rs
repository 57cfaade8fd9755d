//! What is remembered of ids, in far fewer than their 40 bytes.

use foldhash::HashSet;
use foldhash::quality::RandomState;
use quorate_protocol::{Id, Millis};
use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::num::NonZeroU32;
use std::sync::Arc;

/// An id starts with a SHA-256, so any part of it will do.
fn fingerprint(id: &Id) -> u64 {
    u64::from_le_bytes(*id.0.first_chunk().expect("an id starts with a hash"))
}

/// Stands for an id within one [`IdIndex`].
#[derive(Clone, Copy, PartialEq)]
pub(super) struct IdHash(NonZeroU32);

/// Finds where the item with an id may be. The caller compares the whole id there.
///
/// Every vote asks it, so it probes one flat array: a search waits for memory once, at an address that
/// can be prefetched. A general hash table waits twice, and shows neither address.
pub(super) struct IdIndex<P> {
    /// Empty, or a power of two long and at most half full.
    slots: Vec<Option<(IdHash, P)>>,
    len: usize,
    /// Secret, so that nobody can choose ids that crowd one part of the table.
    hasher: RandomState,
}

impl<P> Default for IdIndex<P> {
    fn default() -> Self {
        Self { slots: Vec::new(), len: 0, hasher: RandomState::default() }
    }
}

impl<P: Copy + PartialEq> IdIndex<P> {
    pub fn hash(&self, id: &Id) -> IdHash {
        IdHash(
            NonZeroU32::new(self.hasher.hash_one(fingerprint(id)) as u32)
                .unwrap_or(NonZeroU32::MAX),
        )
    }

    fn wrap(&self, at: usize) -> usize {
        at & self.slots.len().wrapping_sub(1)
    }

    /// Where a search begins.
    pub fn home(&self, hash: IdHash) -> Option<&Option<(IdHash, P)>> {
        self.slots.get(self.wrap(hash.0.get() as usize))
    }

    /// The entries from the hash's home up to the first empty slot.
    fn run(&self, hash: IdHash) -> impl Iterator<Item = (usize, (IdHash, P))> {
        let places = (hash.0.get() as usize..).map(|at| self.wrap(at));
        places.map_while(|at| Some((at, (*self.slots.get(at)?)?)))
    }

    pub fn with_hash(&self, hash: IdHash) -> impl Iterator<Item = P> {
        self.run(hash).filter(move |(_, entry)| entry.0 == hash).map(|(_, entry)| entry.1)
    }

    pub fn candidates(&self, id: &Id) -> impl Iterator<Item = P> {
        self.with_hash(self.hash(id))
    }

    pub fn insert(&mut self, id: &Id, place: P) {
        if 2 * self.len >= self.slots.len() {
            self.retain(|_| true);
        }
        self.put((self.hash(id), place));
    }

    fn put(&mut self, entry: (IdHash, P)) {
        let at = self.wrap(entry.0.0.get() as usize + self.run(entry.0).count());
        self.slots[at] = Some(entry);
        self.len += 1;
    }

    /// Later entries of the run move back into the hole, unless that would put them before their home.
    pub fn remove(&mut self, id: &Id, place: P) {
        let found = self.run(self.hash(id)).find(|(_, entry)| entry.1 == place);
        let (mut hole, _) = found.expect("it was inserted");
        let mut next = self.wrap(hole + 1);
        while let Some((hash, _)) = self.slots[next] {
            let from_home = self.wrap(next.wrapping_sub(hash.0.get() as usize));
            if from_home >= self.wrap(next.wrapping_sub(hole)) {
                self.slots[hole] = self.slots[next];
                hole = next;
            }
            next = self.wrap(next + 1);
        }
        self.slots[hole] = None;
        self.len -= 1;
    }

    /// Builds the table anew, in a size that suits what is kept.
    pub fn retain(&mut self, mut keep: impl FnMut(P) -> bool) {
        let kept = Vec::from_iter(self.slots.iter().flatten().copied().filter(|it| keep(it.1)));
        (self.slots, self.len) = (vec![None; (3 * kept.len()).max(16).next_power_of_two()], 0);
        kept.into_iter().for_each(|entry| self.put(entry));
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
    /// The ids' fingerprints, by the second at whose start they are all too late. A checkpoint shares the sets.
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
