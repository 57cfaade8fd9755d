//! The tables of keys that have signed lately, within a budget of bytes.
//!
//! A hand goes round the slots to evict, and spares one that was used since it last came by. So a
//! flood of keys that sign once mostly evicts itself.
//!
//! The tables are far larger than the CPU's cache, and each signature reads most of one. So they lie
//! side by side, and the index holds only slot numbers, to be small enough to stay warm.

use super::Bytes;
use crate::engine::prefetch;
use bytemuck::Pod;
use hashbrown::HashTable;
use memmap2::MmapMut;
use std::hash::BuildHasher;
use std::marker::PhantomData;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

/// A key's share of the index and the owners when both have just doubled.
const BOOKKEEPING_BYTES: usize = 96;
/// Bounds the work of one eviction, which runs under the write lock.
const MAX_KEYS_SPARED: usize = 32;
/// About as many as repay the building of a wide table.
pub(super) const BUSY_USES: u8 = 32;
const CHUNK_BYTES: usize = 16 << 20;

pub(super) struct Cache<Table> {
    index: HashTable<u32>,
    hasher: foldhash::fast::RandomState,
    /// By slot.
    owners: Vec<Owner>,
    chunks: Vec<MmapMut>,
    hand: usize,
    capacity: usize,
    tables: PhantomData<Table>,
}

struct Owner {
    key: Bytes,
    /// Since the hand last came by, up to [`BUSY_USES`].
    uses: AtomicU8,
}

impl<Table: Pod> Cache<Table> {
    const PER_CHUNK: usize = CHUNK_BYTES / size_of::<Table>();

    pub fn new(bytes: usize) -> Self {
        let capacity = (bytes / (size_of::<Table>() + BOOKKEEPING_BYTES)).min(u32::MAX as usize);
        let (index, hasher, owners, chunks, tables) = Default::default();
        Self { index, hasher, owners, chunks, hand: 0, capacity, tables }
    }

    pub fn len(&self) -> usize {
        self.owners.len()
    }

    pub fn bytes(&self) -> usize {
        self.len() * size_of::<Table>()
    }

    /// Starts to fetch what [`Self::get`] will most likely compare `key` with.
    pub fn prefetch(&self, key: &Bytes) {
        if let Some(&slot) = self.index.find(self.hasher.hash_one(key), |_| true) {
            prefetch(&self.owners[slot as usize].key);
        }
    }

    pub fn get(&self, key: &Bytes) -> Option<&Table> {
        let slot = self.slot_of(key)?;
        let uses = &self.owners[slot].uses;
        // Writing for ever would bounce a hot key's cache line between cores. A lost count is harmless.
        if let count @ ..BUSY_USES = uses.load(Relaxed) {
            uses.store(count + 1, Relaxed);
        }
        Some(bytemuck::from_bytes(&self.chunks[slot / Self::PER_CHUNK][Self::place(slot)]))
    }

    pub fn is_busy(&self, key: &Bytes) -> bool {
        self.slot_of(key).is_some_and(|slot| self.owners[slot].uses.load(Relaxed) == BUSY_USES)
    }

    pub fn forget_uses(&self, key: &Bytes) {
        self.slot_of(key).inspect(|slot| self.owners[*slot].uses.store(0, Relaxed));
    }

    pub fn has_room(&self) -> bool {
        self.capacity > 0
    }

    fn slot_of(&self, key: &Bytes) -> Option<usize> {
        let owns = |slot: &u32| self.owners[*slot as usize].key == *key;
        self.index.find(self.hasher.hash_one(key), owns).map(|slot| *slot as usize)
    }

    fn place(slot: usize) -> std::ops::Range<usize> {
        let start = slot % Self::PER_CHUNK * size_of::<Table>();
        start..start + size_of::<Table>()
    }

    pub fn admit(&mut self, key: Bytes, table: &Table) {
        // Another thread may have met the same key at the same time.
        if self.slot_of(&key).is_some() {
            return;
        }
        let Some(slot) = self.grow().or_else(|| self.evict()) else { return };
        self.owners[slot] = Owner { key, uses: AtomicU8::new(0) };
        self.chunks[slot / Self::PER_CHUNK][Self::place(slot)]
            .copy_from_slice(bytemuck::bytes_of(table));
        let hash = |slot: &u32| self.hasher.hash_one(self.owners[*slot as usize].key);
        self.index.insert_unique(hash(&(slot as u32)), slot as u32, hash);
    }

    /// A new slot, if there is memory for one.
    fn grow(&mut self) -> Option<usize> {
        let slot = Some(self.len()).filter(|slot| *slot < self.capacity)?;
        if slot / Self::PER_CHUNK == self.chunks.len() {
            self.chunks.push(MmapMut::map_anon(CHUNK_BYTES).ok()?);
        }
        self.owners.push(Owner { key: Bytes::default(), uses: AtomicU8::new(0) });
        Some(slot)
    }

    fn evict(&mut self) -> Option<usize> {
        let len = Some(self.len()).filter(|len| *len > 0)?;
        for _ in 0..MAX_KEYS_SPARED {
            if std::mem::take(self.owners[self.hand].uses.get_mut()) == 0 {
                break;
            }
            self.hand = (self.hand + 1) % len;
        }
        let slot = self.hand;
        self.hand = (slot + 1) % len;
        let hash = self.hasher.hash_one(self.owners[slot].key);
        self.index.find_entry(hash, |it| *it as usize == slot).expect("an indexed slot").remove();
        Some(slot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_in_use_outlives_a_flood_of_strangers() {
        let mut cache = Cache::new(10 * (1 + BOOKKEEPING_BYTES));
        for n in 0..=u8::MAX {
            (0..2).for_each(|_| cache.admit([n; 32], &n));
            assert_eq!(cache.get(&[0; 32]), Some(&0));
            assert_eq!(cache.len(), 10.min(usize::from(n) + 1));
            assert_eq!(cache.index.len(), cache.len());
        }
        let kept = (0..=u8::MAX).filter_map(|n| Some((n, *cache.get(&[n; 32])?)));
        assert_eq!(kept.filter(|(key, table)| key == table).count(), 10);
    }

    #[test]
    fn tables_in_later_chunks_are_their_own() {
        const WORDS: usize = 300_000;
        let mut cache = Cache::<[u64; WORDS]>::new(usize::MAX);
        let keys = 0..2 * Cache::<[u64; WORDS]>::PER_CHUNK as u8 + 1;
        for n in keys.clone() {
            cache.admit([n; 32], vec![n.into(); WORDS][..].try_into().unwrap());
        }
        for n in keys {
            assert!(cache.get(&[n; 32]).unwrap().iter().all(|word| *word == u64::from(n)));
        }
    }
}
