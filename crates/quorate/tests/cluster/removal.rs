//! A node that was voted out stays out, and says so. Replacing or writing off nodes never strands the rest.

use crate::damage::spoil_ledger;
use crate::harness::{BINARY, Network, PATIENCE, run, until};
use quorate_cluster::{Health, LocalCluster, LocalOptions};
use quorate_protocol::NodeId;
use std::fs;

const REMOVED: NodeId = 3;

impl Network {
    /// Leaves the node's files and its process alone, as `quorate fleet remove` does.
    fn vote_out(&self, id: NodeId) {
        let before =
            self.with_client(async |client| client.fleet().await.unwrap().network.roster_version);
        self.quorate(&format!("fleet remove {id} --key fleet/operator.key --yes"));
        until("the shards have left it", || {
            let fleet = self.with_client(async |client| client.via(0).fleet().await.unwrap());
            let health = Health::of(&fleet);
            health.healthy && health.roster_version > before
        });
    }

    fn assert_told_and_silent(&self, id: NodeId) {
        until("it says so", || self.log(id).contains("this node was removed from the fleet"));
        until("it has started", || self.metric(id, "quorate_replicas").is_some());
        for path in ["/v1/committees", "/v1/committees/c0", "/v1/fleet"] {
            let response = self.get(id, path);
            assert!(response.starts_with("HTTP/1.1 503"), "{response}");
            assert!(response.contains("was removed from the fleet"), "{response}");
        }
        assert!(self.get(id, "/readyz").starts_with("HTTP/1.1 503"));
        until("it is cut off", || self.metric(id, "quorate_peer_connections") == Some(0.0));
    }
}

#[test]
fn the_highest_number_stays_out_when_its_peers_restart() {
    let network = Network::up(3, 3);
    network.cluster.grow(1).unwrap();
    let mut committees = network.found_committees();
    network.kill([REMOVED]);
    network.vote_out(REMOVED);
    for id in 0..REMOVED {
        network.cluster.stop(id).unwrap();
        network.cluster.start(id).unwrap();
        network.cluster.wait_until_serving(PATIENCE).unwrap();
    }

    // It was down throughout, so it can only hear of its removal from those who refuse it.
    network.cluster.start(REMOVED).unwrap();
    network.assert_told_and_silent(REMOVED);
    assert_eq!(network.metric(REMOVED, "quorate_peer_connections_total"), Some(0.0));
    assert!(network.get(REMOVED, "/v1/network").starts_with("HTTP/1.1 503"));
    assert!(network.quorate("cluster up --dir .").starts_with("3 nodes serve"));
    network.work(&mut committees);

    network.cluster.remove(&[REMOVED]).unwrap();
    network.check(&committees);
}

#[test]
fn a_founder_stays_out_when_its_peers_lose_their_disks_or_get_old_ones() {
    let network = Network::up(4, 3);
    network.found_committees();
    network.kill([0]);
    run("cp", &["-R", "nodes/0/data", "backup"], network.dir.path());
    network.heal();
    network.kill([REMOVED]);
    network.vote_out(REMOVED);
    for id in [0, 1] {
        let path = network.dir.path().join(format!("nodes/{id}/node.peers.json"));
        let removed_key = network.cluster.charter().nodes[REMOVED as usize].key.to_string();
        until("it has taken note", || {
            fs::read_to_string(&path).is_ok_and(|noted| !noted.contains(&removed_key))
        });
    }

    // Every replica that runs now believes in the charter's roster.
    network.kill(0..3);
    fs::remove_dir_all(network.data_dir(1)).unwrap();
    network.roll_back_unnoticed(0, "backup");
    [0, 1, REMOVED].into_iter().for_each(|id| network.cluster.start(id).unwrap());
    network.assert_told_and_silent(REMOVED);
    assert_eq!(network.metric(REMOVED, "quorate_peer_connections_total"), Some(0.0));
}

#[test]
fn a_running_node_hands_over_its_shards_and_then_serves_nothing() {
    let network = Network::up(4, 3);
    let mut committees = network.found_committees();
    network.work_during(&mut committees, || {
        network.quorate(&format!("fleet remove {REMOVED} --key fleet/operator.key --yes"));
    });
    network.assert_told_and_silent(REMOVED);
    network.quorate("fleet status --healthy --wait 90s");
    network.kill([REMOVED, 0]);
    network.check(&committees);
}

#[test]
fn a_new_node_refuses_a_removed_founder_before_it_has_heard_from_the_fleet() {
    let network = Network::up(4, 3);
    network.kill([REMOVED]);
    network.vote_out(REMOVED);
    network.cluster.prepare(1).unwrap();
    network.kill(0..REMOVED);

    // Finding none of its old peers, the founder turns to its contacts, which now list the new node.
    [4, REMOVED].into_iter().for_each(|id| network.cluster.start(id).unwrap());
    network.assert_told_and_silent(REMOVED);
    assert_eq!(network.metric(4, "quorate_peer_connections_total"), Some(0.0));
}

#[test]
fn a_founder_that_was_down_while_all_the_others_were_replaced_joins_again() {
    outlive_the_others(false, None);
}

#[test]
fn a_founder_that_knows_nobody_is_lent_the_record_that_its_ledger_lacks() {
    outlive_the_others(true, None);
}

/// Y443.
#[test]
fn a_founder_that_also_missed_an_order_of_leading_zones_joins_again() {
    outlive_the_others(false, Some("leading-zones zone-0"));
}

fn outlive_the_others(is_damaged: bool, order: Option<&str>) {
    let network = Network::up(4, 3);
    let mut committees = network.found_committees();
    let name = committees[0].name();
    let first = network.with_client(async |client| client.committee(name).await.unwrap());
    network.work(&mut committees);
    network.kill([0]);
    if is_damaged {
        spoil_ledger(&network, 0, first.epoch.config().members[0].key.as_bytes());
    }
    if let Some(order) = order {
        network.quorate(&format!("fleet {order} --key fleet/operator.key --yes"));
    }
    // On a machine of its own, nobody would keep its contacts up to date.
    run("cp", &["contacts.json", "old.json"], network.dir.path());
    run("sed", &["-i", "s/contacts.json/old.json/", "nodes/0/node.toml"], network.dir.path());
    let joining = network.cluster.prepare(3).unwrap();
    joining.iter().for_each(|node| network.cluster.start(node.id).unwrap());
    fs::write(network.dir.path().join("new.json"), serde_json::to_vec(&joining).unwrap()).unwrap();
    network.quorate("fleet add new.json --key fleet/operator.key --yes");
    network.quorate("fleet remove 1-3 --key fleet/operator.key --yes");
    until("no shard needs them", || (1..4).all(|id| network.log(id).contains("was removed")));
    network.kill(1..4);

    network.cluster.start(0).unwrap();
    network.quorate("fleet status --healthy --wait 60s");
    network.work(&mut committees);
}

#[test]
fn a_frozen_fleet_committee_brings_its_shards_back_and_orders_nothing_else() {
    let network = Network::up(6, 3);
    let signed = |command: &str| format!("{command} --key fleet/operator.key --yes");
    network.quorate(&signed("rotation propose fleet --freeze --approve"));
    let map = network.with_client(async |client| client.fleet().await.unwrap().network);
    let shard = quorate_protocol::Name::fleet().shard(map.shards.len() as u32);
    let dead = &map.shards[shard as usize].replicas[..2];
    network.kill(network.cluster.ids());
    for id in network.cluster.ids().into_iter().filter(|id| !dead.contains(id)) {
        network.cluster.start(id).unwrap();
    }
    until("status names them", || network.quorate("fleet status").contains("fleet write-off"));
    network.quorate(&signed(&format!("fleet write-off {},{}", dead[0], dead[1])));
    until("status advises it", || network.quorate("fleet status").contains("fleet rebuild"));
    network.quorate(&signed("fleet rebuild --lost"));
    network.quorate("fleet status --wait 60s");

    let order = signed("fleet retention 90days");
    let refused = format!("! QUORATE_HOME=home '{BINARY}' {order} --cluster cluster.toml 2>&1");
    assert!(run("sh", &["-c", &refused], network.dir.path()).contains("frozen"));
    network.quorate(&signed("rotation propose fleet --unfreeze --approve"));
    network.quorate(&order);
}

#[test]
fn one_node_that_takes_the_others_for_removed_removes_nobody() {
    let network = Network::up(5, 5);
    let mut committees = network.found_committees();
    let path = network.dir.path().join("nodes/4/node.peers.json");
    let sound = fs::read_to_string(&path).unwrap();
    let damaged = sound.replace(r#""next_node":0"#, r#""next_node":4"#);
    assert_ne!(damaged, sound);

    network.kill([4]);
    fs::write(&path, &damaged).unwrap();
    network.heal();
    assert!(network.log(4).contains("node.peers.json: it is damaged"), "{}", network.log(4));

    // An earlier release wrote no checksum, so there the node believes it.
    let mut unchecked: serde_json::Value = serde_json::from_str(&damaged).unwrap();
    unchecked.as_object_mut().unwrap().remove("checksum");
    network.kill([4]);
    fs::write(&path, unchecked.to_string()).unwrap();
    network.cluster.start(4).unwrap();
    let is_refused = |id| network.log(id).contains("the caller was removed");
    until("it has refused the others", || (0..4).all(is_refused));
    network.work(&mut committees);

    network.kill([4]);
    fs::remove_file(&path).unwrap();
    network.heal();
    network.check(&committees);
}

#[test]
fn no_power_cut_brings_back_the_need_for_removed_nodes_once_the_fleet_is_healthy() {
    cut_power_after("fleet status --healthy --wait 180s");
}

#[test]
fn no_power_cut_brings_back_the_need_for_removed_nodes_that_could_be_wiped() {
    cut_power_after("fleet can-stop --wipe 0-2 --wait 180s");
}

/// Half of the nodes are removed, and never run again once `leave` has passed.
fn cut_power_after(leave: &str) {
    let dir = tempfile::tempdir().unwrap();
    let options = LocalOptions { nodes: 6, replicas: 3, shards: Some(8), ..Default::default() };
    let cluster = LocalCluster::found(BINARY.as_ref(), dir.path(), &options).unwrap();
    fs::write(dir.path().join("slow.c"), include_str!("slow_witness.c")).unwrap();
    run("cc", &["-shared", "-fPIC", "-o", "slow.so", "slow.c"], dir.path());
    let slow = vec![("LD_PRELOAD", dir.path().join("slow.so").into())];
    (0..6).for_each(|id| cluster.set_environment(id, slow.clone()));
    let network = Network::of(cluster, dir);
    network.heal();
    network.quorate("fleet remove 0-2 --key fleet/operator.key --yes");
    network.quorate(leave);

    (0..6).for_each(|id| network.cluster.pause(id).unwrap());
    network.kill((0..6).rev());
    for id in 3..6 {
        network.cluster.set_environment(id, Vec::new());
        network.cluster.start(id).unwrap();
    }
    network.cluster.wait_until_serving(PATIENCE).unwrap();
}

/// Returns the replicas of one shard, which were removed while it was down. None of them runs.
fn left_with_an_older_roster() -> (Network, [NodeId; 3]) {
    let network = Network::up(6, 3);
    let fleet = || network.with_client(async |client| client.fleet().await.unwrap());
    let shards = fleet().network.shards;
    let own = quorate_protocol::Name::fleet().shard(shards.len() as u32) as usize;
    let is_apart = |id: &NodeId| !shards[own].replicas.contains(id);
    let other = shards.iter().find(|it| it.replicas.iter().all(is_apart)).expect("two cells");
    let [a, b, c] = other.replicas[..] else { panic!("three replicas") };
    network.kill([a, b]);
    network.quorate(&format!("fleet remove {a},{b},{c} --key fleet/operator.key --yes"));
    until("the fleet committee's shard follows", || Health::of(&fleet()).shards[own].is_sound());
    network.kill([c]);
    fs::remove_dir_all(network.data_dir(c)).unwrap();
    (network, [a, b, c])
}

#[test]
fn a_rebuild_does_not_say_that_no_shard_is_lost_while_its_witnesses_cannot_tell() {
    let (network, [a, b, c]) = left_with_an_older_roster();
    let signed = "--key fleet/operator.key --yes";
    // A write-off must be heard by most of the older roster.
    network.cluster.start(c).unwrap();
    network.quorate(&format!("fleet write-off {a},{b} {signed}"));
    network.kill([c]);
    let rebuild = format!("'{BINARY}' fleet rebuild --lost {signed} --cluster cluster.toml");
    let script = format!("QUORATE_HOME=home {rebuild} 2>&1; echo exit $?");
    let said = run("sh", &["-c", &script], network.dir.path());
    assert!(said.contains("exit 6"), "{said}");
}

#[test]
fn no_write_off_takes_the_majority_of_a_roster_that_still_witnesses_a_shard() {
    let (network, [a, b, c]) = left_with_an_older_roster();
    let signed = |command: &str| format!("{command} --key fleet/operator.key --yes");
    let order = signed(&format!("fleet write-off {a},{b},{c}"));
    let refused = format!("! QUORATE_HOME=home '{BINARY}' {order} --cluster cluster.toml 2>&1");
    let said = run("sh", &["-c", &refused], network.dir.path());
    assert!(said.contains("no majority of roster version 0"), "{said}");

    network.accept_empty(c);
    network.cluster.start(c).unwrap();
    network.quorate(&signed(&format!("fleet write-off {a},{b}")));
    until("status advises it", || network.quorate("fleet status").contains("fleet rebuild"));
    network.quorate(&signed("fleet rebuild --lost"));
    network.quorate("fleet status --healthy --wait 90s");
}

/// Half of the older roster is down, and those three could go on with either node that is named.
#[test]
fn a_write_off_waits_for_most_of_an_older_roster_and_the_status_leads_out() {
    let (network, [a, b, c]) = left_with_an_older_roster();
    let signed = |command: &str| format!("{command} --key fleet/operator.key --yes");
    let order = signed(&format!("fleet write-off {a},{b}"));
    let script = format!(
        "QUORATE_HOME=home '{BINARY}' {order} --timeout 15s --cluster cluster.toml 2>&1; echo exit $?"
    );
    let said = run("sh", &["-c", &script], network.dir.path());
    assert!(said.ends_with("exit 6\n"), "{said}");
    let says = |words| network.quorate("fleet status --timeout 90s").contains(words);
    until("the status says why", || says("an older roster has no majority"));
    let fleet = network.with_client(async |client| client.fleet().await.unwrap());
    assert!(fleet.network.written_off.is_empty());

    network.accept_empty(c);
    network.cluster.start(c).unwrap();
    network.quorate(&order);
    until("the status advises it", || says("fleet rebuild"));
    network.quorate(&signed("fleet rebuild --lost"));
    network.quorate("fleet status --healthy --wait 90s");
}

#[test]
fn no_node_counts_on_a_prepared_one_that_was_removed() {
    let network = Network::up(3, 3);
    network.cluster.prepare(1).unwrap();
    network.cluster.stop(2).unwrap();
    network.cluster.start(2).unwrap();
    network.quorate("fleet status --healthy --wait 90s");
    network.cluster.remove(&[3]).unwrap();
    let said = network.quorate("fleet status --healthy --wait 90s");
    assert!(!said.contains("a power cut would wait for them"), "{said}");
}

#[test]
fn a_prepared_node_that_is_removed_is_not_trusted_and_leaves_its_number_free() {
    let network = Network::up(3, 3);
    let home = network.dir.path();
    let prepared = network.cluster.prepare(1).unwrap().remove(0);
    network.cluster.remove(&[3]).unwrap();
    let clients = std::fs::read_to_string(home.join("cluster.toml")).unwrap();

    assert_eq!(network.cluster.grow(1).unwrap(), [3]);
    network.cluster.remove(&[3]).unwrap();
    assert_eq!(std::fs::read_dir(home.join("removed")).unwrap().count(), 2);
    assert!(!clients.contains(&prepared.key.to_string()), "{clients}");
    let clients = quorate_client::ClusterFile::load(home.join("cluster.toml")).unwrap();
    assert_eq!(clients.nodes.len(), 4, "the node that did join has signed receipts");
    assert_eq!(clients.retired_keys, []);
}
