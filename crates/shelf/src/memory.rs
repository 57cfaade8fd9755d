//! A store in memory, for tests and the simulator.

use crate::Objects;
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

/// A store that can be made to fail and to lie.
#[derive(Default)]
pub struct InMemory {
    objects: Mutex<BTreeMap<String, Bytes>>,
    unreadable: Mutex<BTreeSet<String>>,
    /// Every call fails.
    pub is_down: AtomicBool,
    /// A put succeeds, and keeps nothing.
    pub drops_puts: AtomicBool,
    /// It gives its label and its flags, and fails every read of a pack.
    pub denies_packs: AtomicBool,
    /// How many puts it has taken.
    pub puts: AtomicUsize,
}

impl InMemory {
    /// What it holds, to be looked at or tampered with.
    pub fn objects(&self) -> MutexGuard<'_, BTreeMap<String, Bytes>> {
        self.objects.lock().expect("no holder of this lock panics")
    }

    /// The objects that it fails to read until they are put again.
    pub fn unreadable(&self) -> MutexGuard<'_, BTreeSet<String>> {
        self.unreadable.lock().expect("no holder of this lock panics")
    }

    /// Drops every pack, and keeps the label.
    pub fn lose_packs(&self) {
        self.objects().retain(|name, _| name.ends_with("/label"));
    }

    fn reach(&self) -> io::Result<MutexGuard<'_, BTreeMap<String, Bytes>>> {
        if self.is_down.load(Relaxed) {
            Err(io::ErrorKind::TimedOut.into())
        } else {
            Ok(self.objects())
        }
    }
}

impl Objects for InMemory {
    fn put(&self, name: &str, object: Bytes, _: Duration) -> io::Result<()> {
        let mut objects = self.reach()?;
        self.puts.fetch_add(1, Relaxed);
        if !self.drops_puts.load(Relaxed) {
            self.unreadable().remove(name);
            objects.insert(name.into(), object);
        }
        Ok(())
    }

    fn get(&self, name: &str, range: Range<u64>, _: Duration) -> io::Result<Option<Bytes>> {
        let objects = self.reach()?;
        let is_denied = self.denies_packs.load(Relaxed) && name.split('/').count() > 2;
        if is_denied || objects.contains_key(name) && self.unreadable().contains(name) {
            return Err(io::ErrorKind::InvalidData.into());
        }
        Ok(objects.get(name).map(|object| {
            let within = |offset: u64| object.len().min(offset as usize);
            object.slice(within(range.start)..within(range.end))
        }))
    }

    fn delete(&self, name: &str, _: Duration) -> io::Result<()> {
        self.reach().map(|mut objects| drop(objects.remove(name)))
    }
}
