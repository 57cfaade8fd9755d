//! Rosters, links and orders. Witnesses check no signatures, so these carry none.

use std::sync::Arc;

use quorate_crypto::{Hash, PublicKey, SecretKey, Signature};
use quorate_protocol::fleet::{Charter, Node, Order, Roster, SignedOrder};
use quorate_protocol::ledger::Record;
use quorate_protocol::{Config, Endorsement, Epoch, Limits, Link, Member, Name, NodeId, Nonce};

pub fn key(seed: u64) -> PublicKey {
    SecretKey::from_seed(Hash::of(&seed.to_le_bytes()).0).public_key()
}

pub fn name(text: &str) -> Name {
    text.parse().unwrap()
}

pub fn node(id: NodeId) -> Node {
    Node {
        id,
        key: key(id.into()),
        peer_address: format!("host{id}:1"),
        client_address: format!("host{id}:2"),
        zone: String::new(),
    }
}

pub fn roster(nodes: u32, shards: u32) -> Arc<Roster> {
    let charter = Charter {
        retention_ms: None,
        leading_zones: Vec::new(),
        nonce: Nonce::ZERO,
        shards,
        replicas: if nodes < 5 { 1 } else { 5 },
        limits: Limits::default(),
        fleet: config(0),
        nodes: (0..nodes).map(node).collect(),
    };
    Arc::new(charter.roster())
}

/// The epoch after `parent`, or a committee's first, whose only member has [`key`]`(member)`.
pub fn link(committee: Name, parent: Option<&Epoch>, member: u64) -> Record {
    let epoch = match parent {
        Some(parent) => parent.successor(config(member)),
        None => Epoch::first(Hash::ZERO, committee, config(member)),
    };
    Record::Link(Arc::new(Link::genesis(Arc::new(epoch.unwrap()), Vec::new())))
}

/// The link that freezes a committee in its first epoch.
pub fn freeze(committee: Name) -> Record {
    let first = Epoch::first(Hash::ZERO, committee, config(0)).unwrap();
    let frozen = first.successor(Config { frozen: true, ..config(0) }).unwrap();
    Record::Link(Arc::new(Link::genesis(Arc::new(frozen), Vec::new())))
}

/// The same link with as many signatures as a rotation of a usual committee has, which makes it about 2 KB.
pub fn endorsed(link: Record) -> Record {
    let Record::Link(link) = link else { return link };
    let one = Endorsement { key: link.epoch().config().members[0].key, signature: Signature::ZERO };
    Record::Link(Arc::new(Link::genesis(link.epoch().clone(), vec![one; 19])))
}

pub fn signed(order: Order) -> SignedOrder {
    SignedOrder::unsigned(order, Hash::ZERO, 0)
}

fn config(member: u64) -> Config {
    Config::new(vec![Member::voter(name("member"), key(member))], 1)
}
