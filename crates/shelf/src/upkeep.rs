//! Checks the packs that are stored, mends bad copies, and deletes what has expired.

use crate::stores::PATIENCE;
use crate::{Error, List, Pack, PackRef, Shelf};
use bytes::Bytes;
use quorate_crypto::Hash;
use quorate_protocol::{Name, ShardId};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::MutexGuard;

const RAISED: &[u8] = b"some copy was bad\n";
const LOWERED: &[u8] = b"every copy was good\n";
const MOST_FLAG_BYTES: u64 = 64;
/// Once so many copies have stayed unreadable, the fault is taken to be the store's.
const MOST_FUTILE_PUTS: usize = 3;

/// What a node remembers of its puts, so that it does not repeat useless ones.
#[derive(Default)]
pub(crate) struct Puts {
    /// The hash of each shard's last new pack, and how often that was put.
    newest: BTreeMap<ShardId, (Hash, u32)>,
    /// The copies that stayed unreadable when they were put again, by their store and their pack's hash.
    futile: BTreeSet<(Name, Hash)>,
}

/// What the stores have of one pack.
#[derive(Default)]
pub struct Scrubbed {
    /// A good copy, if any store has one.
    pub good: Option<Pack>,
    /// The stores that lack it, give other bytes, or cannot read it.
    pub bad: Vec<Name>,
    /// What those said that cannot read it. The pack is not known to be lost while there is one.
    pub unreadable: BTreeMap<Name, Error>,
    /// Why the others gave nothing.
    pub failures: Vec<Error>,
}

impl Shelf {
    /// Reads the whole pack from every store.
    pub fn scrub(&self, shard: ShardId, pack: PackRef) -> Scrubbed {
        let mut found = Scrubbed::default();
        for (name, store) in &self.stores {
            match self.whole_copy(*name, &**store, shard, &pack) {
                Err(why @ Error::Unreadable(..)) => {
                    found.bad.push(*name);
                    found.unreadable.insert(*name, why);
                }
                Err(why) => found.failures.push(why),
                Ok(copy)
                    if found.good.as_ref().is_some_and(|it| Some(&it.object) == copy.as_ref()) => {}
                Ok(copy) => match copy.and_then(|it| Pack::check(&self.key, pack, it)) {
                    None => found.bad.push(*name),
                    good => found.good = good,
                },
            }
        }
        found
    }

    /// Like [`Self::put`], unless it has put this very pack twice, and a store still cannot read it.
    pub fn put_unless_futile(&self, shard: ShardId, pack: &Pack) -> Result<(), Error> {
        let hash = pack.reference.hash;
        let times = self.puts().newest.get(&shard).filter(|it| it.0 == hash).map_or(0, |it| it.1);
        if times >= 2
            && let read @ (Ok(()) | Err(Error::Unreadable(..))) = self.read_back(shard, pack)
        {
            return read;
        }
        self.put(shard, pack)?;
        self.puts().newest.insert(shard, (hash, times + 1));
        Ok(())
    }

    /// Notes that a copy was put again, and still cannot be read.
    pub fn note_futile_put(&self, store: Name, pack: &PackRef) {
        self.puts().futile.insert((store, pack.hash));
    }

    /// Whether it has proved useless to put an unreadable copy of this pack in that store again.
    pub fn is_futile(&self, store: Name, pack: &PackRef) -> bool {
        let futile = &self.puts().futile;
        futile.contains(&(store, pack.hash))
            || futile.iter().filter(|it| it.0 == store).count() >= MOST_FUTILE_PUTS
    }

    /// Has those puts tried again, and says whether there were any. Call it now and then.
    pub fn forget_futile_puts(&self) -> bool {
        let Puts { newest, futile } = &mut *self.puts();
        let were_any = !futile.is_empty() || newest.values().any(|(_, times)| *times > 1);
        futile.clear();
        newest.values_mut().for_each(|(_, times)| *times = 1);
        were_any
    }

    fn puts(&self) -> MutexGuard<'_, Puts> {
        self.puts.lock().expect("no holder of this lock panics")
    }

    /// Whether every store has the pack's table. That is far less to read than the pack.
    pub fn is_everywhere(&self, shard: ShardId, pack: &PackRef) -> Result<bool, Error> {
        self.check_labels()?;
        self.stores.iter().try_fold(true, |so_far, (name, store)| {
            let head =
                self.probe(*name, &**store, &self.name_of(shard, pack), 0..pack.table_bytes)?;
            Ok(so_far && head.ok().flatten().is_some_and(|it| Hash::of(&it) == pack.hash))
        })
    }

    /// Whether some store says that the shard's packs are all to be checked. A flag that cannot be read is raised.
    pub fn is_flagged(&self, shard: ShardId) -> Result<bool, Error> {
        self.stores.iter().try_fold(false, |so_far, (name, store)| {
            let flag =
                self.probe(*name, &**store, &self.name_of_flag(shard), 0..MOST_FLAG_BYTES)?;
            Ok(so_far || !flag.is_ok_and(|it| it.is_none_or(|it| it == LOWERED)))
        })
    }

    /// Raises or lowers that flag. It is in the stores, so that it outlasts the node that has met a bad copy.
    pub fn flag(&self, shard: ShardId, is_raised: bool) -> Result<(), Error> {
        self.check_labels()?;
        let text = Bytes::from_static(if is_raised { RAISED } else { LOWERED });
        self.stores.iter().try_for_each(|(name, store)| {
            let put = store.put(&self.name_of_flag(shard), text.clone(), PATIENCE);
            put.map_err(|why| Error::Failed(*name, why))
        })
    }

    fn name_of_flag(&self, shard: ShardId) -> String {
        format!("{}/{shard}.flag", self.network)
    }

    /// Makes a pack again from its entries. One that has children needs its table from a store or the cache.
    pub fn remake(&self, shard: ShardId, pack: PackRef, entries: &[Bytes]) -> Option<Pack> {
        let table = if pack.height > 0 { Some(self.table(shard, &pack).ok()?) } else { None };
        let children = table.as_ref().map_or(&[][..], |it| &it.children);
        let made = Pack::new(&self.key, pack.first, entries, children, pack.height);
        (made.reference == pack).then_some(made)
    }

    /// The packs of this list that end before the entry `kept_from`, and that a store may still have.
    ///
    /// Children come before their parents. So if deleting them in this order breaks off, the rest are found again.
    pub fn expired(
        &self,
        shard: ShardId,
        list: &List,
        kept_from: u64,
    ) -> Result<Vec<PackRef>, Error> {
        let mut expired = Vec::new();
        self.collect_expired(shard, list.roots(), kept_from, &mut expired).map(|()| expired)
    }

    fn collect_expired(
        &self,
        shard: ShardId,
        siblings: &[PackRef],
        kept_from: u64,
        expired: &mut Vec<PackRef>,
    ) -> Result<(), Error> {
        for pack in siblings.iter().take_while(|it| it.reaches_from < kept_from) {
            match self.table(shard, pack) {
                Err(Error::Lost(_)) if pack.last < kept_from => continue,
                table => self.collect_expired(shard, &table?.children, kept_from, expired)?,
            }
            expired.extend((pack.last < kept_from).then_some(pack));
        }
        Ok(())
    }

    /// Deletes a pack from every store.
    pub fn delete(&self, shard: ShardId, pack: &PackRef) -> Result<(), Error> {
        let object = self.name_of(shard, pack);
        self.stores.iter().try_for_each(|(name, store)| {
            store.delete(&object, PATIENCE).map_err(|why| Error::Failed(*name, why))
        })
    }
}
