//! Which revivals a node takes, beyond what it asks of any order that gives nodes up.

use super::standing::Standing;
use super::{Statuses, roster_changes};
use crate::host::Host;
use quorate_crypto::PublicKey;
use quorate_protocol::fleet::{Node, Order};
use quorate_protocol::majority::is_half_or_more;
use quorate_protocol::{Failure, NodeId, Refusal};
use quorate_witness::Ceiling;

pub(super) fn check(
    host: &Host,
    nodes: &[Node],
    replaces: &[PublicKey],
    reached: &Statuses,
    ceiling: Option<&Ceiling>,
) -> Result<(), Failure> {
    let (roster, gone) = (host.witness.roster(), host.witness.written_off());
    for (new @ Node { id, .. }, key) in nodes.iter().zip(replaces) {
        let flaw = match roster.node(*id).map(|entry| host.serving(entry)) {
            None => "it is not in the roster",
            Some(_) if gone.contains(id) => "it is written off, so add a new node instead",
            Some(old) if old.key != *key => "its key has changed since this order was made",
            Some(_) if new.key == *key || host.fleet.standing.has_replaced(*id, new.key) => {
                "it needs a key that it has never had"
            }
            Some(old) if old.zone != new.zone => "its new machine must be in the same zone",
            Some(_) => continue,
        };
        return Err(Refusal::order(format!("node {id} cannot be revived: {flaw}")).into());
    }
    let blank = roster_changes::lost_disks(host, reached, ceiling);
    let is_lost = |node: &&Node| {
        nodes.iter().any(|it| it.id == node.id)
            || gone.contains(&node.id)
            || blank.contains(&node.id)
    };
    if is_half_or_more(roster.nodes().iter().filter(is_lost).count(), roster.nodes().len()) {
        let reason = "half the fleet or more would have lost its disks, and with them perhaps a \
                      rotation; start more of the old nodes, or restore a backup";
        return Err(Refusal::order(reason).into());
    }
    // The change of roster that follows it must not be refused.
    let (from_version, put, remove) = (roster.version(), nodes.to_vec(), Vec::new());
    let listing = Order::ChangeRoster { from_version, put, remove };
    roster.apply(&listing).map_err(Refusal::order)?;
    roster_changes::check(host, &listing, reached)
}

/// The node whose place a rival of this revival has taken, if one has. Below level 8, two that enter at
/// different nodes at one moment are both stored.
pub(super) fn lost_to_a_rival(host: &Host, order: &Order) -> Option<NodeId> {
    let Order::Revive { nodes, replaces } = order else { return None };
    // The host's own lacks the orders taken in this step.
    let standing = Standing::of(host.witness.orders());
    let has_lost = |(new, old): &(&Node, &PublicKey)| standing.heir_of(new.id, **old) != Some(new);
    nodes.iter().zip(replaces).find(has_lost).map(|(new, _)| new.id)
}
