//! A fleet waits for its disks, and an operator mounts them one machine after another.

use crate::harness::{Committee, Network, PATIENCE, until};
use quorate_protocol::{NodeId, Payload};
use std::fs;
use std::time::Duration;

impl Network {
    /// The last thing that each shard has confirmed is an approval.
    fn cut_power_and_unmount(&self, unmounted: &[NodeId], committees: &mut [Committee]) {
        self.with_client(async |client| {
            for committee in committees {
                committee.decide_on(client, Payload("pay".into()), 2).await;
            }
        });
        self.cluster.ids().into_iter().for_each(|id| self.cluster.pause(id).unwrap());
        self.kill(self.cluster.ids());
        for dir in unmounted.iter().map(|id| self.data_dir(*id)) {
            fs::rename(&dir, dir.with_file_name("disk")).unwrap();
        }
        self.cluster.start_all().unwrap();
        until("it advises", || self.quorate("fleet status").contains("--accept-empty"));
    }

    /// The rest gives the fleet time to go on without this disk.
    fn mount_in_a_while(&self, id: NodeId) {
        std::thread::sleep(Duration::from_secs(3));
        self.kill([id]);
        let dir = self.data_dir(id);
        fs::remove_dir_all(&dir).unwrap();
        fs::rename(dir.with_file_name("disk"), dir).unwrap();
        self.cluster.start(id).unwrap();
    }
}

#[test]
fn a_shard_whose_disks_are_mounted_last_does_not_begin_again_without_them() {
    let network = Network::up(7, 3);
    let mut committees = network.found_committees();
    let (charter, mut ids) = (network.cluster.charter(), network.cluster.ids());
    let shard = committees[0].name().shard(charter.shards);
    let replicas = charter.roster().founding_replicas(shard).to_vec();
    ids.sort_by_key(|id| replicas.contains(id));
    network.cut_power_and_unmount(&ids, &mut committees);
    ids.into_iter().for_each(|id| network.mount_in_a_while(id));
    network.heal();
    network.check(&committees);
}

/// Node 0 wins with two blank votes, and its own disk does not prove that its last entries were committed.
#[test]
fn an_election_by_blank_nodes_is_held_again_once_they_have_their_disks() {
    let network = Network::up(3, 3);
    let mut committees = network.found_committees();
    network.cut_power_and_unmount(&[1, 2], &mut committees);
    [1, 2].into_iter().for_each(|id| network.mount_in_a_while(id));
    network.heal();
    network.check(&committees);
}

/// What is left of M29. Under half the fleet is empty and no mount looks different, as in containers.
#[test]
#[should_panic(expected = "open bug M29: ")]
fn a_shard_waits_for_disks_whose_missing_mounts_no_node_can_see() {
    let network = Network::up(7, 3);
    let mut committees = network.found_committees();
    network.work(&mut committees);
    let charter = network.cluster.charter();
    let shard = committees[0].name().shard(charter.shards);
    network.kill(network.cluster.ids());
    for dir in charter.roster().founding_replicas(shard).iter().map(|id| network.data_dir(*id)) {
        fs::rename(&dir, dir.with_file_name("disk")).unwrap();
    }
    network.cluster.start_all().unwrap();
    let serving = network.cluster.wait_until_serving(PATIENCE);
    assert!(serving.is_err(), "open bug M29: the shard went on without its disks");
}

/// What is left of E8. Only a node's list of peers names its directory.
#[test]
#[should_panic(expected = "open bug E8: ")]
fn copies_under_mount_points_do_not_count_once_the_lists_of_peers_are_gone() {
    let network = Network::up(3, 3);
    let beside = |id, name| network.data_dir(id).with_file_name(name);
    let swap = |id, from, to| {
        fs::rename(network.data_dir(id), beside(id, to)).unwrap();
        fs::rename(beside(id, from), network.data_dir(id)).unwrap();
    };
    for id in 0..3 {
        fs::create_dir(beside(id, "mount-point")).unwrap();
        for (from, to) in [("mount-point", "disk"), ("disk", "mount-point")] {
            network.kill([id]);
            swap(id, from, to);
            network.heal();
        }
    }
    network.found_committees();
    network.kill(0..3);
    for id in 0..3 {
        swap(id, "mount-point", "disk");
        fs::remove_file(beside(id, "node.peers.json")).unwrap();
    }
    network.cluster.start_all().unwrap();
    let serving = network.cluster.wait_until_serving(PATIENCE);
    assert!(serving.is_err(), "open bug E8: the copies passed for the disks");
}

/// Only an approval of the last second before the cut is at risk, and one round may miss that.
#[test]
#[should_panic(expected = "open bug M43: ")]
fn a_dead_disk_may_be_accepted_before_the_others_are_mounted() {
    for _ in 0..3 {
        let network = Network::up(3, 3);
        let mut committees = network.found_committees();
        network.cut_power_and_unmount(&[0, 1, 2], &mut committees);
        network.kill([0]);
        network.accept_empty(0);
        network.cluster.start(0).unwrap();
        [1, 2].into_iter().for_each(|id| network.mount_in_a_while(id));
        network.heal();
        let check = std::panic::AssertUnwindSafe(|| network.check(&committees));
        if let Err(why) = std::panic::catch_unwind(check) {
            let why = why.downcast_ref::<String>().expect("a comparison has failed");
            assert!(why.contains("(1, 1, Open)") && why.contains("(1, 2, Approved)"), "{why}");
            panic!("open bug M43: an approval is lost");
        }
    }
}
