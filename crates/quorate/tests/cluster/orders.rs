//! Orders to the fleet, and the status that advises them.

use crate::harness::{BINARY, Network, fleet_file, run, until};
use crate::starts::Copy;
use quorate_cluster::{Health, LocalCluster, reserve_ports};
use quorate_protocol::fleet::{Node, Order, Roster, SignedOrder};
use quorate_protocol::{Endorsement, MAX_EXACT_NUMBER};
use std::fs;
use std::process::Command;
use std::time::Duration;

#[test]
fn a_retired_fleet_key_writes_off_nobody_after_a_disk_is_replaced() {
    write_off_with_a_retired_key(false);
}

/// That node does not know of its loss, so only what it remembers of the fleet's epoch stops the order.
#[test]
fn a_retired_fleet_key_writes_off_nobody_after_a_disk_goes_back() {
    write_off_with_a_retired_key(true);
}

/// Three nodes of five hold the rotation. One loses its disk, and the order names the others.
fn write_off_with_a_retired_key(has_old_disk: bool) {
    let network = Network::up(5, 5);
    let disk = network.data_dir(2);
    if has_old_disk {
        network.kill([2]);
        run("cp", &["-a", disk.to_str().unwrap(), "old"], network.dir.path());
        network.heal();
    }
    network.kill([3, 4]);
    network.quorate("key generate ann.key");
    network.quorate("rotation propose fleet --remove operator --add ann.pub --approve --key fleet/operator.key --key ann.key --yes");
    assert!(network.quorate("committee show fleet").contains("epoch 2"));
    network.kill(0..3);
    if has_old_disk {
        network.roll_back_unnoticed(2, "old");
    } else {
        fs::remove_dir_all(&disk).unwrap();
    }
    (2..5).for_each(|id| network.cluster.start(id).unwrap());
    let fleet = || network.with_client(async |client| client.via(3).fleet().await.unwrap());
    until("the three report", || fleet().reports.len() == 3);

    let mut order = SignedOrder::unsigned(
        Order::WriteOff { nodes: vec![0, 1] },
        network.cluster.charter().fleet_genesis().hash(),
        MAX_EXACT_NUMBER,
    );
    let retired = &network.cluster.fleet_keys().unwrap()[0];
    order.approvals.push(Endorsement::new(retired, &order.message()));
    let answer = network.with_client(async |client| {
        client.via(3).with_deadline(Duration::from_secs(4)).order(order).await
    });
    assert!(answer.is_err(), "{answer:?}");
    network.heal();
    assert!(fleet().network.written_off.is_empty());
}

#[test]
fn a_fleet_is_not_healthy_while_a_node_has_an_expired_certificate() {
    let dir = tempfile::tempdir().unwrap();
    let root = dir.path().to_owned();
    fs::write(root.join("fleet.toml"), fleet_file("replicas = 3\nshards = 1", 3)).unwrap();
    run(BINARY, &["cluster", "found", "fleet.toml", "--out", "net"], &root);
    let machine = root.join("net/machines/127.0.0.1");
    let key = rcgen::KeyPair::generate().unwrap();
    let mut wanted = rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap();
    wanted.not_after = rcgen::date_time_ymd(2021, 1, 1);
    fs::write(machine.join("old.pem"), wanted.self_signed(&key).unwrap().pem()).unwrap();
    fs::write(machine.join("old.key"), key.serialize_pem()).unwrap();
    run("sed", &["-i", r"s/server\./old./", "nodes/2/node.toml"], &machine);
    let network = Network::of(LocalCluster::open(BINARY.as_ref(), &machine).unwrap(), dir);
    network.heal();
    let health = || Health::of(&network.with_client(async |it| it.via(0).fleet().await.unwrap()));
    until("the status names it", || health().bad_certificate == [2]);
    assert!(!health().healthy);
}

#[test]
fn a_cluster_grows_after_one_of_its_nodes_was_voted_out() {
    let network = Network::up(3, 3);
    network.cluster.grow(1).unwrap();
    network.quorate("fleet remove 3 --key fleet/operator.key --yes");
    network.quorate("fleet status --healthy --wait 90s");
    assert_eq!(network.cluster.grow(1).unwrap(), [4]);
    network.quorate("cluster remove --dir . 3");
    assert!(network.quorate("cluster up --dir .").starts_with("4 nodes serve"));
}

#[test]
fn a_large_node_number_costs_nothing_and_the_last_ones_are_refused() {
    let network = Network::up(3, 3);
    let add = |id| {
        let key = quorate_crypto::SecretKey::from_seed([9; 32]).public_key();
        let address = |port| format!("127.0.0.1:{port}");
        let [peer_address, client_address] =
            <[_; 2]>::try_from(reserve_ports(2).unwrap()).unwrap().map(address);
        let node = Node { id, key, peer_address, client_address, zone: String::new() };
        network.cluster.order(Order::ChangeRoster {
            from_version: 0,
            put: vec![node],
            remove: vec![],
        })
    };
    let refusal = add(u32::MAX - 1).unwrap_err().to_string();
    assert!(refusal.contains("too few numbers"), "{refusal}");
    add(2_000_000_000).unwrap();
    let fleet = || network.with_client(async |client| client.fleet().await.unwrap());
    until("the status has it", || fleet().network.nodes.len() == 4);
    network.quorate("fleet remove 2000000000 --key fleet/operator.key --yes --timeout 60s");
    network.quorate("fleet status --healthy --wait 90s");
    network.quorate("fleet backup --out backup --timeout 60s");
    let root = tempfile::tempdir().unwrap();
    let restored = root.path().join("restored");
    network.quorate(&format!("cluster restore --from backup --dir {}", restored.display()));
}

#[test]
fn a_fleet_that_outlives_any_zone_refuses_to_grow_so_unevenly_that_it_would_not() {
    let dir = tempfile::tempdir().unwrap();
    let up = "cluster up --dir . --nodes 3 --replicas 3 --shards 4 --zones 3 --threads 1";
    run(BINARY, &Vec::from_iter(up.split(' ')), dir.path());
    let network = Network::of(LocalCluster::open(BINARY.as_ref(), dir.path()).unwrap(), dir);
    network.heal();
    let zone = network.cluster.charter().nodes[0].zone.clone();
    let joining = network.cluster.prepare(6).unwrap();
    let put = Vec::from_iter(joining.iter().map(|it| Node { zone: zone.clone(), ..it.clone() }));
    let order = Order::ChangeRoster { from_version: 0, put, remove: vec![] };
    let refusal = network.cluster.order(order).unwrap_err().to_string();
    assert!(refusal.contains(&format!("the zone {zone} would hold most")), "{refusal}");
}

#[test]
fn a_shard_that_one_zone_has_most_of_does_not_let_a_growth_crowd_the_others() {
    let dir = tempfile::tempdir().unwrap();
    let up = "cluster up --dir . --nodes 9 --replicas 3 --shards 6 --zones 3 --threads 1";
    run(BINARY, &Vec::from_iter(up.split(' ')), dir.path());
    let network = Network::of(LocalCluster::open(BINARY.as_ref(), dir.path()).unwrap(), dir);
    network.heal();
    let removal = Order::ChangeRoster { from_version: 0, put: vec![], remove: vec![5, 8] };
    network.cluster.order(removal.allowing_a_fatal_zone().unwrap()).unwrap();
    network.cluster.remove(&[5, 8]).unwrap();
    let old = network.cluster.charter().roster().apply(&removal).unwrap();
    let (zone, joining) = (&old.nodes()[0].zone, network.cluster.prepare(3).unwrap());
    let put = Vec::from_iter(joining.iter().map(|it| Node { zone: zone.clone(), ..it.clone() }));
    let order = Order::ChangeRoster { from_version: 1, put, remove: vec![] };
    let crowded = |roster: &Roster| roster.all_crowded(roster.nodes(), Node::zone).count();
    assert!((1..crowded(&old.apply(&order).unwrap())).contains(&crowded(&old)));
    let refusal = network.cluster.order(order).unwrap_err().to_string();
    assert!(refusal.contains("would hold most of a shard"), "{refusal}");

    // The smallest zone can still catch up.
    let small = &old.node(2).unwrap().zone;
    let put = Vec::from_iter(joining.iter().map(|it| Node { zone: small.clone(), ..it.clone() }));
    network.cluster.order(Order::ChangeRoster { from_version: 1, put, remove: vec![] }).unwrap();
}

#[test]
fn a_growth_that_is_refused_leaves_no_node_behind() {
    let network = Network::up(3, 3);
    network.quorate("key generate ann.key");
    network.quorate("rotation propose fleet --remove operator --add ann.pub --approve --key fleet/operator.key --key ann.key --yes");
    let path = |name| network.dir.path().join(name);
    let read = |name| fs::read_to_string(path(name)).unwrap();
    let before = read("cluster.toml");
    network.cluster.grow(2).unwrap_err();
    assert_eq!(read("cluster.toml"), before);
    assert_eq!(read("contacts.json").matches("ed25519:").count(), 3);
    assert_eq!((network.cluster.ids(), path("nodes/3").exists()), (vec![0, 1, 2], false));

    fs::rename(path("ann.key"), path("fleet/operator.key")).unwrap();
    assert_eq!(network.cluster.grow(1).unwrap(), [3]);
}

#[test]
fn a_refused_growth_that_keeps_its_nodes_says_how_to_drop_them() {
    let network = Network::up(3, 3);
    network.quorate("key generate ann.key");
    network.quorate("rotation propose fleet --remove operator --add ann.pub --approve --key fleet/operator.key --key ann.key --yes");
    network.cluster.stop(2).unwrap();
    let refusal = format!("{:#}", network.cluster.grow(2).unwrap_err());
    assert!(refusal.contains("`quorate cluster remove 3 4`"), "{refusal}");
    network.cluster.remove(&[3, 4]).unwrap();
    network.heal();
    assert_eq!(network.cluster.ids(), [0, 1, 2]);
}

#[test]
fn a_refused_growth_keeps_its_nodes_if_an_old_one_has_read_of_them() {
    refuse_a_growth_while_node_2_starts(|cluster| cluster.start(2).unwrap());
}

#[test]
fn a_refused_growth_keeps_its_nodes_if_one_under_a_service_manager_has_read_of_them() {
    refuse_a_growth_while_node_2_starts(|cluster| {
        let config = cluster.node(2).unwrap().config;
        Copy(Command::new(BINARY).args(["node", "--config"]).arg(config).spawn().unwrap())
    });
}

fn refuse_a_growth_while_node_2_starts<T>(start: impl FnOnce(&LocalCluster) -> T) {
    let network = Network::up(3, 3);
    network.quorate("key generate ann.key");
    network.quorate("rotation propose fleet --remove operator --add ann.pub --approve --key fleet/operator.key --key ann.key --yes");
    let cluster = &network.cluster;
    cluster.stop(2).unwrap();
    // This lock keeps the newcomers from starting, and then the pause keeps the order from an answer.
    let gate = fs::File::open(network.dir.path().join("nodes")).unwrap();
    gate.lock().unwrap();
    let service = std::thread::scope(|scope| {
        let growth = scope.spawn(|| cluster.grow(2));
        until("the newcomers are listed", || cluster.ids().len() == 5);
        [0, 1].into_iter().for_each(|id| cluster.pause(id).unwrap());
        gate.unlock().unwrap();
        let service = start(cluster);
        [0, 1].into_iter().for_each(|id| cluster.resume(id).unwrap());
        growth.join().unwrap().unwrap_err();
        service
    });
    assert_eq!(cluster.ids().len(), 5);
    [0, 1].into_iter().for_each(|id| cluster.kill(id).unwrap());
    [0, 1].into_iter().for_each(|id| cluster.start(id).unwrap());
    network.quorate("fleet status --healthy --wait 90s");
    drop(service);
    [1, 2].into_iter().for_each(|id| cluster.kill(id).unwrap());
    [1, 2].into_iter().for_each(|id| cluster.start(id).unwrap());
    network.quorate("fleet status --healthy --wait 90s");
}

#[test]
fn two_growths_at_once_take_turns() {
    let network = Network::up(3, 3);
    let grow = || LocalCluster::open(BINARY.as_ref(), network.dir.path())?.grow(1);
    let joined =
        std::thread::scope(|scope| [(); 2].map(|()| scope.spawn(grow)).map(|it| it.join()));
    let status = network.quorate("fleet status --healthy --wait 90s");
    // The first handle does not know the new nodes, so it would leave them running.
    network.quorate("cluster down --dir .");
    let mut joined = joined.map(|it| it.unwrap().unwrap());
    joined.sort();
    assert_eq!(joined, [[3], [4]]);
    assert!(status.contains("5 of 5 nodes up"), "{status}");
}

#[test]
fn a_node_does_not_start_with_a_limit_that_would_serve_nobody() {
    let dir = tempfile::tempdir().unwrap();
    LocalCluster::found(BINARY.as_ref(), dir.path(), &Default::default()).unwrap();
    let path = dir.path().join("nodes/0/node.toml");
    let sound = fs::read_to_string(&path).unwrap();
    for name in ["connections", "in_flight", "reply_bytes"] {
        fs::write(&path, format!("{sound}\n[limits]\n{name} = 0\n")).unwrap();
        let start = format!("! timeout 60 '{BINARY}' node --config nodes/0/node.toml 2>&1");
        let said = run("sh", &["-c", &start], dir.path());
        assert!(said.contains(&format!("`limits.{name}` must be at least")), "{said}");
    }
}
