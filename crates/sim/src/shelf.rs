//! The shelf's two stores, and what each process has had of them.
//!
//! A machine's snapshot is restored by [playing its tape again](crate::process). The stores have changed since,
//! so each process also records what they answered, and gets the same answers then.

use bytes::Bytes;
use quorate_crypto::Hash;
use quorate_protocol::fleet::{Order, ShelfTerms};
use quorate_protocol::{Millis, Name, ShardId};
use quorate_shelf::{InMemory, Key, Objects, Shelf, Sizes};
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// Small packs in deep trees, and a cache that holds little more than one decision needs.
const SIZES: Sizes = Sizes { pack_bytes: 4000, fan_out: 3, cache_bytes: 1 << 20 };

/// Every node is configured with them, unless its machine lacks them. Nothing is put there without an order.
#[derive(Clone)]
pub struct Stores {
    /// They are called `a` and `b`.
    pub both: [Arc<InMemory>; 2],
    network: Hash,
}

/// What the stores have answered one process. None is a failure.
#[derive(Clone, Default)]
pub(crate) struct Answers {
    all: Vec<Option<Option<Bytes>>>,
    /// How many of them the process has had.
    given: usize,
}

struct Recorded(Arc<InMemory>, Arc<Mutex<Answers>>);

fn names() -> [Name; 2] {
    ["a", "b"].map(|it| it.parse().expect("it is a name"))
}

fn key() -> Key {
    Key::new(&[7; 32])
}

impl Stores {
    pub(crate) fn new(network: Hash) -> Self {
        let stores = Self { both: Default::default(), network };
        stores.label();
        stores
    }

    /// The order that turns the shelf on.
    pub fn order(from_version: u64, window_ms: Millis) -> Order {
        let (stores, key_hash) = (names().into(), key().hash());
        Order::SetShelf {
            from_version,
            shelf: ShelfTerms { stores, key_hash, window_ms, has_one_store: false },
        }
    }

    /// What an operator does once a store has been emptied.
    pub fn label(&self) {
        self.shelf(&Arc::default()).label_stores().expect("the stores are up, and in their places");
    }

    /// Deletes the packs that the shards' leaders no longer need, and counts them.
    pub fn prune(&self, world: &crate::World) -> usize {
        let shelf = self.shelf(&Arc::default());
        let led = world.ids().filter_map(|id| world.core(id)).flat_map(|it| it.shelves_led());
        let prune = |(shard, it): (_, &quorate_shard::state::Shelving)| {
            let expired = shelf.expired(shard, &it.list, it.kept_from).expect("the stores are up");
            expired.iter().for_each(|pack| shelf.delete(shard, pack).expect("the stores are up"));
            expired.len()
        };
        led.map(prune).sum()
    }

    /// Takes from both stores each pack of the shard that begins at `from` or later and lists no other. Counts them.
    pub fn lose_leaves(&self, world: &crate::World, shard: ShardId, from: u64) -> usize {
        let mut led = world.ids().filter_map(|id| world.core(id)).flat_map(|it| it.shelves_led());
        let Some((_, shelving)) = led.find(|it| it.0 == shard) else { return 0 };
        let shelf = self.shelf(&Arc::default());
        let find = |from| shelf.find(shard, &shelving.list, from).ok().flatten();
        let packs = std::iter::successors(find(from), |it| find(it.last + 1));
        let leaves = packs.filter(|it| it.first >= from && it.height == 0);
        leaves.filter(|it| shelf.delete(shard, it).is_ok()).count()
    }

    pub(crate) fn shelf(&self, answers: &Arc<Mutex<Answers>>) -> Shelf {
        let stores =
            self.both.clone().map(|it| Arc::new(Recorded(it, answers.clone())) as Arc<dyn Objects>);
        Shelf::new(self.network, key(), names().into_iter().zip(stores).collect(), SIZES)
    }
}

impl Answers {
    /// The same answers, to be given again from the first.
    pub fn rewound(&self) -> Self {
        Self { all: self.all.clone(), given: 0 }
    }
}

impl Recorded {
    fn call(&self, work: impl FnOnce() -> io::Result<Option<Bytes>>) -> io::Result<Option<Bytes>> {
        let Answers { all, given } = &mut *self.1.lock().expect("a process has one thread");
        if *given == all.len() {
            all.push(work().ok());
        }
        *given += 1;
        all[*given - 1].clone().ok_or(io::ErrorKind::TimedOut.into())
    }
}

impl Objects for Recorded {
    fn put(&self, name: &str, object: Bytes, patience: Duration) -> io::Result<()> {
        self.call(|| self.0.put(name, object, patience).map(|()| None)).map(drop)
    }

    fn get(&self, name: &str, range: Range<u64>, patience: Duration) -> io::Result<Option<Bytes>> {
        self.call(|| self.0.get(name, range, patience))
    }

    fn delete(&self, name: &str, patience: Duration) -> io::Result<()> {
        self.call(|| self.0.delete(name, patience).map(|()| None)).map(drop)
    }
}
