//! Which keys have ever been in the roster, shown to a reader who knows only the network's id.
//!
//! The charter names the founders, and each order since carries the fleet committee's signatures.
//! Those alone would not do: a retired fleet quorum can sign a rival to any past order, and an order
//! may be signed and never run. So an order also needs a receipt, from a node that is trusted without
//! it. The ledger keeps one for each order, which hands trust on even when every founder has gone.

use super::{Charter, Node, Order, SignedOrder};
use crate::canonical::Canonical;
use crate::proof::{ProofError, Receipt, Trust, check_link};
use crate::reply::NetworkView;
use crate::{Endorsement, Epoch, Link, NodeId};
use quorate_crypto::{BulkVerifier, Hash, PublicKey};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// The charter, and the signed orders that made every later version of the roster.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct RosterHistory {
    /// Gives version 0 of the roster.
    pub charter: Charter,
    /// The fleet committee's rotations, up to the epoch that gave the last order.
    pub fleet: Vec<Arc<Link>>,
    /// The first made version 1.
    pub orders: Vec<Arc<SignedOrder>>,
    /// Nodes' word that the orders ran.
    pub receipts: Vec<RosterReceipt>,
}

/// A node's word that the orders up to `version` ran.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct RosterReceipt {
    /// The version of the roster that it vouches for, with all before it.
    pub version: u64,
    /// A node's signature over that roster's hash.
    pub receipt: Receipt,
}

impl RosterReceipt {
    /// What a node signs. `roster_hash` is [`Roster::hash`](super::Roster::hash) at that version.
    pub fn message(roster_hash: &Hash) -> Vec<u8> {
        Canonical::new("quorate/1/roster-receipt").raw(&roster_hash.0).finish()
    }

    /// Whether its signature is valid for this roster, whoever made it.
    pub fn is_for(&self, roster_hash: &Hash) -> bool {
        self.receipt.key.verify(&Self::message(roster_hash), &self.receipt.signature)
    }
}

/// The hash of the next version of a roster. That of version 0 is the network's id.
pub(super) fn hash_after(roster_hash: Hash, order_digest: &Hash) -> Hash {
    Canonical::new("quorate/1/roster").raw(&roster_hash.0).raw(&order_digest.0).hash()
}

impl RosterHistory {
    /// The version of the roster that the last order made.
    pub fn version(&self) -> u64 {
        self.orders.len() as u64
    }

    /// What follows the first so many `links` and `orders`, up to about half a megabyte of it.
    /// Only the last page has receipts, and it always has one.
    pub fn page(&self, links: usize, orders: usize) -> Self {
        const PAGE_SEATS: usize = 4096;
        let mut seats = 0;
        let mut fits = |size: usize| {
            let has_room = seats < PAGE_SEATS;
            seats += size;
            has_room
        };
        let (links, orders) = (self.fleet.iter().skip(links), self.orders.iter().skip(orders));
        let left = links.len() + orders.len();
        let fleet = Vec::from_iter(links.take_while(|it| fits(it.size())).cloned());
        let orders = Vec::from_iter(orders.take_while(|it| fits(it.size())).cloned());
        let is_last = fleet.len() + orders.len() == left;
        let receipts = if is_last { self.receipts.clone() } else { Vec::new() };
        Self { charter: self.charter.clone(), fleet, orders, receipts }
    }

    /// How many nodes, members and signatures it holds.
    pub fn size(&self) -> usize {
        let (links, orders) = (self.fleet.iter(), self.orders.iter());
        let seats: usize = links.map(|it| it.size()).chain(orders.map(|it| it.size())).sum();
        self.charter.nodes.len() + seats + self.receipts.len()
    }

    /// The hash of each version, from 0.
    pub fn hashes(&self) -> Vec<Hash> {
        let mut hashes = vec![self.charter.network()];
        for (at, signed) in self.orders.iter().enumerate() {
            hashes.push(hash_after(hashes[at], &signed.order.digest()));
        }
        hashes
    }

    /// Every entry that the roster has held, the oldest first.
    pub fn entries(&self) -> impl Iterator<Item = &Node> {
        self.charter.nodes.iter().chain(self.orders.iter().flat_map(|signed| put(signed)))
    }

    /// The first and the last entry that the roster has held for this number.
    pub fn first_and_last(&self, id: NodeId) -> Option<(&Node, &Node)> {
        let mut entries = self.entries().filter(|it| it.id == id);
        let first = entries.next()?;
        Some((first, entries.last().unwrap_or(first)))
    }

    /// The roster at the last version, in order of the nodes' numbers.
    pub fn nodes(&self) -> Vec<Node> {
        // A number is never used again, so removals may come last.
        let mut nodes: BTreeMap<NodeId, _> = self.entries().map(|node| (node.id, node)).collect();
        for signed in &self.orders {
            if let Order::ChangeRoster { remove, .. } = &signed.order {
                for id in remove {
                    nodes.remove(id);
                }
            }
        }
        nodes.into_values().cloned().collect()
    }

    /// The nodes that a change of roster should put besides its own.
    ///
    /// The roster of a restored fleet lists the lost nodes. It would keep their addresses taken, and plan
    /// by their machines. So a change lists their stand-ins, which `map` has.
    pub fn stand_ins_to_list(
        &self,
        map: &NetworkView,
        put: &[Node],
        remove: &[NodeId],
    ) -> Vec<Node> {
        let listed = self.nodes();
        let stands_in = |node: &&Node| listed.iter().any(|it| it.id == node.id && it != *node);
        let stays =
            |node: &&Node| put.iter().all(|it| it.id != node.id) && !remove.contains(&node.id);
        map.nodes.iter().filter(stands_in).filter(stays).cloned().collect()
    }

    /// Whether the charter lists a node with this key.
    pub fn is_founder(&self, key: &PublicKey) -> bool {
        self.charter.nodes.iter().any(|node| node.key == *key)
    }

    /// Whether a reader who trusts only the founders would accept `key`. The history must be verified.
    pub fn vouches_for(&self, key: &PublicKey) -> bool {
        self.is_founder(key) || self.vouched_keys(&[], &[]).contains(key)
    }

    /// Joins two verified histories, with the receipts of both. If they disagree, as after the
    /// whole fleet was restored from a backup, this one stands.
    pub fn merged(mut self, mut earlier: Self) -> Self {
        let (own, others) = (self.hashes(), earlier.hashes());
        let fits =
            |it: &RosterReceipt| own.get(it.version as usize) == others.get(it.version as usize);
        if others.starts_with(&own) {
            std::mem::swap(&mut self, &mut earlier);
        }
        self.receipts.extend(earlier.receipts.into_iter().filter(fits));
        self.receipts.sort_by_key(|it| (it.version, it.receipt.key));
        self.receipts.dedup_by_key(|it| (it.version, it.receipt.key));
        self
    }

    /// The keys that a reader accepts who begins with the founders' and `trusted`. The history must be verified.
    pub fn vouched_keys(
        &self,
        trusted: &[PublicKey],
        distrusted: &[PublicKey],
    ) -> BTreeSet<PublicKey> {
        let founders = self.charter.nodes.iter().map(|node| node.key);
        let mut keys: BTreeSet<_> = trusted.iter().copied().chain(founders).collect();
        let mut vouched = 0;
        for RosterReceipt { version, receipt } in &self.receipts {
            if keys.contains(&receipt.key) && !distrusted.contains(&receipt.key) {
                let orders = self.orders.iter().take(*version as usize).skip(vouched);
                keys.extend(orders.flat_map(|signed| put(signed)).map(|node| node.key));
                vouched = vouched.max(*version as usize);
            }
        }
        keys.retain(|key| !distrusted.contains(key));
        keys
    }

    /// Checks all but who made the receipts.
    fn check(&self, trust: &Trust) -> Result<(), ProofError> {
        let hashes = self.hashes();
        if hashes[0] != trust.network || self.charter.check().is_err() {
            return Err(ProofError::OtherCharter);
        }
        let genesis = self.charter.fleet_genesis();
        if genesis.hash() != trust.fleet_genesis {
            return Err(ProofError::OtherCharter);
        }
        let (mut epochs, verifier) = (vec![&genesis], BulkVerifier::default());
        for link in &self.fleet {
            check_link(link, epochs.last().copied(), &verifier)?;
            epochs.push(link.epoch());
        }
        // The fleet committee never goes back, so an order passes over the epochs before its own.
        let mut epochs = epochs.into_iter().peekable();
        for (version, signed) in (1..).zip(&self.orders) {
            while epochs.next_if(|epoch| epoch.hash() != signed.epoch_hash).is_some() {}
            check_order(signed, version, epochs.peek().copied(), &verifier)
                .map_err(|flaw| ProofError::Order(version, flaw))?;
        }
        let is_valid = |it: &RosterReceipt| {
            let hash = usize::try_from(it.version).ok().and_then(|version| hashes.get(version));
            hash.is_some_and(|hash| it.is_for(hash))
        };
        match self.receipts.iter().find(|it| !is_valid(it)) {
            Some(forged) => Err(ProofError::BadSignature(forged.receipt.key)),
            None => Ok(()),
        }
    }
}

fn put(signed: &SignedOrder) -> &[Node] {
    match &signed.order {
        Order::ChangeRoster { put, .. } => put,
        _ => &[],
    }
}

fn check_order(
    signed: &SignedOrder,
    version: u64,
    fleet: Option<&Epoch>,
    verifier: &BulkVerifier,
) -> Result<(), String> {
    if signed.order.roster_version() != Some(version - 1) {
        return Err("it does not change the version before".into());
    }
    let fleet = fleet.ok_or("it names no epoch of the fleet committee that could have given it")?;
    // The deadline was judged when the order ran, which is what a receipt says.
    signed.check_authority(fleet, signed.deadline_ms).map_err(|why| why.to_string())?;
    match Endorsement::first_forged(&signed.approvals, &signed.message(), verifier) {
        Some(key) => Err(ProofError::BadSignature(key).to_string()),
        None => Ok(()),
    }
}

impl Trust {
    /// This trust, and every key that `history` shows to have been in the roster.
    ///
    /// Orders that no trusted node vouches for add nothing, and are no error.
    pub fn extended(&self, history: &RosterHistory) -> Result<Self, ProofError> {
        history.check(self)?;
        let nodes = history.vouched_keys(&self.nodes, &self.distrusted).into_iter().collect();
        Ok(Self { nodes, ..self.clone() })
    }
}
