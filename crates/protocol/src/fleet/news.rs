//! Later versions of the roster, shown to a node that knows only an earlier one.
//!
//! Say node 0 is down while nodes 1 to 4 are replaced by 5 to 8. It then knows nobody who runs, and
//! must not take a stranger's word for who is in the fleet. But a node that it does know signed a
//! receipt for the next version, a node of that version for the one after, and so on.
//!
//! Unlike a reader of the [history](super::RosterHistory), it starts from its own roster and not from
//! the founders. So only a key that it would already let in can mislead it.

use super::history::hash_after;
use super::{Node, Order, RosterHistory, RosterReceipt};
use quorate_crypto::{Hash, PublicKey};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The orders after some version of the roster, with their receipts.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct RosterNews {
    /// The digests of the orders up to that version, which tie the receipts to the network.
    known: Vec<Hash>,
    orders: Vec<Order>,
    receipts: Vec<RosterReceipt>,
}

impl RosterHistory {
    /// What a node lacks that knows this version.
    pub fn news_after(&self, version: u64) -> RosterNews {
        let (known, later) = self.orders.split_at(version.min(self.version()) as usize);
        RosterNews {
            known: known.iter().map(|signed| signed.order.digest()).collect(),
            orders: later.iter().map(|signed| signed.order.clone()).collect(),
            receipts: self.receipts.iter().filter(|it| it.version > version).cloned().collect(),
        }
    }
}

impl RosterNews {
    /// The last version that is vouched for, and those of its nodes that have joined or changed
    /// since `version`. `trusted` are the keys of that roster.
    pub fn verify(
        &self,
        network: Hash,
        version: u64,
        mut trusted: BTreeSet<PublicKey>,
    ) -> Option<(u64, Vec<Node>)> {
        if self.known.len() as u64 != version {
            return None;
        }
        let mut hash = self.known.iter().fold(network, hash_after);
        let (mut vouched, mut orders, mut nodes) = (version, &self.orders[..], BTreeMap::new());
        for receipt in &self.receipts {
            if receipt.version <= vouched || !trusted.contains(&receipt.receipt.key) {
                continue;
            }
            let covered = orders.split_off(..usize::try_from(receipt.version - vouched).ok()?)?;
            hash = covered.iter().fold(hash, |hash, order| hash_after(hash, &order.digest()));
            if !receipt.is_for(&hash) {
                return None;
            }
            vouched = receipt.version;
            for order in covered {
                if let Order::ChangeRoster { put, remove, .. } = order {
                    trusted.extend(put.iter().map(|node| node.key));
                    nodes.extend(put.iter().map(|node| (node.id, node.clone())));
                    remove.iter().for_each(|id| drop(nodes.remove(id)));
                }
            }
        }
        (vouched > version).then(|| (vouched, nodes.into_values().collect()))
    }

    /// Whether its orders, up to the one that made `version`, depart from `own` before `node` has joined.
    pub fn departs_before(&self, own: &RosterHistory, version: u64, node: crate::NodeId) -> bool {
        let compared = own.orders.iter().take(version as usize).skip(self.known.len());
        let first = compared
            .zip(&self.orders)
            .position(|(own, other)| own.order.digest() != other.digest());
        first.is_some_and(|at| {
            let orders = own.orders[..self.known.len() + at].into();
            RosterHistory { orders, ..own.clone() }.first_and_last(node).is_none()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{NodeId, proof::Receipt};
    use quorate_crypto::SecretKey;

    const NETWORK: Hash = Hash([7; 32]);

    fn key(id: NodeId) -> SecretKey {
        SecretKey::from_seed([id as u8; 32])
    }

    /// Version `n + 1` puts node `n + 1` in the place of node `n`, and `signers[n]` vouches for it.
    fn news(known: usize, signers: &[NodeId]) -> RosterNews {
        let (mut news, mut hash) = (RosterNews::default(), NETWORK);
        for (old, signer) in (0..).zip(signers) {
            let (peer_address, client_address, zone) = Default::default();
            let (id, from_version) = (old + 1, old.into());
            let new = Node { id, key: key(id).public_key(), peer_address, client_address, zone };
            let order = Order::ChangeRoster { from_version, put: vec![new], remove: vec![old] };
            hash = hash_after(hash, &order.digest());
            let receipt = Receipt::new(&key(*signer), &RosterReceipt::message(&hash));
            news.receipts.push(RosterReceipt { version: id.into(), receipt });
            match news.known.len() < known {
                true => news.known.push(order.digest()),
                false => news.orders.push(order),
            }
        }
        news
    }

    /// What a node learns that knows this version, in which only the node of that number sits.
    fn learnt(news: &RosterNews, network: Hash, version: NodeId) -> Option<(u64, Vec<NodeId>)> {
        let verified = news.verify(network, version.into(), [key(version).public_key()].into());
        verified.map(|(version, nodes)| (version, nodes.iter().map(|node| node.id).collect()))
    }

    /// Y443. The numbers are those that 0.10.0 sends.
    #[test]
    fn news_of_a_shelf_or_of_leading_zones_is_read_as_it_was_sent_and_an_intent_is_not() {
        let (stores, key_hash) = (vec!["one".parse().unwrap()], NETWORK);
        let shelf =
            super::super::ShelfTerms { stores, key_hash, window_ms: 1, has_one_store: true };
        let zones = Order::SetLeadingZones { from_version: 1, zones: vec!["east".into()] };
        for (number, order) in [(13, Order::SetShelf { from_version: 0, shelf }), (14, zones)] {
            assert_eq!(postcard::to_stdvec(&order).unwrap()[0], number);
            let sent = RosterNews { orders: vec![order], ..RosterNews::default() };
            let bytes = postcard::to_stdvec(&sent).unwrap();
            assert_eq!(postcard::from_bytes::<RosterNews>(&bytes).unwrap().orders, sent.orders);
        }
        let intent = serde_json::to_string(&Order::WriteOff { nodes: vec![1] }.intent(0, 1));
        assert!(serde_json::from_str::<Order>(&intent.unwrap()).is_err());
    }

    #[test]
    fn trust_is_handed_on_from_the_roster_that_a_node_knows_and_from_no_other() {
        assert_eq!(learnt(&news(0, &[0, 1, 2]), NETWORK, 0), Some((3, vec![3])));
        assert_eq!(learnt(&news(1, &[0, 1, 2]), NETWORK, 1), Some((3, vec![3])));
        assert_eq!(learnt(&news(0, &[0, 9, 3]), NETWORK, 0), Some((1, vec![1])), "by strangers");
        assert_eq!(learnt(&news(1, &[0, 0, 0]), NETWORK, 1), None, "by a removed founder");
        assert_eq!(learnt(&news(0, &[0, 1]), NETWORK, 1), None, "from another version");
        assert_eq!(learnt(&news(0, &[0]), Hash::ZERO, 0), None, "of another network");

        let mut altered = news(0, &[0, 1]);
        altered.orders.swap(0, 1);
        assert_eq!(learnt(&altered, NETWORK, 0), None);
        altered.orders.clear();
        assert_eq!(learnt(&altered, NETWORK, 0), None);
    }
}
