//! One timer for each of many things, so that a pass touches only those that are due.

use std::collections::{BTreeMap, BTreeSet};

pub(crate) struct Timers<K> {
    by_time: BTreeSet<(u64, K)>,
    times: BTreeMap<K, u64>,
}

impl<K> Default for Timers<K> {
    fn default() -> Self {
        Self { by_time: BTreeSet::new(), times: BTreeMap::new() }
    }
}

impl<K: Copy + Ord> Timers<K> {
    /// Replaces the timer of `key`.
    pub fn set(&mut self, key: K, at: u64) {
        if let Some(old) = self.times.insert(key, at) {
            self.by_time.remove(&(old, key));
        }
        self.by_time.insert((at, key));
    }

    /// Makes `key` due in the next pass.
    pub fn wake(&mut self, key: K) {
        self.set(key, 0);
    }

    /// Removes the timers that are due, and returns their keys.
    pub fn take_due(&mut self, now: u64) -> Vec<K> {
        let due = self.by_time.iter().take_while(|&&(at, _)| at <= now);
        let keys: Vec<K> = due.map(|&(_, key)| key).collect();
        for key in &keys {
            self.by_time.pop_first();
            self.times.remove(key);
        }
        keys
    }

    pub fn next_deadline(&self) -> Option<u64> {
        self.by_time.first().map(|&(at, _)| at)
    }
}
