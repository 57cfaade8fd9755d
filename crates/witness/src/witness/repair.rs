//! What a witness does about damage to its store. The host carries its wants to other nodes.

use std::ops::Range;

use quorate_protocol::ShardId;
use quorate_protocol::ledger::Head;
use quorate_store::{GroupId, Store, Supply, Want, unless_damaged};

use super::Witness;
use crate::Error;
use crate::fleet::Fleet;
use crate::message::Ask;
use crate::relay::waves::Respondent;
use crate::respond::Responder;
use crate::tally::Tally;

impl Witness {
    /// To lend from, and to see its health. Each shard's ledger is the group of that number.
    pub fn store(&self) -> &Store {
        &self.cx.ledgers.store
    }

    /// Paces the scrubber and makes the repairs that need no peer. Call it about ten times a second.
    pub fn tend_store(&mut self, now: u64) -> Result<(), Error> {
        let (shards, cx) = (self.cx.ledgers.shards().len() as GroupId, &mut self.cx);
        let store = &mut cx.ledgers.store;
        store.tick(now);
        for (group, want) in store.wants() {
            if group >= shards {
                // Memory has every detached order, and to a blank fleet each is new.
                store.drop_group(group);
                let mut blank = Fleet::open(cx.peers.me, cx.fleet.newest().clone(), store)?;
                cx.fleet.orders().values().for_each(|order| _ = blank.add_order(store, order));
            } else if let Want::Checkpoint { index, .. } = want {
                // It only shortens a start, and the next one will do as well.
                store.give_up_checkpoint(group, index);
            }
        }
        self.has_input |= cx.ledgers.resume()?;
        Ok(())
    }

    /// Gives the store what it wanted for a shard's ledger, and says whether that was of use.
    pub fn supply(&mut self, shard: ShardId, want: &Want, supply: Supply) -> bool {
        self.cx.ledgers.store.supply(shard.into(), want, supply)
    }

    /// A head that vouches for some of these records, from the first on. See [`Witness::stores`].
    pub fn head_over(&self, shard: ShardId, records: Range<u64>) -> Result<Option<Head>, Error> {
        self.cx.ledgers.head_over(shard, records)
    }

    /// Whether the stored records of a shard are known to begin with this prefix.
    pub fn stores(&self, shard: ShardId, head: Head) -> Result<bool, Error> {
        Ok(self.cx.ledgers.stored_head(shard, head.length)? == Some(head))
    }

    /// The position of a damaged record without which the copy of a ledger cannot be loaded.
    pub fn stalled_at(&self, shard: ShardId) -> Option<u64> {
        self.cx.ledgers.stalled_at(shard)
    }

    /// Takes the news that other nodes do not have these damaged records. They are dropped, with all
    /// after them, if the copy cannot be loaded otherwise or if they are not known to be witnessed.
    pub fn give_up(&mut self, shard: ShardId, records: Range<u64>) -> Result<(), Error> {
        self.has_input = true;
        self.cx.ledgers.give_up(shard, records)
    }
}

/// Leaves out the detached orders that cannot be read. Nodes store them in any order, so they are
/// not fetched by index; gossip brings them back.
pub(super) fn shed_damaged_orders(store: &mut Store, shards: u32) -> Result<(), Error> {
    let Some(group) = store.groups().find(|group| *group >= shards.into()) else { return Ok(()) };
    let read = |store: &Store| -> Result<Vec<_>, Error> {
        (1..=store.last_index(group)).map(|at| unless_damaged(store.entry(group, at))).collect()
    };
    if read(store)?.contains(&None) {
        // The store may be able to put it right by itself.
        store.flush()?;
        let orders = read(store)?;
        if orders.contains(&None) {
            store.drop_group(group);
            (1..)
                .zip(orders.iter().flatten())
                .for_each(|(at, order)| store.append(group, at, order));
        }
    }
    Ok(())
}

/// Keeps a stalled copy out of sweeps. Were it counted, a sweep could miss a witnessed record that
/// is on every disk, only because each has some damage before it.
pub(super) struct UnlessStalled<'a>(pub Responder<'a>);

impl Respondent for UnlessStalled<'_> {
    fn answer(&mut self, ask: &Ask, position: u32) -> Option<(Tally, u64)> {
        match *ask {
            Ask::Promise { shard, .. } if self.0.ledgers.stalled_at(shard).is_some() => None,
            _ => self.0.answer(ask, position),
        }
    }

    fn is_durable(&self, write: u64) -> bool {
        self.0.is_durable(write)
    }
}
