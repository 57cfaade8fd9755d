//! A fleet waits for its disks, and an operator mounts them one machine after another.

use crate::harness::{BINARY, Committee, Network, run, until};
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

/// Under half the fleet is empty and no mount looks different, as in containers.
#[test]
fn a_shard_waits_for_disks_whose_missing_mounts_no_node_can_see() {
    let network = Network::up(7, 3);
    let mut committees = network.found_committees();
    network.work(&mut committees);
    let charter = network.cluster.charter();
    let shard = committees[0].name().shard(charter.shards);
    let replicas = charter.roster().founding_replicas(shard).to_vec();
    network.cut_power_and_unmount(&replicas, &mut committees);
    replicas.into_iter().for_each(|id| network.mount_in_a_while(id));
    network.heal();
    network.check(&committees);
}

/// Only a node's list of peers names its directory.
#[test]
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
    let mut committees = network.found_committees();
    network.work(&mut committees);
    network.kill(0..3);
    for id in 0..3 {
        swap(id, "mount-point", "disk");
        fs::remove_file(beside(id, "node.peers.json")).unwrap();
    }
    // The second start finds the lists that the first has written.
    for _ in 0..2 {
        network.start_and_wait_for_an_operator(&committees);
        network.kill(0..3);
    }
    for id in 0..3 {
        swap(id, "disk", "mount-point");
        network.accept_empty(id);
    }
    network.heal();
    network.check(&committees);
}

/// Node 1's disk alone does not prove that the last approval was committed.
#[test]
fn a_dead_disk_may_be_accepted_before_the_others_are_mounted() {
    let network = Network::up(3, 3);
    let mut committees = network.found_committees();
    network.cut_power_and_unmount(&[0, 1, 2], &mut committees);
    network.kill([0]);
    network.accept_empty(0);
    network.cluster.start(0).unwrap();
    network.mount_in_a_while(1);
    until("it waits", || network.quorate("fleet status").contains("for node 2 to be mounted"));
    network.mount_in_a_while(2);
    network.heal();
    network.check(&committees);
}

#[test]
fn a_rebuild_waits_for_a_survivor_whose_disk_is_not_mounted() {
    let network = Network::up(9, 3);
    let mut committees = network.found_committees();
    committees.truncate(1);
    network.work(&mut committees);
    let charter = network.cluster.charter();
    let shard = committees[0].name().shard(charter.shards);
    let [a, b, survivor] = *charter.roster().founding_replicas(shard) else { panic!() };
    network.cut_power_and_unmount(&[a, b, survivor], &mut []);
    network.kill([a, b]);
    let order = |it: &str| {
        let line = format!("\"$0\" fleet {it} --key fleet/operator.key --yes 2>&1 || true");
        let settings = ["QUORATE_HOME=home", "QUORATE_CLUSTER=cluster.toml"];
        run("env", &[&settings[..], &["sh", "-c", &line, BINARY]].concat(), network.dir.path())
    };
    until("they are written off", || order(&format!("write-off {a},{b}")).contains("accepted: "));
    until("the order names the survivor", || {
        let said = order("rebuild --lost --timeout 3s");
        assert!(!said.contains(&format!("accepted: rebuild shard {shard} ")), "{said}");
        said.contains(&format!("node {survivor} may hold the history"))
    });
}
