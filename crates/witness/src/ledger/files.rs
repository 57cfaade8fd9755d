//! The ledgers as they lie in the store, whether or not they load: what repair may know of them.
//!
//! Nothing here says how much this node holds. A ledger that stops at a damaged record would pass
//! for a short one, so only [`Ledgers`](super::Ledgers), which loads all or nothing, can tell.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use quorate_protocol::ShardId;
use quorate_protocol::ledger::{Head, Record};
use quorate_store::{Disk, GroupId, Options, Store, Want, unless_damaged};
use serde::{Deserialize, Serialize};

use super::format::{Entry, State};
use super::prefix::Prefix;
use crate::{Error, STORE_DIR};

/// The store's group for detached orders. The others are numbered after their shards.
pub const ORDERS: GroupId = GroupId::MAX;

/// Longer than from one gathering of leases to the next, or an empty batch would double the syncs of each.
const CAP_AFTER_MS: u64 = 1000;

/// Opens a witness's store. Each shard's ledger is the group of that number, and the detached
/// orders are a later group. It is [`Error::Damaged`] only if the end of its log is past repair.
pub fn open(disk: Arc<dyn Disk>, segment_bytes: u64) -> Result<Store, Error> {
    open_as(disk, segment_bytes, 0, 0)
}

/// Opens the store of a running node, which may begin it. See [`Options`].
pub fn open_as(
    disk: Arc<dyn Disk>,
    segment_bytes: u64,
    reserve_bytes: u64,
    opening: u64,
) -> Result<Store, Error> {
    // Recent records are read on the node's loop, to pass them on and to link new ones to them.
    let options = Options {
        segment_bytes,
        reserve_bytes,
        opening,
        is_cached: true,
        sheds_states: true,
        cap_after_ms: CAP_AFTER_MS,
        ..Options::default()
    };
    Ok(Store::open(disk, STORE_DIR, options)?.0)
}

/// Names a prefix of a ledger to a lender.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Voucher {
    /// The prefix, which ends in an entry.
    head: Head,
    entries: u64,
    /// The record of its last entry, since no other node may have that one.
    last: Option<Record>,
}

impl Voucher {
    /// Names a prefix that includes the first of these entries. Others are surest to have a witnessed one.
    pub fn over(store: &Store, shard: ShardId, indexes: Range<u64>) -> Result<Option<Self>, Error> {
        let [accepted, witnessed] = State::read(store, shard)?.prefixes();
        let next = up_to_entry(store, shard, indexes.end)?;
        let nearer = next.filter(|next| next.entries() < witnessed.entries());
        let end = up_to_entry(store, shard, store.last_index(shard.into()))?;
        let mut prefixes =
            [nearer, Some(witnessed), next, Some(accepted), end].into_iter().flatten();
        let Some(prefix) = prefixes.find(|it| it.entries() >= indexes.start) else {
            return Ok(None);
        };
        let (head, entries) = (prefix.without_run().head, prefix.entries());
        let last = unless_damaged(Entry::read(store, shard, entries))?;
        Ok(Some(Self { head, entries, last: last.map(|entry| entry.record) }))
    }

    /// How many of a lender's entries are known to be those of the voucher's maker.
    pub fn shared_with(&self, lender: &Store, shard: ShardId) -> Result<u64, Error> {
        if up_to_entry(lender, shard, self.entries)?.is_some_and(|it| it.head == self.head) {
            return Ok(self.entries);
        }
        let parent = up_to_entry(lender, shard, self.entries.saturating_sub(1))?;
        let leads_there = |it: &Prefix| {
            let last = self.last.as_ref().filter(|_| it.head.length < self.head.length);
            last.is_some_and(|last| {
                it.ticking_to(self.head.length - 1).head.after(last) == self.head
            })
        };
        Ok(parent.filter(leads_there).map_or(0, Prefix::entries))
    }
}

/// The prefix that ends in that entry, if it can be read.
fn up_to_entry(store: &Store, shard: ShardId, index: u64) -> Result<Option<Prefix>, Error> {
    if !(1..=store.last_index(shard.into())).contains(&index) {
        return Ok(None);
    }
    unless_damaged(Prefix::up_to_entry(store, shard, index))
}

/// The index of the first damaged entry without which the shard's ledger does not load.
pub fn obstacle(store: &mut Store, shard: ShardId) -> Result<Option<u64>, Error> {
    let group = shard.into();
    let checkpoint = unless_damaged(store.recover(group))?.and_then(|it| it.checkpoint);
    for index in checkpoint.map_or(0, |it| it.index) + 1..=store.last_index(group) {
        if unless_damaged(store.entry(group, index))?.is_none() {
            return Ok(Some(index));
        }
    }
    Ok(None)
}

/// Paces the scrubber and makes the repairs that need no peer. Call it about ten times a second.
pub fn tend(store: &mut Store, shards: u32, now: u64) -> Result<(), Error> {
    store.tick(now);
    for (group, want) in store.wants() {
        if group >= shards.into() {
            shed_damaged_orders(store, shards)?;
        } else if let Want::Checkpoint { index, .. } = want {
            // A checkpoint only shortens a start, and the next one will do as well.
            store.give_up_checkpoint(group, index);
        }
    }
    Ok(())
}

/// The stored bytes of each detached order, where they can be read.
pub fn orders(store: &Store) -> Result<Vec<Option<Bytes>>, Error> {
    (1..=store.last_index(ORDERS)).map(|at| unless_damaged(store.entry(ORDERS, at))).collect()
}

/// Leaves out the detached orders that are damaged, for gossip to bring back.
///
/// One that the drive only fails to read may be sound, and unreadable on every node. So it stays, and
/// the node does not start until the drive or a peer gives it.
pub(crate) fn shed_damaged_orders(store: &mut Store, shards: u32) -> Result<(), Error> {
    let Some(group) = store.groups().find(|group| *group >= shards.into()) else { return Ok(()) };
    if orders(store)?.contains(&None) && !store.has_failed_reads() {
        // The store may be able to put it right by itself.
        store.flush()?;
    }
    let orders = orders(store)?;
    if orders.contains(&None) && !store.has_failed_reads() {
        let owed = owed_orders(store).max(orders.len() as u64);
        store.drop_group(group);
        owe_orders(store, owed);
        (1..).zip(orders.iter().flatten()).for_each(|(at, order)| store.append(group, at, order));
    }
    Ok(())
}

/// How many detached orders the store had when it left some out, or 0 once that is settled.
pub fn owed_orders(store: &Store) -> u64 {
    store.state(ORDERS).first_chunk().map_or(0, |it| u64::from_le_bytes(*it))
}

/// Sets the number that `owed_orders` gives.
pub fn owe_orders(store: &mut Store, count: u64) {
    if owed_orders(store) != count {
        store.set_state(ORDERS, &[&count.to_le_bytes(), census(store)].concat());
    }
}

/// The stored [census](crate::census), from level 9 on. It follows that number, so it goes when the orders do.
pub(crate) fn census(store: &Store) -> &[u8] {
    store.state(ORDERS).get(size_of::<u64>()..).unwrap_or_default()
}

pub(crate) fn set_census(store: &mut Store, bytes: &[u8]) {
    if census(store) != bytes {
        store.set_state(ORDERS, &[&owed_orders(store).to_le_bytes(), bytes].concat());
    }
}

/// Whether the store has fewer orders than when it left some out. The node then counts as blank, since every other may
/// have lost them too.
pub fn lacks_orders(store: &Store) -> bool {
    store.last_index(ORDERS) < owed_orders(store)
}

/// Drops a ledger, and keeps only its promise. Only an operator may ask for this: it is a lost disk.
///
/// The part before the damage goes too. It would count as witnessed, though it has no ballot of its
/// own, and so any peer that lags would contradict it.
pub fn give_up(store: &mut Store, shard: ShardId) -> Result<(), Error> {
    let (group, state) = (GroupId::from(shard), State::read(store, shard)?);
    let state = State { promised: state.promised.max(state.accepted.ballot), ..State::default() };
    store.set_aside(group)?;
    store.drop_group(group);
    state.write(store, shard);
    store.flush()
}

/// Whether the stored ledger is known to have that prefix.
pub fn holds(store: &Store, shard: ShardId, prefix: Head) -> Result<bool, Error> {
    let mut known = Vec::from(State::read(store, shard)?.prefixes());
    known.extend(up_to_entry(store, shard, store.last_index(shard.into()))?);
    if known.iter().all(|it| it.head.length < prefix.length) {
        return Ok(false);
    }
    let found = unless_damaged(Prefix::find(store, shard, &known, prefix.length))?;
    Ok(found.is_some_and(|it| it.head == prefix))
}

/// Sets aside the ledgers of `shards`, out of `count`, and the detached orders. Their promises go too,
/// since those may be to a rebuild that only the abandoned time has had.
pub fn give_up_timeline(store: &mut Store, shards: &[ShardId], count: u32) -> Result<(), Error> {
    let goes = |it: &GroupId| *it >= count.into() || shards.contains(&(*it as ShardId));
    for group in Vec::from_iter(store.groups().filter(goes)) {
        store.set_aside(group)?;
        store.drop_group(group);
    }
    for shard in shards {
        State { is_given_up: true, ..State::default() }.write(store, *shard);
    }
    store.flush()
}
