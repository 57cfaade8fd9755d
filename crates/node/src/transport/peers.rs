//! Who counts as a peer: the roster, and for a while the contacts from the node's configuration, and
//! the nodes of a later roster that a caller has shown.

use super::handshake::Rejection;
use crate::known_peers::{Admitted, Peer, PeerList};
use quorate_crypto::PublicKey;
use quorate_planted::planted;
use quorate_protocol::NodeId;
use std::collections::BTreeMap;

/// What the node's configuration says, to be read together with what it has learnt since.
pub(super) struct Peers {
    pub me: NodeId,
    pub contacts: PeerList,
    pub uses_contacts: bool,
    /// A version of the roster that a caller has proved, with the nodes that are new in it.
    pub shown: (u64, PeerList),
    pub dial: BTreeMap<NodeId, String>,
}

impl Peers {
    /// Whom this node may call under the number `id`.
    pub fn get(&self, admitted: &Admitted, id: NodeId) -> Option<Peer> {
        let listed = admitted.peers.get(id);
        let contact = self.contacts.get(id).filter(|_| self.uses_contacts);
        // The charter is older than any contact, and so is a roster that lacks this node.
        let contacts_are_newer = admitted.is_founding() || !self.is_member(admitted);
        let peer = if contacts_are_newer { contact.or(listed) } else { listed.or(contact) };
        let peer = self.shown(admitted, id).or(peer).filter(|_| !admitted.is_out(id))?;
        let address = self.dial.get(&id).map_or(&*peer.address, String::as_str).into();
        Some(Peer { address, ..*peer })
    }

    /// Whether a caller that holds `key` is let in as node `id`.
    ///
    /// Contacts include nodes that are prepared and not voted in. So a member may call one, to find
    /// the fleet again, but takes calls only from nodes that its roster lists.
    pub fn check(&self, admitted: &Admitted, id: NodeId, key: PublicKey) -> Result<(), Rejection> {
        let listed = admitted.peers.get(id).or(self.shown(admitted, id));
        let is_expected = listed.is_some() || !self.is_member(admitted);
        if admitted.is_out(id) {
            Err(Rejection::Removed)
        } else if is_expected
            && self
                .get(admitted, id)
                .is_some_and(|peer| peer.key == key || planted!("peer-with-any-key"))
        {
            Ok(())
        } else {
            Err(Rejection::NotInRoster)
        }
    }

    /// It counts only until the node has learnt that roster for itself.
    fn shown(&self, admitted: &Admitted, id: NodeId) -> Option<&Peer> {
        let (version, peers) = &self.shown;
        peers.get(id).filter(|_| *version > admitted.roster_version)
    }

    /// Under any key, since a node is cut off before it learns of the order that replaces its own.
    fn is_member(&self, admitted: &Admitted) -> bool {
        admitted.peers.get(self.me).is_some()
    }
}
