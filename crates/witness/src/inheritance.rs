//! Orders that were on the disk at the start, and may be of an abandoned time.
//!
//! Three nodes are written off, and the operator undoes that by putting every disk back. Nothing was
//! witnessed in between, so a disk from then contradicts no ledger. It catches up, and passes the write-off on.
//!
//! But the fleet has swept since, and a sweep meets any order that most of the fleet holds. So a witness
//! with such orders copies nothing of a later sweep until a peer that has one shows that it has them too.
//! If its peers have witnessed one without them, it keeps them to itself, and stops once most say so.
//! Its disk is then as it was, so it comes to the same end at every start.
//!
//! An empty peer has no sweep to show, so the orders also wait for a [comparison](crate::comparison).

use quorate_planted::planted;
use quorate_protocol::majority::is_majority;
use std::collections::{BTreeMap, BTreeSet};

use quorate_protocol::fleet::Order;
use quorate_protocol::{NodeId, ShardId};
use rand::seq::IteratorRandom;

use crate::Error;
use crate::context::Context;
use crate::fleet::Fleet;
use crate::gossip;
use crate::ledger::{Ledgers, Rank};
use crate::message::Offer;

/// So many peers speak for a fleet of any size.
const MOST_ASKED: usize = 8;
const ASK_EVERY_MS: u64 = 250;
/// A peer on an empty disk can have its ledgers a few rounds of gossip before its orders.
const PATIENCE_MS: u64 = 3000;

pub(crate) struct Inheritance {
    /// The orders from the start that give nodes up, and that no peer has shown to be live.
    orders: BTreeSet<u64>,
    /// What was witnessed of each ledger at the start.
    began: Vec<Rank>,
    /// The peers that have witnessed a later sweep without those orders, and when the first said so.
    dissenters: BTreeSet<NodeId>,
    doubted_at: Option<u64>,
    asked_at: BTreeMap<NodeId, u64>,
    /// For each shard, the last offer that had to wait, and its sender.
    deferred: BTreeMap<ShardId, (NodeId, Offer)>,
}

impl Inheritance {
    pub fn of(fleet: &Fleet, ledgers: &Ledgers) -> Self {
        let gives_up_nodes = |order: &Order| match order {
            // Whoever learns of a second round carries its order out.
            Order::Intent { round, .. } => *round > 1,
            _ => !order.gives_up().is_empty() || order.rebuilds().is_some(),
        };
        let orders = fleet.orders().iter().filter(|(_, it)| gives_up_nodes(&it.order));
        Self {
            orders: orders.map(|(id, _)| *id).collect(),
            began: ledgers.shards().map(|it| ledgers.get(it).witnessed.rank()).collect(),
            dissenters: BTreeSet::new(),
            doubted_at: None,
            asked_at: BTreeMap::new(),
            deferred: BTreeMap::new(),
        }
    }

    pub fn orders(&self) -> &BTreeSet<u64> {
        &self.orders
    }

    pub fn withholds(&self, order: u64) -> bool {
        !self.dissenters.is_empty() && self.orders.contains(&order)
    }

    /// A shard of which one of `ranks` is from a later sweep than this witness began with.
    fn swept_since(&self, ranks: impl Iterator<Item = Rank>) -> Option<ShardId> {
        let is_later = |(rank, began): (Rank, &Rank)| rank.is_of_later_sweep_than(*began);
        ranks.zip(&self.began).position(is_later).map(|shard| shard as ShardId)
    }
}

/// Whether `offer` must wait. It is taken once the orders are known to be live.
pub(crate) fn defers(cx: &mut Context, from: NodeId, offer: &Offer) -> bool {
    let (own, shard) = (&mut cx.inheritance, offer.shard);
    let waits = !own.orders.is_empty()
        && offer.accepted.rank().is_of_later_sweep_than(own.began[shard as usize])
        && offer.accepted.ballot > cx.ledgers.get(shard).accepted.ballot;
    if waits {
        own.deferred.insert(shard, (from, offer.clone()));
        ask(cx, from);
    }
    waits
}

/// Takes what a peer has accepted and witnessed of each ledger, and the orders that it holds.
pub(crate) fn handle_inventory(
    cx: &mut Context,
    from: NodeId,
    ledgers: &[[Rank; 2]],
    orders: &[u64],
) -> Result<(), Error> {
    let own = &mut cx.inheritance;
    if own.swept_since(ledgers.iter().map(|[accepted, _]| *accepted)).is_some() {
        own.orders.retain(|id| orders.binary_search(id).is_err());
    }
    // Only a sweep that it led itself can have got past the wait.
    if cx.ledgers.shards().any(|it| {
        let ledger = cx.ledgers.get(it);
        ledger.is_sure() && ledger.witnessed.rank().is_of_later_sweep_than(own.began[it as usize])
    }) {
        own.orders.clear();
    }
    if own.orders.is_empty() {
        for (from, offer) in std::mem::take(&mut own.deferred).into_values() {
            cx.learn(from, &offer)?;
        }
        return Ok(());
    }
    let Some(shard) = own.swept_since(ledgers.iter().map(|[_, witnessed]| *witnessed)) else {
        return Ok(());
    };
    own.dissenters.insert(from);
    let is_peer = |it: &NodeId| *it != cx.peers.me && !cx.fleet.written_off.contains(it);
    let peers = Vec::from_iter(cx.fleet.newest().nodes().iter().map(|it| it.id).filter(is_peer));
    let against = peers.iter().filter(|it| own.dissenters.contains(it)).count();
    let has_waited = cx.now >= *own.doubted_at.get_or_insert(cx.now) + PATIENCE_MS;
    // Its fellows never dissent, and may be most of those peers. But the nodes that it takes for written off do.
    let roster = cx.fleet.newest().nodes();
    let in_roster = roster.iter().filter(|it| own.dissenters.contains(&it.id)).count();
    let is_outvoted =
        is_majority(in_roster, roster.len()) && !planted!("timelines-the-written-off-have-no-say");
    if has_waited && (is_majority(against, peers.len()) || against >= MOST_ASKED || is_outvoted) {
        tracing::error!("this disk holds an order that the fleet has gone on without");
        cx.ledgers.contradicted = Some(shard);
    }
    let is_silent = |it: &NodeId| *it != cx.peers.me && !own.dissenters.contains(it);
    let others = roster.iter().map(|it| it.id).filter(is_silent);
    others.choose_multiple(&mut cx.rng, MOST_ASKED).into_iter().for_each(|peer| ask(cx, peer));
    Ok(())
}

fn ask(cx: &mut Context, peer: NodeId) {
    if cx.inheritance.asked_at.get(&peer).is_none_or(|at| cx.now >= at + ASK_EVERY_MS) {
        cx.inheritance.asked_at.insert(peer, cx.now);
        cx.peers.send(peer, gossip::summary(cx));
    }
}
