//! The state that every role of a witness works on.

use quorate_planted::planted;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use quorate_protocol::fleet::SignedOrder;
use quorate_protocol::{NodeId, ShardId};
use rand::rngs::SmallRng;

use crate::census::Counter;
use crate::comparison::Comparison;
use crate::fetch::Fetches;
use crate::fleet::Fleet;
use crate::inheritance::{self, Inheritance};
use crate::ledger::{Ledgers, Stamp};
use crate::message::{Ask, Offer};
use crate::relay::peers::Peers;
use crate::relay::waves::{WaveId, Waves};
use crate::sweep::LogEnd;
use crate::{Error, Event};

pub(crate) struct Context {
    pub now: u64,
    /// The fleet's level demands that every change is [announced](crate::gate) before it is revealed.
    pub announces_changes: bool,
    /// At the fleet's level, an announcement may carry the [active mark](crate::ledger::active).
    pub announces_marks: bool,
    pub rng: SmallRng,
    pub ledgers: Ledgers,
    pub fleet: Fleet,
    /// See [`Witness::set_spare_logs`](crate::Witness::set_spare_logs).
    pub spare_logs: BTreeMap<ShardId, LogEnd>,
    pub inheritance: Inheritance,
    pub comparison: Comparison,
    pub counter: Counter,
    pub peers: Peers,
    pub waves: Waves,
    pub fetches: Fetches,
    pub events: VecDeque<Event>,
}

impl Context {
    /// Whether the local copy has reached `stamp`. If not it is fetched, from `holder` first.
    pub fn reach(&mut self, shard: ShardId, stamp: Stamp, holder: Option<NodeId>) -> bool {
        let ledger = self.ledgers.get(shard);
        let reached = ledger.accepted >= stamp;
        if !reached {
            self.fetches.want(shard, stamp, holder, ledger.stored_length());
        }
        reached
    }

    /// Takes what an offer carries, and fetches the rest from its sender.
    pub fn learn(&mut self, from: NodeId, offer: &Offer) -> Result<(), Error> {
        if planted!("witness-is-sure-from-gossip") {
            self.ledgers.catch_up_to(offer.shard, offer.accepted);
        }
        if !inheritance::defers(self, from, offer)
            && let Some(after) = self.ledgers.absorb(offer)?
        {
            self.fetches.want(offer.shard, offer.accepted, Some(from), after);
        }
        Ok(())
    }

    /// Says whether the order is new.
    pub fn learn_order(&mut self, order: &SignedOrder) -> bool {
        let is_new = self.fleet.add_order(&mut self.ledgers.store, order);
        if is_new {
            self.waves.outdate();
            self.events.push_back(Event::OrdersChanged);
        }
        is_new
    }

    /// Puts `ask` to the newest roster.
    pub fn launch(&mut self, ask: Ask) -> WaveId {
        let roster = (self.fleet.newest().version(), self.fleet.newest_overlay().clone());
        self.waves.launch(self.now, &mut self.peers, roster, Arc::new(ask))
    }

    /// Tells the newest roster once. Gossip reaches those whom this misses.
    pub fn broadcast(&mut self, ask: Ask) {
        let wave = self.launch(ask);
        self.waves.release(wave);
    }
}
