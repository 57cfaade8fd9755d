//! A bounded resource, which a client that dawdles cannot keep from one that does not.
//!
//! A plain semaphore goes to whoever came first, so a few idle connections or unfinished bodies shut
//! everyone out. Here a holder that the server is waiting for loses its share when another needs
//! it, the longest waited for first.

use foldhash::HashMap;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use tokio::sync::Notify;

pub(crate) struct Room {
    capacity: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    used: usize,
    /// Names holders, and orders their waits.
    serial: u64,
    holders: HashMap<u64, Holder>,
    /// Holders with no work in hand, by when that began.
    dawdlers: BTreeMap<u64, u64>,
}

struct Holder {
    amount: usize,
    jobs: u32,
    /// Its key in `dawdlers`, while `jobs` is zero.
    since: u64,
    evicted: Arc<Notify>,
}

/// A part of a room, which is given back when this is dropped.
pub(crate) struct Share {
    room: Arc<Room>,
    id: u64,
    evicted: Arc<Notify>,
}

/// Work that the server does for a share's holder. While there is any, the share is safe.
pub(crate) struct Job {
    share: Arc<Share>,
    /// How many the share had when this one began, itself included.
    pub rank: u32,
}

impl Room {
    pub fn new(capacity: u32) -> Arc<Self> {
        Arc::new(Self { capacity: capacity as usize, state: Mutex::default() })
    }

    pub fn used(&self) -> usize {
        self.lock().used
    }

    /// A share of nothing so far.
    pub fn enter(self: &Arc<Self>) -> Arc<Share> {
        let (mut state, evicted) = (self.lock(), Arc::<Notify>::default());
        state.serial += 1;
        let id = state.serial;
        state
            .holders
            .insert(id, Holder { amount: 0, jobs: 0, since: id, evicted: evicted.clone() });
        state.dawdlers.insert(id, id);
        Arc::new(Share { room: self.clone(), id, evicted })
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of this lock panics")
    }
}

impl State {
    fn remove(&mut self, id: u64) -> Option<Holder> {
        let holder = self.holders.remove(&id)?;
        self.dawdlers.remove(&holder.since);
        self.used -= holder.amount;
        Some(holder)
    }
}

impl Share {
    /// Takes `amount` more, if need be from those who have dawdled longer. False if that is not enough.
    pub fn grow(&self, amount: usize) -> bool {
        let mut state = self.room.lock();
        let Some(own) = state.holders.get(&self.id).map(|holder| holder.since) else {
            return false;
        };
        while state.used + amount > self.room.capacity {
            let Some((_, &id)) = state.dawdlers.range(..own).next() else { return false };
            state.remove(id).expect("a dawdler is a holder").evicted.notify_one();
        }
        state.used += amount;
        state.holders.entry(self.id).and_modify(|holder| holder.amount += amount);
        true
    }

    /// Returns once the share has gone to another. Its holder must then let go of what it stood for.
    pub async fn evicted(&self) {
        self.evicted.notified().await;
    }

    pub fn begin_job(self: &Arc<Self>) -> Job {
        let state = &mut *self.room.lock();
        let rank = state.holders.get_mut(&self.id).map_or(1, |holder| {
            state.dawdlers.remove(&holder.since);
            holder.jobs += 1;
            holder.jobs
        });
        Job { share: self.clone(), rank }
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.room.lock().remove(self.id);
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        let state = &mut *self.share.room.lock();
        let Some(holder) = state.holders.get_mut(&self.share.id) else { return };
        holder.jobs -= 1;
        if holder.jobs == 0 {
            state.serial += 1;
            holder.since = state.serial;
            state.dawdlers.insert(holder.since, self.share.id);
        }
    }
}
