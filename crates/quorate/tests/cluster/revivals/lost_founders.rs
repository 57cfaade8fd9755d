//! Most founders lose their disks after a growth, while their roster still witnesses a shard.

use crate::harness::{Network, until};
use quorate_cluster::Health;
use quorate_protocol::fleet::Order;
use quorate_protocol::{Name, NodeId};
use std::time::{Duration, Instant};

/// The newcomers are not started.
fn grow(network: &Network, count: u32) {
    let put = network.cluster.prepare(count).unwrap();
    network
        .cluster
        .order(Order::ChangeRoster { from_version: 0, put, remove: Vec::new() })
        .unwrap();
}

fn wipe(network: &Network, ids: &[NodeId]) {
    network.kill(ids.iter().copied());
    ids.iter().for_each(|id| std::fs::remove_dir_all(network.data_dir(*id)).unwrap());
}

/// The fleet waits and says why, also after those nodes restart, and goes on when it is told to.
fn assert_waits_for(network: &Network, lost: &[NodeId]) {
    for _ in 0..2 {
        network.cluster.start_all().unwrap();
        let mut since = None;
        until("the status has kept saying that it waits", || {
            let status = network.quorate("fleet status --timeout 90s");
            assert!(!status.starts_with("healthy"), "it went on without the disks: {status}");
            since = status.contains("--accept-empty").then(|| since.unwrap_or_else(Instant::now));
            since.is_some_and(|it| it.elapsed() > Duration::from_secs(4))
        });
        network.kill(lost.iter().copied());
    }
    for id in lost {
        network.quorate(&format!("node --config nodes/{id}/node.toml --accept-empty"));
    }
    network.heal();
}

#[test]
fn a_minority_of_the_fleet_that_is_most_of_its_founders_takes_no_epoch_with_it() {
    let network = Network::up(3, 3);
    let mut committees = network.found_committees();
    grow(&network, 4);
    network.kill([2]);
    network.work(&mut committees);
    wipe(&network, &[0, 1]);
    assert_waits_for(&network, &[0, 1]);
}

#[test]
fn nor_once_the_fleet_committees_shard_has_left_the_founders_roster() {
    let network = Network::up(6, 3);
    network.found_committees();
    let fleet = || network.with_client(async |client| client.fleet().await.unwrap());
    let shards = fleet().network.shards;
    let own = Name::fleet().shard(shards.len() as u32) as usize;
    let mut lost = Vec::from_iter((0..6).filter(|id| !shards[own].replicas.contains(id)));
    network.kill(lost[..2].iter().copied());
    grow(&network, 3);
    (6..9).for_each(|id| network.cluster.start(id).unwrap());
    until("the fleet committee's shard follows", || {
        let fleet = fleet();
        let replicas = fleet.reports.iter().flat_map(|it| &it.replicas);
        Health::of(&fleet).shards[own].is_sound()
            && replicas.filter(|it| it.shard as usize == own).all(|it| it.roster_version == 1)
    });
    lost.push(shards[own].replicas[0]);
    wipe(&network, &lost);
    assert_waits_for(&network, &lost);
}
