//! Clusters of real node processes, on real disks and sockets.

mod blank_witnesses;
mod certificates;
mod commands;
mod cutoffs;
mod damage;
mod harness;
mod inboxes;
mod keys;
#[cfg(feature = "outside-tools")]
mod monitoring;
mod mounts;
mod orders;
mod prometheus;
mod readiness;
mod reload;
mod removal;
mod revivals;
mod rolling;
mod sectors;
mod settings;
mod sizes;
mod starts;
mod sweeps;
mod tenants;
mod upgrades;
mod zones;

use harness::{Network, run, until};
use quorate_protocol::Request;
use quorate_protocol::fleet::Order;
use std::fs;

#[test]
fn killing_any_two_of_five_loses_nothing() {
    let network = Network::up(5, 5);
    let mut committees = network.found_committees();
    for pair in (0..5).flat_map(|first| (0..first).map(move |second| [first, second])) {
        network.work_during(&mut committees, || network.kill(pair));
        network.check(&committees);
        network.heal();
    }
    network.check(&committees);
}

#[test]
fn killing_all_five_loses_nothing() {
    let network = Network::up(5, 5);
    let mut committees = network.found_committees();
    committees.iter_mut().for_each(|committee| committee.may_sign_anew = true);
    for _ in 0..3 {
        network.work(&mut committees);
        network.work_during(&mut committees, || {
            network.kill(0..5);
            network.cluster.start_all().unwrap();
        });
        network.check(&committees);
        network.heal();
    }
}

#[test]
fn a_wiped_and_a_rolled_back_node_catch_up_and_then_carry_the_cluster() {
    let network = Network::up(5, 5);
    let mut committees = network.found_committees();
    network.work(&mut committees);
    network.kill([1]);
    run("cp", &["-R", "nodes/1/data", "backup"], network.dir.path());
    network.heal();
    network.work(&mut committees);

    network.kill([0, 1]);
    fs::remove_dir_all(network.data_dir(0)).unwrap();
    network.roll_back_unnoticed(1, "backup");
    network.cluster.start_all().unwrap();
    network.check(&committees);
    network.heal();

    network.kill([3, 4]);
    network.work(&mut committees);
    network.check(&committees);
}

#[test]
fn any_of_fifteen_nodes_reads_a_committee_that_it_does_not_host() {
    let network = Network::up(15, 5);
    let mut committees = network.found_committees();
    network.work(&mut committees);
    network.check(&committees);
    network.with_client(async |client| {
        let committee = committees[0].name();
        let shards = client.network().await.unwrap().shards;
        let hosts = &shards[committee.shard(shards.len() as u32) as usize].replicas;
        let stranger = (0..15).find(|node| !hosts.contains(node)).unwrap();
        let response = client.via(stranger).call(Request::Committee { committee }).await;
        assert!(response.answer.is_ok() && hosts.contains(&response.served_by), "{response:?}");
    });
}

#[test]
fn a_rolling_restart_hands_over_every_shard() {
    let network = Network::up(5, 5);
    let mut committees = network.found_committees();
    network.work_during(&mut committees, || {
        for id in 0..5 {
            network.cluster.stop(id).unwrap();
            let log = network.log(id);
            assert!(
                log.ends_with("stopped\n") && !log.contains("no other node took over"),
                "{log}"
            );
            network.cluster.start(id).unwrap();
            network.cluster.wait_until_serving(harness::PATIENCE).unwrap();
        }
    });
    network.check(&committees);
}

#[test]
fn a_node_is_refused_until_it_is_voted_in() {
    let network = Network::up(3, 3);
    let mut committees = network.found_committees();
    let joining = network.cluster.prepare(1).unwrap();
    network.cluster.start(3).unwrap();
    until("node 3 is refused", || network.log(3).contains("is not in the roster"));
    assert!(network.get(3, "/v1/committees/c0").starts_with("HTTP/1.1 503"));

    network.cluster.admit(joining).unwrap();
    network.work(&mut committees);
    network.check(&committees);
}

#[test]
fn a_cluster_grows_and_shrinks_until_no_founder_is_left() {
    let network = Network::up(3, 3);
    let mut committees = network.found_committees();
    network.work_during(&mut committees, || {
        assert_eq!(network.cluster.grow(4).unwrap(), [3, 4, 5, 6])
    });
    network.work_during(&mut committees, || network.cluster.remove(&[0, 1, 2]).unwrap());
    network.check(&committees);

    // Neither of these can learn anything from the charter's nodes.
    network.kill([3]);
    fs::remove_dir_all(network.data_dir(3)).unwrap();
    network.heal();
    network.cluster.grow(1).unwrap();
    network.work(&mut committees);
    network.check(&committees);

    network.kill(network.cluster.ids());
    network.heal();
    network.check(&committees);
}

#[test]
fn a_write_off_lets_the_others_restart_and_stops_the_node_for_good() {
    let network = Network::up(5, 5);
    let mut committees = network.found_committees();
    network.work(&mut committees);
    network.kill([4]);
    network.cluster.order(Order::WriteOff { nodes: vec![4] }).unwrap();
    network.kill(0..4);
    (0..4).for_each(|id| network.cluster.start(id).unwrap());
    network.check(&committees);

    network.cluster.start(4).unwrap();
    until("node 4 exits", || network.cluster.pid(4).is_none());
    assert!(network.log(4).contains("written this node off"), "{}", network.log(4));
}
