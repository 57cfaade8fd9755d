//! Nodes whose keys are replaced.

use crate::harness::{Network, run, until};
use quorate_client::ClusterFile;
use quorate_crypto::{Algorithm, SecretKey};
use quorate_protocol::NodeId;
use std::fs;

impl Network {
    fn clients_file(&self) -> ClusterFile {
        ClusterFile::load(self.cluster.cluster_file()).unwrap()
    }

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
fn a_prepared_key_is_not_trusted_before_any_vote() {
    let network = Network::up(1, 1);
    let first = network.cluster.prepare(1).unwrap();
    let key = first[0].key;
    assert!(!network.clients_file().trust().accepts(&key), "its receipts count");
    let second = network.cluster.prepare(1).unwrap()[0].key;
    let trusted = || [key, second].map(|it| network.clients_file().trust().accepts(&it));
    assert_eq!(trusted(), [false, false]);
    network.cluster.admit(first).unwrap();
    assert_eq!(trusted(), [true, false]);
}

#[test]
fn pruning_drops_a_prepared_key_that_an_older_release_listed() {
    let network = Network::up(1, 1);
    let (prepared, mut file) = (network.cluster.prepare(1).unwrap(), network.clients_file());
    let key = prepared[0].key;
    file.add_nodes(&prepared);
    fs::write(network.cluster.cluster_file(), file.to_toml()).unwrap();
    network.quorate("fleet trust --prune --yes");
    assert!(!network.clients_file().trust().accepts(&key));
    network.cluster.admit(prepared).unwrap();
    assert!(network.clients_file().trust().accepts(&key));
}

#[test]
fn a_removal_lists_the_nodes_that_were_voted_in_with_another_cluster_file() {
    let network = Network::up(1, 1);
    let prepared = network.cluster.prepare(1).unwrap();
    let (key, before) = (prepared[0].key, fs::read(network.cluster.cluster_file()).unwrap());
    network.cluster.admit(prepared).unwrap();
    fs::write(network.cluster.cluster_file(), before).unwrap();
    network.cluster.remove(&[0]).unwrap();
    assert!(network.clients_file().trust().accepts(&key));
    network.quorate("fleet status --wait 90s");
}

#[test]
fn a_node_that_was_rekeyed_in_an_abandoned_timeline_stops_no_other() {
    let network = Network::up(3, 3);
    let sh = |script| run("sh", &["-ec", script], network.dir.path());
    network.kill(0..3);
    sh("mkdir first; cp -a nodes cluster.toml first");
    network.heal();
    network.rekey(2);
    network.kill(0..3);
    sh("mv nodes abandoned; rm -rf home; mv first/* .");
    network.heal();
    let mut committees = network.found_committees();
    network.quorate("fleet retention 30d --key fleet/operator.key --yes");
    for id in 0..3 {
        until("it has the order", || network.metric(id, "quorate_roster_version") == Some(1.0));
    }
    network.kill([2]);
    sh("rm -r nodes/2; mv abandoned/2 nodes");
    network.cluster.start(2).unwrap();
    for id in 0..2 {
        until("it has called thrice", || {
            assert!(network.cluster.pid(id).is_some(), "{}", network.log(id));
            network.metric(id, "quorate_peer_refusals_total") >= Some(3.0)
        });
    }
    network.kill([2]);
    network.work(&mut committees);
}
