//! What takes a look at every ledger. A node wants it many times in each tick, and a large fleet has
//! hundreds of shards, so it is kept until a ledger changes. Only that ledger is then looked at again, since the
//! others have long left the processor's caches.

use std::cell::OnceCell;

use quorate_protocol::ledger::Placement;
use quorate_protocol::{NodeId, ShardId};
use xxhash_rust::xxh3::xxh3_64;

use super::{Ledger, Ledgers, Rank, Standing};

#[derive(Default)]
pub(super) struct Overview {
    /// The shards that are unsure, and the batch that holds the last of what the others copied.
    standings: OnceCell<(Vec<ShardId>, u64)>,
    homes: OnceCell<Vec<ShardId>>,
    digest: OnceCell<u64>,
    /// By shard.
    glances: Vec<OnceCell<Glance>>,
}

impl Overview {
    pub fn of(shards: u32) -> Self {
        Self { glances: vec![OnceCell::new(); shards as usize], ..Self::default() }
    }

    /// Call it before the shard's ledger changes.
    pub fn forget(&mut self, shard: ShardId) {
        self.glances[shard as usize].take();
        *self = Self { glances: std::mem::take(&mut self.glances), ..Self::default() };
    }
}

/// One ledger's part of the overview.
#[derive(Clone)]
struct Glance {
    /// The batch that holds what it copied, once it is sure.
    sure_with: Option<u64>,
    /// What gossip compares.
    told: (Rank, Rank, bool),
    is_home: OnceCell<bool>,
}

impl Glance {
    fn at(ledger: &Ledger) -> Self {
        let sure_with = match ledger.standing {
            Standing::Sure { write, .. } => Some(write),
            Standing::Unsure => None,
        };
        let told = (ledger.accepted.rank(), ledger.witnessed.rank(), ledger.fork().is_some());
        Self { sure_with, told, is_home: OnceCell::new() }
    }
}

impl Ledgers {
    pub fn unsure(&self) -> &[ShardId] {
        &self.standings().0
    }

    /// Whether every shard [is restored](Self::is_restored).
    pub fn are_all_restored(&self) -> bool {
        let (unsure, write) = self.standings();
        unsure.is_empty() && self.is_durable(*write)
    }

    /// The shards that the charter has `planned` on this node, or that any accepted placement puts here.
    pub fn homes(&self, me: NodeId, planned: impl Fn(ShardId) -> bool) -> &[ShardId] {
        self.overview.homes.get_or_init(|| {
            let named = |shard| self.get(shard).placements().flat_map(Placement::nodes);
            let is_home = |shard| planned(shard) || named(shard).any(|node| node == me);
            self.shards()
                .filter(|it| *self.glance(*it).is_home.get_or_init(|| is_home(*it)))
                .collect()
        })
    }

    /// A hash of all that gossip compares.
    pub fn digest(&self) -> u64 {
        *self.overview.digest.get_or_init(|| {
            let told = Vec::from_iter(self.shards().map(|shard| self.glance(shard).told));
            xxh3_64(&postcard::to_stdvec(&told).expect("ranks serialise"))
        })
    }

    fn standings(&self) -> &(Vec<ShardId>, u64) {
        self.overview.standings.get_or_init(|| {
            let (mut unsure, mut last) = (Vec::new(), 0);
            for shard in self.shards() {
                match self.glance(shard).sure_with {
                    Some(write) => last = write.max(last),
                    None => unsure.push(shard),
                }
            }
            (unsure, last)
        })
    }

    fn glance(&self, shard: ShardId) -> &Glance {
        self.overview.glances[shard as usize].get_or_init(|| Glance::at(self.get(shard)))
    }
}
