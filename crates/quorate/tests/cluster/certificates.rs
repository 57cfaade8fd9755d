//! What the status says of certificates that are in date.

use crate::harness::{BINARY, Network, fleet_file, run, until};
use quorate_client::ClusterFile;
use quorate_cluster::LocalCluster;
use std::{fs, net::TcpListener};

#[test]
fn a_fleet_is_not_healthy_while_a_node_has_a_certificate_of_another_authority_or_host() {
    let dir = tempfile::tempdir().unwrap();
    let root = dir.path().to_owned();
    fs::write(root.join("fleet.toml"), fleet_file("replicas = 3\nshards = 1", 3)).unwrap();
    run(BINARY, &["cluster", "found", "fleet.toml", "--out", "net"], &root);
    let machine = root.join("net/machines/127.0.0.1");
    for (id, host) in [(1, "elsewhere.invalid"), (2, "127.0.0.1")] {
        let own = rcgen::generate_simple_self_signed([host.into()]).unwrap();
        fs::write(machine.join(format!("own{id}.pem")), own.cert.pem()).unwrap();
        fs::write(machine.join(format!("own{id}.key")), own.signing_key.serialize_pem()).unwrap();
        let (edit, config) = (format!(r"s/server\./own{id}./"), format!("nodes/{id}/node.toml"));
        run("sed", &["-i", &edit, &config], &machine);
    }
    // So only the name is wrong with that one.
    run("sh", &["-c", "cat own1.pem >> ca.pem"], &machine);
    let network = Network::of(LocalCluster::open(BINARY.as_ref(), &machine).unwrap(), dir);
    network.heal();
    let ask = |command: &str| {
        let line = format!("QUORATE_HOME=home '{BINARY}' fleet {command} --cluster cluster.toml");
        run("sh", &["-c", &format!("{line}; echo exit $?")], &machine)
    };
    let says = |command, words: &str, exit| {
        until(words, || {
            let said = ask(command);
            said.contains(words) && said.ends_with(exit)
        });
    };
    says("status --healthy", "certificate not valid  nodes 1,2", "exit 6\n");
    says("can-stop 2", "yes", "exit 0\n");
    says("can-stop 0", "no node would be left whose TLS certificate is valid", "exit 6\n");
}

#[test]
fn a_fleet_is_not_healthy_while_an_authority_has_expired_or_cannot_be_read() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("fleet.toml"), fleet_file("replicas = 3\nshards = 1", 3)).unwrap();
    run(BINARY, &["cluster", "found", "fleet.toml", "--out", "net"], dir.path());
    let machine = dir.path().join("net/machines/127.0.0.1");
    let network = Network::of(LocalCluster::open(BINARY.as_ref(), &machine).unwrap(), dir);
    network.heal();
    let status = |pem: &str, wait| {
        fs::write(machine.join("ca.pem"), pem).unwrap();
        let line =
            format!("'{BINARY}' fleet status --healthy --wait {wait} --cluster cluster.toml");
        run("sh", &["-c", &format!("QUORATE_HOME=home {line}; echo exit $?")], &machine)
    };
    let sound = fs::read_to_string(machine.join("ca.pem")).unwrap();
    let mut old = rcgen::CertificateParams::default();
    old.not_after = rcgen::date_time_ymd(2020, 1, 1);
    let old = old.self_signed(&rcgen::KeyPair::generate().unwrap()).unwrap().pem();
    assert!(status(&sound, "120s").ends_with("exit 0\n"));
    for (part, fault) in [(&*old, "has expired"), (&sound[..100], "cannot be read")] {
        let said = status(&format!("{sound}{part}"), "1s");
        assert!(said.contains(fault) && said.ends_with("exit 6\n"), "{said}");
    }
}

#[test]
fn can_stop_knows_of_a_node_that_died_during_its_handshakes() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("fleet.toml"), fleet_file("replicas = 3\nshards = 1", 3)).unwrap();
    run(BINARY, &["cluster", "found", "fleet.toml", "--out", "net"], dir.path());
    let machine = dir.path().join("net/machines/127.0.0.1");
    let network = Network::of(LocalCluster::open(BINARY.as_ref(), &machine).unwrap(), dir);
    network.heal();
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let file = ClusterFile::load(machine.join("cluster.toml")).unwrap();
    let edit = format!("s/{}/{}/", file.nodes[2].address, silent.local_addr().unwrap());
    run("sed", &["-i", &edit, "cluster.toml"], &machine);

    let line = format!(
        "QUORATE_HOME=home '{BINARY}' fleet can-stop 1 --via 1 --cluster cluster.toml; echo exit $?"
    );
    let asking = std::thread::spawn(move || run("sh", &["-c", &line], &machine));
    silent.set_nonblocking(true).unwrap();
    let mut handshake = None;
    until("it shakes hands", || {
        handshake = silent.accept().ok();
        handshake.is_some()
    });
    network.kill([0]);
    drop(handshake);
    let said = asking.join().unwrap();
    assert!(said.ends_with("exit 6\n"), "{said}");
}

#[test]
fn a_certificate_for_another_host_does_not_replace_a_working_one() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("fleet.toml"), fleet_file("replicas = 1\nshards = 1", 1)).unwrap();
    run(BINARY, &["cluster", "found", "fleet.toml", "--out", "net"], dir.path());
    let machine = dir.path().join("net/machines/127.0.0.1");
    let network = Network::of(LocalCluster::open(BINARY.as_ref(), &machine).unwrap(), dir);
    network.heal();
    let other = rcgen::generate_simple_self_signed(["elsewhere.invalid".into()]).unwrap();
    fs::write(machine.join("server.pem"), other.cert.pem()).unwrap();
    fs::write(machine.join("server.key"), other.signing_key.serialize_pem()).unwrap();
    run("sh", &["-c", &format!("kill -HUP {}", network.cluster.pid(0).unwrap())], &machine);
    let says = |words| network.log(0).contains(words);
    until("it has read them", || says("reloaded the tokens") || says("cannot reload"));
    assert!(says("is not for 127.0.0.1"), "it took another host's certificate");
    network.heal();
}

#[test]
fn a_certificate_from_another_authority_is_taken_only_once_the_machine_lists_that() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("fleet.toml"), fleet_file("replicas = 1\nshards = 1", 1)).unwrap();
    run(BINARY, &["cluster", "found", "fleet.toml", "--out", "net"], dir.path());
    let machine = dir.path().join("net/machines/127.0.0.1");
    let network = Network::of(LocalCluster::open(BINARY.as_ref(), &machine).unwrap(), dir);
    network.heal();
    let other = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    fs::write(machine.join("server.pem"), other.cert.pem()).unwrap();
    fs::write(machine.join("server.key"), other.signing_key.serialize_pem()).unwrap();
    let reload =
        || run("sh", &["-c", &format!("kill -HUP {}", network.cluster.pid(0).unwrap())], &machine);
    let says = |words| network.log(0).contains(words);
    reload();
    until("it has read them", || says("reloaded the tokens") || says("cannot reload"));
    assert!(says("is from no authority in"), "it took a certificate that its clients refuse");
    network.heal();
    let trusted = fs::read_to_string(machine.join("ca.pem")).unwrap();
    fs::write(machine.join("ca.pem"), trusted + &other.cert.pem()).unwrap();
    reload();
    until("it has taken it", || says("reloaded the tokens"));
}

#[test]
fn nor_is_it_taken_by_a_machine_that_lists_no_authority() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("fleet.toml"), fleet_file("replicas = 1\nshards = 1", 1)).unwrap();
    run(BINARY, &["cluster", "found", "fleet.toml", "--out", "net"], dir.path());
    let machine = dir.path().join("net/machines/127.0.0.1");
    let network = Network::of(LocalCluster::open(BINARY.as_ref(), &machine).unwrap(), dir);
    network.heal();
    fs::remove_file(machine.join("ca.pem")).unwrap();
    let other = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    fs::write(machine.join("server.pem"), other.cert.pem()).unwrap();
    fs::write(machine.join("server.key"), other.signing_key.serialize_pem()).unwrap();
    run("sh", &["-c", &format!("kill -HUP {}", network.cluster.pid(0).unwrap())], &machine);
    let says = |words| network.log(0).contains(words);
    until("it has read them", || says("reloaded the tokens") || says("cannot reload"));
    assert!(says("cannot reload"), "it took a certificate that its clients refuse");
}

#[test]
fn a_reload_refuses_an_address_given_as_a_name_and_a_certificate_for_clients() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("fleet.toml"), fleet_file("replicas = 1\nshards = 1", 1)).unwrap();
    run(BINARY, &["cluster", "found", "fleet.toml", "--out", "net"], dir.path());
    let machine = dir.path().join("net/machines/127.0.0.1");
    let network = Network::of(LocalCluster::open(BINARY.as_ref(), &machine).unwrap(), dir);
    network.heal();
    fs::write(machine.join("ca.pem"), "").unwrap();
    let [mut named, mut for_clients] =
        [(); 2].map(|()| rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap());
    named.subject_alt_names = vec![rcgen::SanType::DnsName("127.0.0.1".try_into().unwrap())];
    for_clients.extended_key_usages = vec![rcgen::ExtendedKeyUsagePurpose::ClientAuth];
    for (params, why) in [(named, "is not for 127.0.0.1"), (for_clients, "lacks serverAuth")] {
        let key = rcgen::KeyPair::generate().unwrap();
        fs::write(machine.join("server.pem"), params.self_signed(&key).unwrap().pem()).unwrap();
        fs::write(machine.join("server.key"), key.serialize_pem()).unwrap();
        run("sh", &["-c", &format!("kill -HUP {}", network.cluster.pid(0).unwrap())], &machine);
        until("it refuses", || {
            assert!(!network.log(0).contains("reloaded the tokens"), "it took one that {why}");
            network.log(0).contains(why)
        });
    }
}
