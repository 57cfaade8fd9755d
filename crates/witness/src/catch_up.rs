//! Catch-up: how a witness that has just started becomes sure of a shard.
//!
//! Before it started, this node may have acknowledged a link that is still at the gate, and then
//! lost it with its disk. The leader will count that acknowledgement. Other witnesses need not have
//! the link yet, and the shard's readers are still shown its parent, so copying from either would
//! leave a sure majority without it. Only the leader's whole published ledger will do, confirmed by
//! a ReadIndex round that began after this start.
//!
//! This module finds that leader. The question goes along the overlay to the shard's planned leader,
//! or the live node nearest to it, and from there to all the replicas.

pub(crate) mod introduction;

use std::collections::BTreeSet;

use quorate_protocol::{NodeId, ShardId};

use crate::fleet::Fleet;
use crate::ledger::Ledgers;
use crate::relay::peers::Peers;
use crate::relay::questions::Route;

pub(crate) fn route(
    now: u64,
    peers: &mut Peers,
    fleet: &Fleet,
    ledgers: &Ledgers,
    shard: ShardId,
) -> Route {
    let overlay = fleet.newest_overlay();
    // By the roster alone, because nodes with different ledgers would route to each other.
    let target = overlay.position(fleet.newest().planned(shard)[0]).unwrap_or_default();
    Route::after(peers.towards(now, overlay, target), || {
        let replicas = possible_leaders(fleet, ledgers, shard).into_iter();
        Route::Replicas(replicas.filter(|&node| peers.is_usable(now, node)).collect())
    })
}

/// The shard's replicas, and those of the placement before: a placement is witnessed before it
/// takes effect, and it may yet turn out to be an orphan.
pub(crate) fn possible_leaders(fleet: &Fleet, ledgers: &Ledgers, shard: ShardId) -> Vec<NodeId> {
    let mut recorded = ledgers.get(shard).placements();
    let current = fleet.placement(shard, recorded.next());
    let previous = recorded.next().cloned().unwrap_or_else(|| fleet.founding_placement(shard));
    let mut seen = BTreeSet::new();
    ([current.voters, current.outgoing, previous.voters].into_iter().flatten())
        .filter(|node| !fleet.written_off().contains(node) && seen.insert(*node))
        .collect()
}
