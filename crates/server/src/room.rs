//! A bounded resource, which no client can keep from another.
//!
//! A plain semaphore goes to whoever came first, so a few idle connections or unfinished bodies shut
//! everyone out. Here a newcomer takes from the credential that holds most, if that is more than its
//! own would hold. Otherwise it takes from its own credential, as [`Yields`] says.

use crate::account::{Account, Pool};
use foldhash::HashMap;
use quorate_protocol::Name;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use tokio::sync::Notify;

/// Those who have shown no credential yet may take up to this part of a room from those who have.
const STRANGERS_PART: usize = 16;

/// Which of a credential's holders gives way.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Yields {
    /// The one that the server has waited for longest.
    LongestIdle,
    Largest,
}

pub(crate) struct Room {
    pool: Pool,
    yields: Yields,
    capacity: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    used: usize,
    /// Names holders, and orders their waits.
    serial: u64,
    holders: HashMap<u64, Holder>,
    groups: HashMap<Owner, Group>,
}

/// A credential's name, or none for strangers.
type Owner = Option<Name>;

#[derive(Default)]
struct Group {
    used: usize,
    /// Holders with no work in hand, by when that began.
    dawdlers: BTreeMap<u64, u64>,
}

struct Holder {
    account: Option<Arc<Account>>,
    /// It has served several credentials, as a proxy's connection does.
    is_shared: bool,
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

/// Work that the server does for a share's holder. While there is any, the holder is not idle.
pub(crate) struct Job {
    share: Arc<Share>,
    /// How many the share had when this one began, itself included.
    pub rank: u32,
}

impl Room {
    pub fn new(pool: Pool, yields: Yields, capacity: u32) -> Arc<Self> {
        Arc::new(Self { pool, yields, capacity: capacity as usize, state: Mutex::default() })
    }

    pub fn used(&self) -> usize {
        self.lock().used
    }

    /// A share of nothing so far.
    pub fn enter(self: &Arc<Self>, account: Option<Arc<Account>>) -> Arc<Share> {
        let (mut state, evicted) = (self.lock(), Arc::<Notify>::default());
        state.serial += 1;
        let id = state.serial;
        let holder = Holder {
            account,
            is_shared: false,
            amount: 0,
            jobs: 0,
            since: id,
            evicted: evicted.clone(),
        };
        self.insert(&mut state, id, holder);
        Arc::new(Share { room: self.clone(), id, evicted })
    }

    /// Takes so much for a stream, if there is room. It is kept until the future is dropped, and that
    /// ends when another needs it.
    pub fn take_for(
        self: &Arc<Self>,
        account: &Arc<Account>,
        amount: usize,
    ) -> Option<impl Future<Output = ()> + use<>> {
        let share = self.enter(Some(account.clone()));
        let job = share.begin_job();
        share.grow(amount).then_some(async move { (share.evicted().await, job).0 })
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of this lock panics")
    }

    fn insert(&self, state: &mut State, id: u64, holder: Holder) {
        let group = state.groups.entry(holder.owner()).or_default();
        group.dawdlers.extend((holder.jobs == 0).then_some((holder.since, id)));
        group.used += holder.amount;
        state.used += holder.amount;
        holder.account.iter().for_each(|it| it.change(self.pool, 0, holder.amount));
        state.holders.insert(id, holder);
    }

    fn remove(&self, state: &mut State, id: u64) -> Option<Holder> {
        let holder = state.holders.remove(&id)?;
        let group = state.groups.get_mut(&holder.owner()).expect("a holder has a group");
        group.dawdlers.remove(&holder.since);
        group.used -= holder.amount;
        state.used -= holder.amount;
        holder.account.iter().for_each(|it| it.change(self.pool, holder.amount, 0));
        Some(holder)
    }

    /// Changes a holder, unless it has been evicted.
    fn edit<T>(
        &self,
        state: &mut State,
        id: u64,
        edit: impl FnOnce(&mut Holder) -> T,
    ) -> Option<T> {
        let mut holder = self.remove(state, id)?;
        let result = edit(&mut holder);
        self.insert(state, id, holder);
        Some(result)
    }

    /// Who must go so that `asker` can have `more`.
    fn victim(&self, state: &State, asker: &Holder, more: usize) -> Option<u64> {
        let owner = asker.owner();
        let would_hold = state.groups[&owner].used + more;
        let (&richest, most) = state.groups.iter().max_by_key(|(_, group)| group.used)?;
        let largest_of = |owner| {
            let holders = state.holders.iter().filter(|(_, it)| it.owner() == owner);
            holders.max_by_key(|(id, it)| (it.amount, **id)).map(|(id, _)| *id)
        };
        let is_entitled = most.used > would_hold
            && (owner.is_some() || would_hold <= self.capacity / STRANGERS_PART);
        if self.yields == Yields::Largest {
            return largest_of(if is_entitled { richest } else { owner });
        }
        let idlest = |group: &Group| group.dawdlers.range(..asker.since).next().map(|it| *it.1);
        idlest(most)
            .filter(|_| is_entitled || owner.is_none())
            .or_else(|| is_entitled.then(|| largest_of(richest)).flatten())
            .or_else(|| idlest(&state.groups[&owner]))
    }
}

impl Holder {
    fn owner(&self) -> Owner {
        self.account.as_ref().map(|account| account.name)
    }
}

impl Share {
    /// Takes `amount` more, if need be from others. False if that is not enough.
    pub fn grow(&self, amount: usize) -> bool {
        let (room, state) = (&self.room, &mut *self.room.lock());
        while state.used + amount > room.capacity {
            let asker = state.holders.get(&self.id);
            let Some(victim) = asker.and_then(|it| room.victim(state, it, amount)) else {
                return false;
            };
            room.remove(state, victim).expect("a victim is a holder").evicted.notify_one();
        }
        room.edit(state, self.id, |holder| holder.amount += amount).is_some()
    }

    pub fn shrink(&self, amount: usize) {
        self.room.edit(&mut self.room.lock(), self.id, |holder| holder.amount -= amount);
    }

    pub fn charge_to(&self, account: &Arc<Account>) {
        self.room.edit(&mut self.room.lock(), self.id, |it| {
            it.is_shared |= it.owner().is_some_and(|owner| owner != account.name);
            it.account = Some(account.clone());
        });
    }

    /// Evicts other holders of its credential until that holds at most `most`: the longest idle, or else
    /// the oldest of the newer half. Returns how many. To refuse the newcomer would let a thief who has the
    /// token shut out the members who come to remove him, and to evict the oldest would let him end their watch.
    ///
    /// A shared holder neither counts nor goes, or one credential's quota would end another's calls.
    pub fn keep_within(&self, most: usize) -> u64 {
        let (room, state) = (&self.room, &mut *self.room.lock());
        let Some(owner) = state.holders.get(&self.id).map(Holder::owner) else { return 0 };
        let mut evicted = 0;
        let is_own = |it: &Holder| it.owner() == owner && !it.is_shared;
        while state.groups[&owner].used > most
            && state.holders.values().filter(|it| is_own(it)).map(|it| it.amount).sum::<usize>()
                > most
        {
            let may_go = |id: &&u64| **id != self.id && is_own(&state.holders[*id]);
            let idlest = state.groups[&owner].dawdlers.values().find(may_go);
            let middle = || {
                let mut by_age = Vec::from_iter(state.holders.keys().filter(may_go));
                by_age.sort_unstable();
                by_age.get(by_age.len() / 2).copied()
            };
            let Some(&victim) = idlest.or_else(middle) else { break };
            room.remove(state, victim).expect("a victim is a holder").evicted.notify_one();
            evicted += 1;
        }
        evicted
    }

    pub fn evict(&self) {
        self.room.remove(&mut self.room.lock(), self.id);
        self.evicted.notify_one();
    }

    /// Returns once the share has gone to another. Its holder must then let go of what it stood for.
    pub async fn evicted(&self) {
        self.evicted.notified().await;
    }

    pub fn begin_job(self: &Arc<Self>) -> Job {
        let rank = self.room.edit(&mut self.room.lock(), self.id, |holder| {
            holder.jobs += 1;
            holder.jobs
        });
        Job { share: self.clone(), rank: rank.unwrap_or(1) }
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.room.remove(&mut self.room.lock(), self.id);
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        let Share { room, id, .. } = &*self.share;
        let state = &mut *room.lock();
        state.serial += 1;
        let now = state.serial;
        room.edit(state, *id, |holder| (holder.jobs, holder.since) = (holder.jobs - 1, now));
    }
}
