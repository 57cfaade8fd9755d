//! What takes a look at every ledger. A node wants it many times in each tick, and a large fleet has
//! hundreds of shards, so it is kept until a ledger changes.

use std::cell::OnceCell;

use quorate_protocol::ledger::Placement;
use quorate_protocol::{NodeId, ShardId};
use xxhash_rust::xxh3::xxh3_64;

use super::{Ledgers, Standing};

#[derive(Default)]
pub(super) struct Overview {
    /// The shards that are unsure, and the batch that holds the last of what the others copied.
    standings: OnceCell<(Vec<ShardId>, u64)>,
    homes: OnceCell<Vec<ShardId>>,
    digest: OnceCell<u64>,
}

impl Ledgers {
    pub fn unsure(&self) -> &[ShardId] {
        &self.standings().0
    }

    pub fn are_all_restored(&self) -> bool {
        let (unsure, write) = self.standings();
        unsure.is_empty() && self.is_durable(*write)
    }

    /// The shards that the charter has `planned` on this node, or that any accepted placement puts here.
    pub fn homes(&self, me: NodeId, planned: impl Fn(ShardId) -> bool) -> &[ShardId] {
        self.overview.homes.get_or_init(|| {
            let named = |shard| self.get(shard).placements().flat_map(Placement::nodes);
            self.shards().filter(|it| planned(*it) || named(*it).any(|node| node == me)).collect()
        })
    }

    /// A hash of all that gossip compares.
    pub fn digest(&self) -> u64 {
        *self.overview.digest.get_or_init(|| {
            let ledgers = self.shards().map(|shard| self.get(shard));
            let told =
                ledgers.map(|it| (it.accepted.rank(), it.witnessed.rank(), it.fork().is_some()));
            xxh3_64(&postcard::to_stdvec(&Vec::from_iter(told)).expect("ranks serialise"))
        })
    }

    fn standings(&self) -> &(Vec<ShardId>, u64) {
        self.overview.standings.get_or_init(|| {
            let (mut unsure, mut last) = (Vec::new(), 0);
            for shard in self.shards() {
                match self.get(shard).standing {
                    Standing::Sure { write, .. } => last = write.max(last),
                    Standing::Unsure => unsure.push(shard),
                }
            }
            (unsure, last)
        })
    }
}
