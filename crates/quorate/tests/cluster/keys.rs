//! Nodes whose keys are replaced.

use crate::harness::Network;
use quorate_crypto::{Algorithm, SecretKey};
use quorate_protocol::NodeId;
use std::fs;

impl Network {
    /// Stops the node first, so that it does not learn the order.
    fn rekey(&self, id: NodeId) {
        let key = SecretKey::generate(Algorithm::Ed25519);
        self.cluster.stop(id).unwrap();
        let home = self.dir.path().join(format!("nodes/{id}"));
        for old in ["node.key", "node.pub"] {
            fs::remove_file(home.join(old)).unwrap();
        }
        quorate_keys::write_secret_key(home.join("node.key"), &key, None).unwrap();
        let public = key.public_key();
        self.quorate(&format!("fleet rekey {id} {public} --key fleet/operator.key --yes"));
        self.heal();
    }
}

#[test]
fn a_node_comes_back_under_a_new_key() {
    let network = Network::up(3, 3);
    let mut committees = network.found_committees();
    network.rekey(0);
    network.kill([1]);
    network.work(&mut committees);
    network.check(&committees);
}

#[test]
fn a_node_whose_contacts_have_all_changed_their_keys_comes_back_under_a_new_one() {
    let network = Network::up(3, 3);
    network.cluster.grow(1).unwrap();
    let mut committees = network.found_committees();
    (0..3).for_each(|id| network.rekey(id));
    network.rekey(3);
    network.kill([0]);
    network.work(&mut committees);
    network.check(&committees);
}

#[test]
#[should_panic(expected = "open bug M41: ")]
fn a_prepared_key_is_not_trusted_before_any_vote() {
    let network = Network::up(1, 1);
    let key = network.cluster.prepare(1).unwrap()[0].key;
    let file = quorate_client::ClusterFile::load(network.cluster.cluster_file()).unwrap();
    assert!(!file.trust().accepts(&key), "open bug M41: its receipts count");
}
