//! How an [excused](crate::ledger) node meets the fleet again.
//!
//! No sweep has waited for it. So the rest may have gone back to old disks and begun another timeline, while it
//! ran on, cut off and sure, with the higher ballot. By the usual rule it would then stop every node that it met.
//!
//! So a witness does not believe that an excused node is sure, and overrules it in any conflict. The node asks to be
//! taken back once it has caught up, and shows its ledgers to prove that they are of this timeline.

use std::borrow::Cow;

use quorate_planted::planted;
use quorate_protocol::ledger::Head;
use quorate_protocol::{NodeId, ShardId};

use crate::context::Context;
use crate::message::{Body, Offer};
use crate::{Error, Event, catch_up};

fn is_absentee(cx: &Context, shard: ShardId, node: NodeId) -> bool {
    let view = cx.ledgers.view_of_held(shard, cx.ledgers.get(shard).witnessed.head);
    node != cx.peers.me && view.absentees().contains(&node)
}

/// The offer, as far as its sender is believed.
pub(crate) fn believed<'a>(cx: &Context, from: NodeId, offer: &'a Offer) -> Cow<'a, Offer> {
    match is_absentee(cx, offer.shard, from) && !planted!("excused-node-picks-the-timeline") {
        true => Cow::Owned(Offer { is_live: false, ..offer.clone() }),
        false => Cow::Borrowed(offer),
    }
}

/// Whether a head from that node may be relayed. The next node would believe the relay.
pub(crate) fn may_relay(
    cx: &Context,
    from: NodeId,
    shard: ShardId,
    head: Head,
) -> Result<bool, Error> {
    Ok(!is_absentee(cx, shard, from) || !cx.ledgers.lacks(shard, head)?)
}

/// Shows the local copy to a node whose own differs.
pub(crate) fn show(cx: &mut Context, to: NodeId, shard: ShardId) -> Result<(), Error> {
    let offer = cx.ledgers.offer(shard, u64::MAX)?.into();
    let body =
        if is_absentee(cx, shard, to) { Body::Overruling(offer) } else { Body::Offer(offer) };
    cx.peers.send(to, body);
    Ok(())
}

/// Takes an offer from a node that has excused this one. The sender wins any conflict, as a newer roster would. If each
/// has excused the other, the usual rule decides.
pub(crate) fn handle_overruling(cx: &mut Context, from: NodeId, offer: Offer) -> Result<(), Error> {
    let roster = if is_absentee(cx, offer.shard, from) { offer.roster } else { u64::MAX };
    cx.learn(from, &Offer { roster, ..offer })
}

/// Asks to be taken back, if this node is excused and has caught up. Call it once in each round of gossip.
pub(crate) fn ask_to_return(cx: &mut Context, fleet_shard: ShardId) {
    let witnessed = |shard| cx.ledgers.get(shard).witnessed.head;
    let absentees = cx.ledgers.view_of_held(fleet_shard, witnessed(fleet_shard)).absentees();
    if absentees.contains(&cx.peers.me) && cx.ledgers.are_all_restored() {
        let heads = Vec::from_iter(cx.ledgers.shards().map(witnessed));
        for node in catch_up::possible_leaders(&cx.fleet, &cx.ledgers, fleet_shard) {
            cx.peers.send(node, Body::Return { heads: heads.clone() });
        }
    }
}

pub(crate) fn handle_return(cx: &mut Context, from: NodeId, heads: &[Head]) -> Result<(), Error> {
    for (shard, head) in cx.ledgers.shards().zip(heads) {
        if cx.ledgers.lacks(shard, *head)? {
            return Ok(());
        }
    }
    cx.events.push_back(Event::Returned { node: from });
    Ok(())
}
