//! The detached orders that witnessing has no use for: revivals, drains, and leave for a fatal zone.
//!
//! To the protocols, a revived node is the same node after a restart on an empty disk. So it counts as a
//! lost disk, and [only its highest start is heard](crate::rewind), even by a peer that has missed the
//! order. All that the order changes is which key and address the transport takes for it.

use super::holdings::Holdings;
use super::turns::Turn;
use super::vouching;
use crate::host::Host;
use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::fleet::{Node, Order, SignedOrder};
use quorate_protocol::{Millis, NodeId};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(crate) struct Standing {
    /// The revived nodes, by the number and the key of the node that each has replaced.
    revived: BTreeMap<(NodeId, PublicKey), Node>,
    /// How many orders `revived` is from. The count only rises, while the disk lasts.
    pub revivals: u32,
    /// The changes that may leave a fatal zone, by the version of the roster that they change.
    allowed: BTreeMap<u64, Vec<Hash>>,
    /// When each node's last drain was ordered, and when it ends.
    drains: BTreeMap<NodeId, (Millis, Millis)>,
    /// The nodes whose drains have not ended, by this node's clock.
    pub drained: BTreeSet<NodeId>,
    /// This node is drained, or readers do not yet trust its receipts.
    pub must_not_lead: bool,
    /// The nodes have begun to agree on a write-off or a revival, and must finish that.
    pub(super) is_turn_under_way: bool,
    /// All the detached orders, and the batch of the witness's store with which they are on disk.
    pub(super) holdings: Option<(Holdings, u64)>,
}

impl Standing {
    /// The result does not depend on the order of `orders`.
    pub fn of<'a>(orders: impl Iterator<Item = &'a SignedOrder>) -> Self {
        let orders = Vec::from_iter(orders);
        let is_turn_under_way = Turn::of(orders.iter().copied()).is_under_way();
        let mut it = Self { is_turn_under_way, ..Self::default() };
        for SignedOrder { order, .. } in orders {
            match order {
                Order::Revive { nodes, replaces } => {
                    it.revivals += 1;
                    for (node, old) in nodes.iter().zip(replaces) {
                        let kept = it.revived.entry((node.id, *old)).or_insert(node.clone());
                        if rank_among_rivals(node) > rank_among_rivals(kept) {
                            kept.clone_from(node);
                        }
                    }
                }
                &Order::Drain { ref nodes, made_ms, until_ms } => {
                    for node in nodes {
                        let kept = it.drains.entry(*node).or_default();
                        *kept = (made_ms, until_ms).max(*kept);
                    }
                }
                &Order::AllowFatalZone { from_version, change } => {
                    it.allowed.entry(from_version).or_default().push(change);
                }
                _ => {}
            }
        }
        it
    }

    /// The node that has the place of `node` now, after any number of revivals.
    pub fn successor<'a>(&'a self, node: &'a Node) -> &'a Node {
        let line = std::iter::successors(Some(node), |it| self.revived.get(&(it.id, it.key)));
        line.take(self.revived.len() + 1).last().unwrap_or(node)
    }

    pub fn allowed_changes(&self, from_version: u64) -> impl Iterator<Item = Hash> {
        self.allowed.get(&from_version).into_iter().flatten().copied()
    }

    /// The node that a revival has put in the place of the one with this key.
    pub(super) fn heir_of(&self, id: NodeId, key: PublicKey) -> Option<&Node> {
        self.revived.get(&(id, key))
    }

    /// Whether a revival has shut this key out.
    pub fn has_replaced(&self, id: NodeId, key: PublicKey) -> bool {
        self.revived.contains_key(&(id, key))
    }
}

fn rank_among_rivals(node: &Node) -> (PublicKey, &str, &str) {
    (node.key, &node.peer_address, &node.client_address)
}

/// Follows the clock and the roster.
pub(crate) fn update(host: &mut Host) {
    vouching::update(host);
    // An order that ends a drain does so at once, however far its drafter's clock is ahead of this one.
    let drains = host.fleet.standing.drains.iter();
    let lasting = drains.filter(|(_, (made, until))| host.now.wall_ms.max(*made) < *until);
    host.fleet.standing.drained = lasting.map(|(node, _)| *node).collect();
    let entry = host.witness.roster().node(host.id());
    let is_unlisted =
        entry.is_some_and(|it| host.serving(it) != host.settings.stand_ins.resolve(it));
    host.fleet.standing.must_not_lead = is_unlisted
        || vouching::awaits_receipt(host)
        || host.fleet.standing.drained.contains(&host.id());
}
