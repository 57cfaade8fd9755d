//! The tables of keys that have signed lately, within a budget of bytes.
//!
//! Keys queue for eviction in the order they came, and one that was used since its last turn goes
//! to the back. So a flood of keys that sign once mostly evicts itself.

use super::Bytes;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// A key's share of the map and the queue when both have just doubled, and of the allocator.
const BOOKKEEPING_BYTES: usize = 256;
/// Bounds the work of one eviction, which runs under the write lock.
const MAX_KEYS_SPARED: usize = 32;

pub(super) struct Cache<Table> {
    entries: foldhash::HashMap<Bytes, Entry<Table>>,
    queue: VecDeque<Bytes>,
    capacity: usize,
}

struct Entry<Table> {
    table: Box<Table>,
    used: AtomicBool,
}

impl<Table> Cache<Table> {
    pub fn new(bytes: usize) -> Self {
        let capacity = bytes / (size_of::<Table>() + BOOKKEEPING_BYTES);
        Self { entries: Default::default(), queue: VecDeque::new(), capacity }
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn get(&self, key: &Bytes) -> Option<&Table> {
        let entry = self.entries.get(key)?;
        // Writing every time would bounce a hot key's cache line between cores.
        if !entry.used.load(Relaxed) {
            entry.used.store(true, Relaxed);
        }
        Some(&entry.table)
    }

    pub fn admit(&mut self, tables: impl IntoIterator<Item = (Bytes, Box<Table>)>) {
        for (key, table) in tables {
            // Another thread may have met the same key at the same time.
            if self.entries.insert(key, Entry { table, used: AtomicBool::new(false) }).is_none() {
                self.queue.push_back(key);
            }
            if self.len() > self.capacity {
                self.evict();
            }
        }
    }

    fn evict(&mut self) {
        for _ in 0..MAX_KEYS_SPARED {
            if !self.entries[&self.queue[0]].used.swap(false, Relaxed) {
                break;
            }
            self.queue.rotate_left(1);
        }
        self.entries.remove(&self.queue.pop_front().expect("more keys than the capacity"));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_in_use_outlives_a_flood_of_strangers() {
        let mut cache = Cache::new(10 * (1 + BOOKKEEPING_BYTES));
        for n in 0..=u8::MAX {
            cache.admit([([n; 32], Box::new(n)), ([n; 32], Box::new(n))]);
            assert_eq!(cache.get(&[0; 32]), Some(&0));
            assert_eq!(cache.len(), 10.min(usize::from(n) + 1));
            assert_eq!(cache.queue.len(), cache.len());
        }
    }
}
