//! New machines take the places of dead nodes.

mod lost_founders;

use crate::harness::{BINARY, Network, fleet_file, run, until};
use quorate_cluster::LocalCluster;
use quorate_protocol::fleet::Order;
use std::fs;
use std::process::{Command, Stdio};

#[test]
fn one_command_ends_a_power_cut_that_killed_most_of_a_shard_and_the_old_machine_stays_out() {
    let network = Network::up(7, 5);
    let mut committees = network.found_committees();
    network.work(&mut committees);
    // These have all that was acknowledged.
    network.quorate("fleet status --healthy --wait 90s");
    let clients = network.dir.path().join("cluster.toml");
    let old_clients = fs::read(&clients).unwrap();
    network.kill(0..7);
    (3..7).for_each(|id| network.cluster.start(id).unwrap());
    until("the status advises it", || {
        network.quorate("fleet status").contains("quorate cluster revive --dir DIR 0-2")
    });

    let awaits = |node| network.metric(node, r#"quorate_node_awaited{node="0"}"#) == Some(1.0);
    until("a metric names them", || (3..7).any(awaits));

    assert!(network.cluster.revive(&[0, 1, 2]).unwrap());
    fs::write(&clients, old_clients).unwrap();
    network.quorate("fleet status --healthy --wait 90s");
    network.check(&committees);
    committees.iter_mut().for_each(|it| it.may_sign_anew = true);
    network.work(&mut committees);
    for node in 0..3 {
        network.quorate(&format!("committee history c0 --via {node}"));
    }

    let mut old = Command::new(BINARY);
    old.args(["node", "--config", "removed/0/node.toml"]).current_dir(network.dir.path());
    // It never learnt of its successor, or of that one's ports.
    let contacts = fs::read_to_string(network.dir.path().join("removed/0/node.toml")).unwrap();
    let contacts = contacts.replace("contacts = ", "# contacts = ");
    fs::write(network.dir.path().join("removed/0/node.toml"), contacts).unwrap();
    let refused = || network.metric(3, "quorate_peer_refusals_total").unwrap();
    let (before, pid) = (refused(), network.cluster.pid(0));
    let mut old = old.stderr(Stdio::null()).spawn().unwrap();
    until("a peer refuses it", || refused() > before);
    network.work(&mut committees);
    old.kill().unwrap();
    old.wait().unwrap();
    assert_eq!(network.cluster.pid(0), pid);
    assert!(!network.log(0).contains("starting anew"), "{}", network.log(0));
    network.check(&committees);
}

/// Y393. The fleet committee cannot be read, since its shard waits for this very order.
#[test]
fn an_order_gets_its_epoch_although_the_first_status_has_none() {
    let network = Network::up(5, 5);
    let committees = network.found_committees();
    network.quorate("fleet status --healthy --wait 90s");
    network.kill(0..5);
    fs::remove_dir_all(network.data_dir(2)).unwrap();
    fs::create_dir(network.data_dir(2)).unwrap();
    network.quorate("node --config nodes/2/node.toml --accept-empty");
    [2, 4].into_iter().for_each(|id| network.cluster.start(id).unwrap());
    std::thread::scope(|scope| {
        let order = scope.spawn(|| network.cluster.order(Order::WriteOff { nodes: vec![1] }));
        for _ in 0..2 {
            let fleet = network.with_client(async |client| client.fleet().await.unwrap());
            assert!(fleet.order_epoch.is_none());
        }
        [0, 3].into_iter().for_each(|id| network.cluster.start(id).unwrap());
        order.join().unwrap().unwrap();
    });
    network.check_epochs(&committees);
}

/// The machines of a founding, with TLS and tokens, and orders that are signed in a file.
#[test]
fn a_founded_fleet_revives_a_node_from_a_fleet_file() {
    revive_from_a_fleet_file(false);
}

/// Y298. No machine of the fleet has heard of that node, so nothing may wait for it.
#[test]
fn so_it_does_while_another_machine_is_prepared_and_not_added() {
    revive_from_a_fleet_file(true);
}

fn revive_from_a_fleet_file(prepares: bool) {
    let dir = tempfile::tempdir().unwrap();
    let quorate = |line: &str| {
        let settings = ["QUORATE_HOME=home", "QUORATE_CLUSTER=net/cluster.toml", BINARY];
        run("env", &Vec::from_iter(settings.into_iter().chain(line.split(' '))), dir.path())
    };
    fs::write(dir.path().join("fleet.toml"), fleet_file("replicas = 3\nshards = 2", 3)).unwrap();
    quorate("cluster found fleet.toml --out net");
    let machine = dir.path().join("net/machines/127.0.0.1");
    let open = || LocalCluster::open(BINARY.as_ref(), &machine).unwrap();
    let network = Network::of(open(), tempfile::tempdir().unwrap());
    network.heal();
    if prepares {
        let more = fleet_file("", 1).replace("127.0.0.1", "127.0.0.2");
        fs::write(dir.path().join("more.toml"), more).unwrap();
        quorate("cluster prepare --dir net more.toml");
    }
    network.kill(0..3);
    (0..2).for_each(|id| network.cluster.start(id).unwrap());

    fs::write(dir.path().join("new.toml"), fleet_file("", 1)).unwrap();
    let said = quorate("cluster revive --dir net 2 --fleet new.toml");
    assert!(said.contains("quorate fleet revive net/reviving.json"), "{said}");
    open().start(2).unwrap();
    until("most nodes can take an order", || quorate("fleet status").contains("cluster revive"));
    quorate("fleet revive net/reviving.json --out order.json");
    quorate("sign order.json --key net/fleet/operator.key --yes");
    for _ in 0..2 {
        let said = quorate("submit order.json");
        assert!(said.contains("accepted: revive node 2"), "{said}");
        quorate("fleet status --healthy --wait 90s");
    }
}

/// The new machine is to have the old one's address, as a pod does.
#[test]
fn a_revival_asks_who_answers_at_the_old_address() {
    let dir = tempfile::tempdir().unwrap();
    let command = |line: &str| {
        format!("QUORATE_HOME=home QUORATE_CLUSTER=net/cluster.toml '{BINARY}' {line}")
    };
    let quorate = |line: &str| run("sh", &["-c", &command(line)], dir.path());
    let refusal = |line: &str| run("sh", &["-c", &format!("! {} 2>&1", command(line))], dir.path());
    let last = fleet_file("", 1);
    fs::write(dir.path().join("new.toml"), &last).unwrap();
    fs::write(dir.path().join("fleet.toml"), fleet_file("replicas = 3\nshards = 2", 2) + &last)
        .unwrap();
    quorate("cluster found fleet.toml --out net");
    let machine = dir.path().join("net/machines/127.0.0.1");
    let open = || LocalCluster::open(BINARY.as_ref(), &machine).unwrap();
    let network = Network::of(open(), tempfile::tempdir().unwrap());
    network.heal();

    // Node 2 listens for peers where none calls, and calls them where none listens.
    network.kill([2]);
    let (config, ports) =
        (machine.join("nodes/2/node.toml"), quorate_cluster::reserve_ports(2).unwrap());
    let mut settings: toml::Table = fs::read_to_string(&config).unwrap().parse().unwrap();
    let cut = format!(
        "peer_listen = '127.0.0.1:{}'\ndial = {{ 0 = '127.0.0.1:{1}', 1 = '127.0.0.1:{1}' }}",
        ports[0], ports[1]
    );
    settings.extend(cut.parse::<toml::Table>().unwrap());
    fs::write(&config, settings.to_string()).unwrap();
    run("cp", &["-a", "nodes/2", "old"], &machine);
    let start = || {
        open().start(2).unwrap();
        until("it answers", || network.with_client(async |client| client.reaches(2).await));
    };
    start();
    let prepare = "cluster revive --dir net 2 --fleet new.toml";
    let said = refusal(prepare);
    assert!(said.contains("node 2 still answers"), "{said}");

    network.kill([2]);
    quorate(prepare);
    let swap =
        || run("sh", &["-c", "mv nodes/2 other && mv old nodes/2 && mv other old"], &machine);
    swap();
    start();
    let order =
        "fleet revive net/reviving.json --key net/fleet/operator.key --yes --via 0 --timeout 90s";
    let said = refusal(order);
    assert!(said.contains("still answering: node 2"), "{said}");

    network.kill([2]);
    swap();
    start();
    assert!(quorate(order).contains("accepted: revive node 2"));
    quorate("fleet status --healthy --wait 90s");
}

/// Its peers no longer hear it, and it answers with a key that is not the roster's.
#[test]
fn a_node_that_still_runs_with_its_replaced_key_is_not_revived() {
    let dir = tempfile::tempdir().unwrap();
    let command = |line: &str| {
        format!("QUORATE_HOME=home QUORATE_CLUSTER=net/cluster.toml '{BINARY}' {line}")
    };
    let quorate = |line: &str| run("sh", &["-c", &command(line)], dir.path());
    let refusal = |line: &str| run("sh", &["-c", &format!("! {} 2>&1", command(line))], dir.path());
    let elsewhere = fleet_file("", 1).replace("127.0.0.1", "127.0.0.2");
    fs::write(dir.path().join("new.toml"), elsewhere).unwrap();
    fs::write(dir.path().join("fleet.toml"), fleet_file("replicas = 3\nshards = 2", 3)).unwrap();
    quorate("cluster found fleet.toml --out net");
    let machine = dir.path().join("net/machines/127.0.0.1");
    let open = || LocalCluster::open(BINARY.as_ref(), &machine).unwrap();
    let network = Network::of(open(), tempfile::tempdir().unwrap());
    network.heal();
    quorate("key generate other.key");
    let as_operator = "--key net/fleet/operator.key --yes --via 0 --timeout 90s";
    quorate(&format!("fleet rekey 2 other.pub {as_operator}"));
    until("its peers miss it", || {
        let status: serde_json::Value =
            serde_json::from_str(&quorate("fleet status --json --via 0")).unwrap();
        status["down"] == serde_json::json!([2])
    });
    let prepare = "cluster revive --dir net 2 --fleet new.toml";
    let said = refusal(prepare);
    assert!(said.contains("node 2 still answers"), "{said}");

    network.cluster.pause(2).unwrap();
    quorate(prepare);
    network.cluster.resume(2).unwrap();
    let said = refusal(&format!("fleet revive net/reviving.json {as_operator}"));
    assert!(said.contains("still answering: node 2"), "{said}");
}

#[test]
fn a_write_off_is_for_the_machine_that_its_signers_meant() {
    let network = Network::up(5, 3);
    let draft = |file: &str| {
        network.kill([4]);
        network.quorate(&format!("fleet write-off 4 --out {file} --timeout 90s"));
        network.quorate(&format!("sign {file} --key fleet/operator.key --yes"));
    };
    draft("old.json");
    assert!(network.cluster.revive(&[4]).unwrap());
    draft("new.json");
    let submit = format!("'{BINARY}' submit old.json --cluster cluster.toml --timeout 90s");
    let said =
        run("sh", &["-c", &format!("! QUORATE_HOME=home {submit} 2>&1")], network.dir.path());
    assert!(said.contains("does not name its present key"), "{said}");
    assert!(
        network.quorate("submit new.json --timeout 90s").contains("accepted: write off node 4")
    );
}
