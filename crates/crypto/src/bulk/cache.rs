//! The tables of keys that have signed lately, within a budget of bytes.
//!
//! Every key has a narrow table. A hand goes round those to evict, and spares one that was used since
//! it last came by. So a flood of keys that sign once mostly evicts itself.
//!
//! A key's *heat* counts its signatures, and halves with each *era* of the verifier's. A hot key gets
//! a wide table too, in the place of a key that has gone cold if there is one. A warm key keeps its
//! own, so more hot keys than there is room for do not take turns at being rebuilt.
//!
//! Threads count heat under a shared lock, so any two readings of it may differ. It only ever chooses
//! among keys. What belongs to which key changes under the exclusive lock alone.
//!
//! Little of this stays in the CPU's cache, so the index is one whose every read can be prefetched.

use super::Bytes;
use super::base::Base;
use super::pages::Pages;
use super::slab::Slab;
use crate::engine::{Row, Shape, Table, prefetch};
use std::hash::BuildHasher;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};

/// A key's share of the index and the owners when both have just doubled.
const BOOKKEEPING_BYTES: usize = 2 * size_of::<Owner>() + 4 * size_of::<u32>();
/// Bounds the work of one eviction.
const MAX_KEYS_SPARED: usize = 32;

/// These came out best in a model of the peak, where an era is about a second.
pub(super) const SIGNATURES_PER_ERA: u64 = 1 << 17;
pub(super) const HOT: u8 = 48;
const WARM: u8 = 36;
const COLD: u8 = 24;

/// In place of a slot.
const NONE: u32 = u32::MAX;

pub(super) struct Cache {
    /// By hash, the first slot of a chain. There are at least twice as many as keys.
    heads: Vec<u32>,
    hasher: foldhash::fast::RandomState,
    /// By slot of `narrow`.
    owners: Vec<Owner>,
    narrow: Slab,
    hand: usize,
    /// By slot of `wide`, the slot of its owner.
    wide_owners: Vec<u32>,
    wide: Slab,
    wide_hand: AtomicUsize,
    pub base: Base,
}

/// One cache line.
#[repr(align(64))]
pub(super) struct Owner {
    key: Bytes,
    next: u32,
    slot: u32,
    wide_slot: u32,
    /// The era of the last use, and in the low byte the heat then. A lost count is harmless.
    heat: AtomicU64,
    /// Since the hand last came by.
    is_used: AtomicBool,
}

#[derive(Clone, Copy)]
pub(super) struct Era(u64);

/// A hot key, and the slot of the wide table that it may replace.
pub(super) struct Promotion {
    pub key: Bytes,
    victim: Option<usize>,
    era: Era,
}

impl Era {
    pub fn after(signatures: u64) -> Self {
        Self(signatures / SIGNATURES_PER_ERA)
    }
}

impl Owner {
    fn heat(&self, Era(now): Era) -> u8 {
        let stored = self.heat.load(Relaxed);
        (stored as u8).unbounded_shr(now.saturating_sub(stored >> 8).min(8) as u32)
    }

    fn set_heat(&self, Era(now): Era, heat: u8) {
        self.heat.store(now << 8 | u64::from(heat), Relaxed);
    }

    pub fn count_use(&self, era: Era) {
        // Writing for ever would bounce a hot key's cache line between cores.
        if self.heat(era) < u8::MAX || !self.is_used.load(Relaxed) {
            self.set_heat(era, self.heat(era).saturating_add(1));
            self.is_used.store(true, Relaxed);
        }
    }
}

impl Cache {
    pub fn new(narrow_bytes: usize, wide_bytes: usize) -> Self {
        let keys = (narrow_bytes / (Shape::NARROW.bytes() + BOOKKEEPING_BYTES)).min(NONE as usize);
        Self {
            heads: vec![NONE],
            hasher: Default::default(),
            owners: Vec::new(),
            narrow: Slab::new(Shape::NARROW, keys),
            hand: 0,
            wide_owners: Vec::new(),
            wide: Slab::new(Shape::WIDE, wide_bytes / Shape::WIDE.bytes()),
            wide_hand: AtomicUsize::new(0),
            base: Base::default(),
        }
    }

    pub fn len(&self) -> usize {
        self.owners.len()
    }

    pub fn bytes(&self) -> usize {
        self.narrow.bytes() + self.wide.bytes() + self.base.bytes()
    }

    /// The next that are worth moving to huge pages. None are until a load has earned the large base table.
    pub fn small_pages(&mut self) -> Option<&mut Pages> {
        let base = std::iter::once(self.base.0.as_mut()?);
        let mut all = base.chain(self.wide.full_chunks()).chain(self.narrow.full_chunks());
        all.find(|pages| !pages.are_huge)
    }

    /// Starts to fetch what [`Self::find`] will most likely read.
    pub fn prefetch<'a>(&self, keys: impl Iterator<Item = &'a Bytes>) {
        let heads = keys.map(|key| &self.heads[self.bucket(key)]);
        for head in Vec::from_iter(heads.inspect(|head| prefetch(*head))) {
            self.owners.get(*head as usize).map(prefetch);
        }
        self.narrow.prefetch();
        self.wide.prefetch();
    }

    /// As [`Self::find`] for each key. All chains are walked together, so that their misses overlap.
    pub fn find_all<'a>(
        &self,
        keys: impl Iterator<Item = &'a Bytes> + Clone,
    ) -> Vec<Option<&Owner>> {
        let owner = |slot| self.owners.get(slot as usize);
        let mut owners =
            Vec::from_iter(keys.clone().map(|key| owner(self.heads[self.bucket(key)])));
        let mut is_walking = true;
        while std::mem::take(&mut is_walking) {
            for (found, key) in owners.iter_mut().zip(keys.clone()) {
                if let Some(other) = found.filter(|it| it.key != *key) {
                    *found = owner(other.next).inspect(|next| prefetch(*next));
                    is_walking = true;
                }
            }
        }
        owners
    }

    pub fn find(&self, key: &Bytes) -> Option<&Owner> {
        let owner = |slot| self.owners.get(slot as usize);
        std::iter::successors(owner(self.heads[self.bucket(key)]), |it| owner(it.next))
            .find(|owner| owner.key == *key)
    }

    /// The narrow one, and perhaps a wide one.
    #[inline]
    pub fn tables(&self, owner: &Owner) -> (Table<'_>, Option<Table<'_>>) {
        let wide = (owner.wide_slot != NONE).then(|| self.wide.get(owner.wide_slot as usize));
        (self.narrow.get(owner.slot as usize), wide)
    }

    fn bucket(&self, key: &Bytes) -> usize {
        self.hasher.hash_one(key) as usize & (self.heads.len() - 1)
    }

    pub fn admit(&mut self, key: Bytes, rows: &[Row]) {
        // Another thread may have met the same key at the same time.
        if self.find(&key).is_some() {
            return;
        }
        let Some(slot) = self.narrow.grow().or_else(|| self.evict()) else { return };
        self.narrow.set(slot, rows);
        let (heat, is_used) = Default::default();
        let owner = Owner { key, next: NONE, slot: slot as u32, wide_slot: NONE, heat, is_used };
        put(&mut self.owners, slot, owner);
        if self.heads.len() < 2 * self.len() {
            self.heads = vec![NONE; 2 * self.heads.len()];
            (0..self.len()).for_each(|slot| self.link(slot));
        } else {
            self.link(slot);
        }
    }

    fn link(&mut self, slot: usize) {
        let bucket = self.bucket(&self.owners[slot].key);
        self.owners[slot].next = std::mem::replace(&mut self.heads[bucket], slot as u32);
    }

    fn evict(&mut self) -> Option<usize> {
        let len = Some(self.len()).filter(|len| *len > 0)?;
        for _ in 0..MAX_KEYS_SPARED {
            if !std::mem::take(self.owners[self.hand].is_used.get_mut()) {
                break;
            }
            self.hand = (self.hand + 1) % len;
        }
        let slot = self.hand;
        self.hand = (slot + 1) % len;
        let Owner { key, next, wide_slot, .. } = self.owners[slot];
        if let Some(owner) = self.wide_owners.get_mut(wide_slot as usize) {
            *owner = NONE;
        }
        let bucket = self.bucket(&key);
        let mut link = &mut self.heads[bucket];
        while *link as usize != slot {
            let other = *link as usize;
            link = &mut self.owners[other].next;
        }
        *link = next;
        Some(slot)
    }

    /// Hot keys with no wide table and room for one, if `lanes` are hot: so many are built for the
    /// price of one. A key that has a whole set of lanes to itself, as in a page of receipts, waits for no other.
    pub fn promotions(&self, owners: &[Option<&Owner>], era: Era, lanes: usize) -> Vec<Promotion> {
        let is_due = |owner: &&Owner| owner.wide_slot == NONE && owner.heat(era) >= HOT;
        let mut hot = Vec::from_iter(owners.iter().flatten().copied().filter(is_due));
        hot.sort_unstable_by_key(|owner| owner.slot);
        hot.dedup_by_key(|owner| owner.slot);
        // Other threads change the heat, and a sort panics if its keys change under it.
        hot.sort_by_cached_key(|owner| !owner.heat(era));
        let is_first = |it: &&Owner| hot.first().is_some_and(|hot| hot.slot == it.slot);
        let is_alone =
            owners.len() >= lanes && owners.iter().all(|it| it.as_ref().is_some_and(is_first));
        let Some(hot) = hot.get(..if is_alone { 1 } else { lanes }) else { return Vec::new() };
        // No other thread builds them too, and if there is no room they do not ask again at once.
        hot.iter().for_each(|owner| owner.set_heat(era, WARM));
        let len = self.wide_owners.len();
        let is_cold = |slot: &usize| {
            let owner = self.owners.get(self.wide_owners[*slot] as usize);
            owner.is_none_or(|owner| owner.heat(era) < COLD)
        };
        let passed = (0..len.min(lanes * MAX_KEYS_SPARED / 2))
            .map(|_| self.wide_hand.fetch_add(1, Relaxed) % len);
        let places = passed.filter(is_cold).map(Some).chain((0..self.wide.room()).map(|_| None));
        hot.iter()
            .zip(places)
            .map(|(owner, victim)| Promotion { key: owner.key, victim, era })
            .collect()
    }

    pub fn promote(&mut self, Promotion { key, victim, era }: Promotion, rows: &[Row]) {
        // The key may have been evicted or promoted since it was chosen.
        let Some(slot) = self.find(&key).filter(|it| it.wide_slot == NONE).map(|it| it.slot) else {
            return;
        };
        // The victim may be of a cache that has been emptied since.
        let victim = victim.filter(|slot| *slot < self.wide_owners.len());
        let Some(wide_slot) = victim.or_else(|| self.wide.grow()) else { return };
        let loser = self.wide_owners.get(wide_slot).copied().unwrap_or(NONE);
        if let Some(loser) = self.owners.get_mut(loser as usize) {
            loser.wide_slot = NONE;
        }
        put(&mut self.wide_owners, wide_slot, slot);
        self.owners[slot as usize].wide_slot = wide_slot as u32;
        // Or the next halving could make it cold before its table had been used.
        self.owners[slot as usize].set_heat(era, HOT);
        self.wide.set(wide_slot, rows);
    }
}

/// `slot` may be one past the end.
fn put<T>(items: &mut Vec<T>, slot: usize, item: T) {
    match items.get_mut(slot) {
        Some(old) => *old = item,
        None => items.push(item),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{collections::BTreeSet, ops::Range};

    fn with_room(narrow: usize, wide: usize) -> Cache {
        Cache::new(narrow * (Shape::NARROW.bytes() + BOOKKEEPING_BYTES), wide * Shape::WIDE.bytes())
    }

    /// Every byte of a key's tables is the key's own.
    fn rows(shape: Shape, n: u8) -> Vec<Row> {
        vec![Row([[n; 32]; 3]); shape.rows()]
    }

    /// The keys that have a narrow table, and those that have a wide one.
    fn holders(cache: &Cache) -> [Vec<u8>; 2] {
        let mut holders = [Vec::new(), Vec::new()];
        for n in 0..=u8::MAX {
            let Some((narrow, wide)) = cache.find(&[n; 32]).map(|it| cache.tables(it)) else {
                continue;
            };
            for (table, holders) in std::iter::once(narrow).chain(wide).zip(&mut holders) {
                assert!(table.rows.iter().all(|row| row.0 == [[n; 32]; 3]));
                holders.push(n);
            }
        }
        holders
    }

    fn heat_up(cache: &mut Cache, keys: Range<u8>, era: u64) {
        for n in keys {
            cache.admit([n; 32], &rows(Shape::NARROW, n));
            let owner = cache.find(&[n; 32]).unwrap();
            (0..HOT).for_each(|_| owner.count_use(Era(era)));
            for promotion in cache.promotions(&[Some(owner)], Era(era), 1) {
                cache.promote(promotion, &rows(Shape::WIDE, n));
            }
        }
    }

    #[test]
    fn a_key_in_use_outlives_a_flood_of_strangers() {
        let mut cache = with_room(10, 0);
        for n in 0..=u8::MAX {
            (0..2).for_each(|_| cache.admit([n; 32], &rows(Shape::NARROW, n)));
            cache.find(&[0; 32]).unwrap().count_use(Era(0));
            assert_eq!(cache.len(), 10.min(usize::from(n) + 1));
            assert_eq!(holders(&cache)[0].len(), cache.len());
        }
    }

    #[test]
    fn a_wide_table_passes_only_from_a_cold_key() {
        let mut cache = with_room(100, 4);
        heat_up(&mut cache, 0..2, 0);
        heat_up(&mut cache, 2..4, 2);
        assert_eq!(holders(&cache)[1], [2, 3], "a cold key's table comes before new memory");
        heat_up(&mut cache, 4..20, 3);
        assert_eq!(holders(&cache)[1], [2, 3, 4, 5]);
        heat_up(&mut cache, 10..12, 4);
        assert_eq!(holders(&cache)[1], [4, 5, 10, 11]);
    }

    #[test]
    fn one_hot_key_is_promoted_only_if_it_fills_the_lanes_alone() {
        let mut cache = with_room(9, 4);
        (0..2).for_each(|n| cache.admit([n; 32], &rows(Shape::NARROW, n)));
        let [hot, cold] = [0, 1].map(|n| cache.find(&[n; 32]));
        hot.unwrap().set_heat(Era(0), HOT);
        let count = |owners: &[_]| cache.promotions(owners, Era(0), 4).len();
        assert_eq!([count(&[hot; 3]), count(&[hot, hot, hot, cold]), count(&[hot; 4])], [0, 0, 1]);
    }

    #[test]
    fn a_promotion_outlives_the_cache_that_chose_it() {
        let (mut old, mut new) = (with_room(9, 4), with_room(9, 4));
        heat_up(&mut old, 0..4, 0);
        let owners = Vec::from_iter((4..6).map(|n| [n; 32]));
        for key in &owners {
            old.admit(*key, &rows(Shape::NARROW, key[0]));
            new.admit(*key, &rows(Shape::NARROW, key[0]));
            old.find(key).unwrap().set_heat(Era(9), HOT);
        }
        let owners = Vec::from_iter(owners.iter().map(|key| old.find(key)));
        for promotion in old.promotions(&owners, Era(9), 2).into_iter().rev() {
            assert!(promotion.victim.is_some());
            let rows = rows(Shape::WIDE, promotion.key[0]);
            new.promote(promotion, &rows);
        }
        assert!(holders(&new)[1].contains(&4));
    }

    #[test]
    fn hot_keys_are_chosen_while_another_thread_changes_their_heat() {
        let mut cache = with_room(200, 8);
        (0..128).for_each(|n| cache.admit([n; 32], &rows(Shape::NARROW, n)));
        let owners = Vec::from_iter((0..128).map(|n| cache.find(&[n; 32])));
        let stir = |round: usize| {
            for (i, owner) in owners.iter().flatten().enumerate() {
                owner.set_heat(Era(0), HOT + ((i + 1) * round % 199) as u8);
            }
        };
        std::thread::scope(|scope| {
            let chooser = scope.spawn(|| {
                for round in 0..20_000 {
                    stir(round);
                    let chosen = cache.promotions(&owners, Era(0), 8);
                    assert_eq!(BTreeSet::from_iter(chosen.iter().map(|it| it.key)).len(), 8);
                }
            });
            (0..).take_while(|_| !chooser.is_finished()).for_each(stir);
        });
    }

    #[test]
    fn an_evicted_key_leaves_its_wide_table_to_nobody() {
        let mut cache = with_room(2, 2);
        heat_up(&mut cache, 0..2, 0);
        cache.admit([2; 32], &rows(Shape::NARROW, 2));
        assert_eq!(holders(&cache), [vec![1, 2], vec![1]]);
        heat_up(&mut cache, 2..3, 0);
        assert_eq!(holders(&cache), [[1, 2], [1, 2]]);
    }
}
