//! The stores of one fleet, and how packs are put there.

use crate::cache::Cache;
use crate::upkeep::Puts;
use crate::{Key, List, Pack, PackRef};
use bytes::Bytes;
use quorate_crypto::Hash;
use quorate_planted::planted;
use quorate_protocol::{Name, ShardId};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fmt, io};

/// How long a store may take over a whole pack.
pub(crate) const PATIENCE: Duration = Duration::from_secs(60);

/// One store. Each call blocks, and fails once `patience` has passed.
pub trait Objects: Send + Sync {
    /// Replaces the object whole, and returns once that is durable.
    fn put(&self, name: &str, object: Bytes, patience: Duration) -> io::Result<()>;
    /// As much of the range as the object has. None if the store says that there is no such object.
    fn get(&self, name: &str, range: Range<u64>, patience: Duration) -> io::Result<Option<Bytes>>;
    /// Succeeds also if there is no such object. No node calls this.
    fn delete(&self, name: &str, patience: Duration) -> io::Result<()>;
}

/// Why the shelf did not give or take something.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// It may work later.
    #[error("the store `{0}` failed: {1}")]
    Failed(Name, io::Error),
    /// The store gives its label, and fails on this pack. The copy may have rotted, or may yet be good.
    #[error("the store `{0}` cannot read the pack of entries {first} to {last}: {2}", first = .1.first, last = .1.last)]
    Unreadable(Name, Box<PackRef>, io::Error),
    /// It may be the wrong place, or have been emptied.
    #[error(
        "the store `{0}` has no label. If it is the right place, run `quorate fleet shelf label`"
    )]
    Unlabelled(Name),
    /// It is the wrong place, or the key is wrong.
    #[error("the store `{0}` has the label of another store or key")]
    Mislabelled(Name),
    /// One store has no good copy of a pack that was just put there.
    #[error("the store `{0}` does not give back the pack that was put there")]
    NotKept(Name),
    /// Every store has answered, and none has a good copy.
    #[error("no store has a good copy of the pack of entries {} to {}{}", .0.first, .0.last, .0.words_for_children())]
    Lost(PackRef),
}

/// Settings that change costs, and never an answer.
#[derive(Debug, Clone, Copy)]
pub struct Sizes {
    /// A pack ends with the entry that brings it to this size.
    pub pack_bytes: usize,
    /// One pack in so many takes the others as its children.
    pub fan_out: usize,
    /// The memory for entries that were read lately.
    pub cache_bytes: usize,
}

impl Default for Sizes {
    fn default() -> Self {
        Self { pack_bytes: 16 << 20, fan_out: 64, cache_bytes: 64 << 20 }
    }
}

/// A fleet's key and stores. Many threads may use it at once.
pub struct Shelf {
    pub(crate) network: Hash,
    pub(crate) key: Key,
    pub(crate) stores: Vec<(Name, Arc<dyn Objects>)>,
    sizes: Sizes,
    pub(crate) cache: Mutex<Cache>,
    /// The place of the store that last gave a reader what it wanted.
    pub(crate) favourite: AtomicUsize,
    pub(crate) puts: Mutex<Puts>,
}

impl Shelf {
    /// # Panics
    /// If there is no store.
    pub fn new(
        network: Hash,
        key: Key,
        stores: BTreeMap<Name, Arc<dyn Objects>>,
        sizes: Sizes,
    ) -> Self {
        assert!(!stores.is_empty(), "a shelf has a store");
        let (stores, cache) = (Vec::from_iter(stores), Cache::new(sizes.cache_bytes).into());
        Self {
            network,
            key,
            stores,
            sizes,
            cache,
            favourite: AtomicUsize::new(0),
            puts: Mutex::default(),
        }
    }

    /// See [`Key::hash`].
    pub fn key_hash(&self) -> Hash {
        self.key.hash()
    }

    /// The names of its stores, in order.
    pub fn names(&self) -> impl Iterator<Item = Name> {
        self.stores.iter().map(|(name, _)| *name)
    }

    /// What it was made with.
    pub fn sizes(&self) -> Sizes {
        self.sizes
    }

    /// Makes the next pack of `list` from at least one entry, which must come after all in the list.
    pub fn pack(&self, list: &List, first: u64, entries: &[Bytes]) -> Pack {
        let (children, height) = list.next_children(self.sizes.fan_out);
        Pack::new(&self.key, first, entries, children, height)
    }

    /// Puts it in every store. While one is down, the other gets nothing that may never be listed.
    pub fn put(&self, shard: ShardId, pack: &Pack) -> Result<(), Error> {
        for (name, store) in &self.stores[1..] {
            self.check_label(*name, &**store, PATIENCE)?;
        }
        self.names().try_for_each(|name| self.put_in(name, shard, pack))
    }

    /// Puts it in the store of that name.
    pub fn put_in(&self, name: Name, shard: ShardId, pack: &Pack) -> Result<(), Error> {
        let store = self.store(name)?;
        self.check_label(name, store, PATIENCE)?;
        let put = store.put(&self.name_of(shard, &pack.reference), pack.object.clone(), PATIENCE);
        put.map_err(|why| Error::Failed(name, why))
    }

    /// Fails unless every store gives exactly these bytes.
    pub fn read_back(&self, shard: ShardId, pack: &Pack) -> Result<(), Error> {
        self.names().try_for_each(|name| self.read_back_from(name, shard, pack))
    }

    /// Fails unless the store of that name gives exactly these bytes.
    pub fn read_back_from(&self, name: Name, shard: ShardId, pack: &Pack) -> Result<(), Error> {
        let copy = self.whole_copy(name, self.store(name)?, shard, &pack.reference)?;
        let is_kept = copy.as_ref() == Some(&pack.object) || planted!("shelf-is-not-read-back");
        is_kept.then_some(()).ok_or(Error::NotKept(name))
    }

    fn store(&self, name: Name) -> Result<&dyn Objects, Error> {
        let found = self.stores.iter().find(|it| it.0 == name);
        found.map(|(_, store)| &**store).ok_or(Error::Unlabelled(name))
    }

    /// The outer error is the store's. The inner one is the object's: it has failed twice, and the label was read
    /// after each time.
    pub(crate) fn probe(
        &self,
        name: Name,
        store: &dyn Objects,
        object: &str,
        range: Range<u64>,
    ) -> Result<io::Result<Option<Bytes>>, Error> {
        let attempt = || match store.get(object, range.clone(), PATIENCE) {
            Err(why) => self.check_label(name, store, PATIENCE).map(|()| Err(why)),
            copy => Ok(copy),
        };
        attempt()?.map_or_else(|_| attempt(), |copy| Ok(Ok(copy)))
    }

    /// It asks for one byte more than there should be, which shows an object that has grown.
    pub(crate) fn whole_copy(
        &self,
        name: Name,
        store: &dyn Objects,
        shard: ShardId,
        pack: &PackRef,
    ) -> Result<Option<Bytes>, Error> {
        self.check_label(name, store, PATIENCE)?;
        let copy = self.probe(name, store, &self.name_of(shard, pack), 0..pack.size + 1)?;
        copy.map_err(|why| Error::Unreadable(name, Box::new(*pack), why))
    }

    pub(crate) fn name_of(&self, shard: ShardId, pack: &PackRef) -> String {
        format!("{}/{shard}/{:020}-{}", self.network, pack.first, pack.hash)
    }
}

/// Leaves out the key.
impl fmt::Debug for Shelf {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.names()).finish()
    }
}
