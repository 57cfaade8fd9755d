//! A store in memory, for tests and the simulator.

use crate::Objects;
use bytes::Bytes;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

/// A store that can be made to fail and to lie.
#[derive(Default)]
pub struct InMemory {
    objects: Mutex<BTreeMap<String, Bytes>>,
    /// Every call fails.
    pub is_down: AtomicBool,
    /// A put succeeds, and keeps nothing.
    pub drops_puts: AtomicBool,
}

impl InMemory {
    /// What it holds, to be looked at or tampered with.
    pub fn objects(&self) -> MutexGuard<'_, BTreeMap<String, Bytes>> {
        self.objects.lock().expect("no holder of this lock panics")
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
        objects.extend((!self.drops_puts.load(Relaxed)).then(|| (name.into(), object)));
        Ok(())
    }

    fn get(&self, name: &str, range: Range<u64>, _: Duration) -> io::Result<Option<Bytes>> {
        Ok(self.reach()?.get(name).map(|object| {
            let within = |offset: u64| object.len().min(offset as usize);
            object.slice(within(range.start)..within(range.end))
        }))
    }

    fn delete(&self, name: &str, _: Duration) -> io::Result<()> {
        self.reach().map(|mut objects| drop(objects.remove(name)))
    }
}
