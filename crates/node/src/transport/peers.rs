//! Who counts as a peer: the roster, and for a while the contacts from the node's configuration.

use quorate_crypto::PublicKey;
use quorate_rules::NodeId;
use quorate_rules::fleet::Node;
use std::collections::BTreeMap;

#[derive(Debug, Clone, PartialEq)]
pub(super) struct Peer {
    pub id: NodeId,
    pub key: PublicKey,
    pub address: Box<str>,
}

impl From<Node> for Peer {
    fn from(node: Node) -> Self {
        Self { id: node.id, key: node.key, address: node.peer_address.into() }
    }
}

pub(super) struct Peers {
    me: NodeId,
    my_key: PublicKey,
    /// By number.
    roster: Vec<Peer>,
    /// By number. They outrank the roster, which keeps only those that it is too old to judge.
    contacts: Vec<Peer>,
    dial: BTreeMap<NodeId, String>,
}

impl Peers {
    pub fn new(
        me: NodeId,
        my_key: PublicKey,
        contacts: Vec<Node>,
        dial: BTreeMap<NodeId, String>,
    ) -> Self {
        Self { me, my_key, roster: Vec::new(), contacts: by_number(contacts), dial }
    }

    /// A roster that lacks this node is older than the contacts, so they all stand. Any other has
    /// the last word on every number up to its highest, for numbers are given out in order. So a
    /// contact that the fleet has since removed does not stay trusted.
    pub fn set(&mut self, roster: Vec<Node>) {
        self.roster = by_number(roster);
        if find(&self.roster, self.me).is_some_and(|me| me.key == self.my_key) {
            let highest = self.roster.last().map_or(self.me, |peer| peer.id);
            self.contacts.retain(|contact| contact.id > highest);
            self.contacts.shrink_to_fit();
        }
    }

    pub fn get(&self, id: NodeId) -> Option<Peer> {
        let peer = find(&self.contacts, id).or_else(|| find(&self.roster, id))?;
        let address = self.dial.get(&id).map_or(&*peer.address, String::as_str).into();
        Some(Peer { address, ..*peer })
    }
}

fn by_number(nodes: Vec<Node>) -> Vec<Peer> {
    let mut peers: Vec<Peer> = nodes.into_iter().map(Peer::from).collect();
    peers.sort_unstable_by_key(|peer| peer.id);
    peers.shrink_to_fit();
    peers
}

fn find(peers: &[Peer], id: NodeId) -> Option<&Peer> {
    peers.binary_search_by_key(&id, |peer| peer.id).ok().map(|at| &peers[at])
}
