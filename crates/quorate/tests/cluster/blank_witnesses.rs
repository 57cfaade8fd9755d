//! Most founders have lost all they knew of a growth, and the operator has accepted only a few as empty.
//!
//! One shard then waits for no disk. All that stops it is that the blank witnesses do not count.

use crate::harness::{Committee, Network};
use quorate_protocol::NodeId;
use std::fs;

const FOUNDERS: [NodeId; 7] = [0, 1, 2, 3, 4, 5, 6];

impl Network {
    fn first_replicas(&self, committee: &Committee) -> Vec<NodeId> {
        let charter = self.cluster.charter();
        Vec::from_iter(
            charter.roster().planned(committee.name().shard(charter.shards)).iter().copied(),
        )
    }

    fn forget_the_growth(&self, blank: &[NodeId], accepted: &[NodeId]) {
        self.wipe(blank);
        let list = |id: &NodeId| self.data_dir(*id).with_file_name("node.peers.json");
        blank.iter().for_each(|id| fs::remove_file(list(id)).unwrap());
        fs::write(self.contacts(), "[]").unwrap();
        accepted.iter().for_each(|id| self.accept_empty(*id));
    }
}

#[test]
fn a_shard_that_is_accepted_as_empty_denies_no_committee_while_most_founders_are_blank() {
    let network = Network::up(7, 3);
    let later = network.cluster.grow(2).unwrap();
    let committees = network.found_committees();
    network.forget_the_growth(&FOUNDERS, &network.first_replicas(&committees[0]));
    network.start_without(&FOUNDERS, &later, &committees[..1]);
}

#[test]
fn a_replica_that_missed_the_growth_shows_no_old_epoch_while_most_founders_are_blank() {
    let network = Network::up(7, 3);
    let mut committees = network.found_committees();
    committees.iter_mut().for_each(|committee| committee.may_sign_anew = true);
    let replicas = network.first_replicas(&committees[0]);
    network.kill([replicas[0]]);
    let later = network.cluster.grow(2).unwrap();
    network.work(&mut committees);
    let others = Vec::from_iter(FOUNDERS.into_iter().filter(|id| *id != replicas[0]));
    network.forget_the_growth(&others, &replicas[1..]);
    network.start_without(&FOUNDERS, &later, &committees[..1]);
}
