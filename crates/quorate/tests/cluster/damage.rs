//! A flipped bit in each small file of a node, and in a ledger. More of its stores are flipped in `upgrade/`.

use crate::harness::{BINARY, Network, run, until};
use quorate_protocol::NodeId;
use std::fs;

#[test]
fn a_flipped_bit_in_any_small_file_of_a_node_is_named_and_harms_no_other() {
    let network = Network::up(3, 3);
    network.cluster.grow(1).unwrap();
    let mut committees = network.found_committees();
    // Each flip leaves the file well formed, so that only a check of its content can notice.
    for (file, after, name) in [
        ("nodes/3/data/owner", "of network ", "`owner`"),
        ("nodes/3/node.peers.json", r#""roster_version":"#, "node.peers.json"),
        ("nodes/3/node.key", "BCIEI", "node.key"),
        ("charter.json", "127.0.0.", "charter.json"),
        ("contacts.json", "127.0.0.", "contacts.json"),
    ] {
        network.kill([3]);
        let path = network.dir.path().join(file);
        let sound = fs::read_to_string(&path).unwrap();
        let start = sound.find(after).unwrap() + after.len();
        let stays_text = |byte: u8| (byte ^ 1).is_ascii_alphanumeric();
        let at = start + sound[start..].bytes().position(stays_text).unwrap();
        let mut damaged = sound.clone().into_bytes();
        damaged[at] ^= 1;
        fs::write(&path, damaged).unwrap();
        let seen = network.log(3).len();
        drop(network.cluster.start(3));
        until(file, || network.log(3)[seen..].contains(name));
        network.work(&mut committees);
        fs::write(&path, sound).unwrap();
    }
    network.kill([3]);
    network.heal();
    network.check(&committees);
}

/// Flips a bit of the first stored record that holds these bytes, in a stopped node's ledgers.
pub fn spoil_ledger(network: &Network, node: NodeId, wanted: &[u8]) {
    let files = fs::read_dir(network.data_dir(node).join("witness")).unwrap();
    let mut segments = files.map(|it| it.unwrap().path());
    let path = segments.find(|path| path.extension().is_some_and(|it| it == "log")).unwrap();
    let mut bytes = fs::read(&path).unwrap();
    let at = bytes.windows(wanted.len()).position(|it| it == wanted).unwrap();
    bytes[at] ^= 1;
    fs::write(&path, bytes).unwrap();
}

#[test]
fn a_node_whose_ledger_does_not_load_serves_nothing_until_it_is_lent_or_given_up() {
    let network = Network::up(3, 3);
    let mut committees = network.found_committees();
    let name = committees[0].name();
    let first = network.with_client(async |client| client.committee(name).await.unwrap());
    let key = first.epoch.config().members[0].key;
    network.work(&mut committees);
    committees.iter_mut().for_each(|it| it.may_sign_anew = true);

    let is_unready = |node, reason| {
        network.metric(node, &format!("quorate_unready{{reason=\"{reason}\"}}")) == Some(1.0)
    };

    // Two wait for the third, which alone has the record.
    network.kill(0..3);
    for node in 0..2 {
        spoil_ledger(&network, node, key.as_bytes());
        network.cluster.start(node).unwrap();
        until("it says why it waits", || is_unready(node, "damaged"));
        assert!(network.get(node, &format!("/v1/committees/{name}")).starts_with("HTTP/1.1 503"));
    }
    network.heal();
    network.check(&committees);

    // An operator will not wait for the lenders.
    network.kill(0..3);
    spoil_ledger(&network, 2, key.as_bytes());
    network.cluster.start(2).unwrap();
    let advice = format!("--give-up-ledger {}", name.shard(4));
    until("the log gives the way out", || network.log(2).contains(&advice));
    network.kill([2]);
    let said = network.quorate(&format!("node --config nodes/2/node.toml {advice}"));
    assert!(said.contains("counts as lost"), "{said}");
    network.cluster.start(2).unwrap();
    until("its ledgers load", || is_unready(2, "witness_unsure"));
    network.heal();
    network.check(&committees);
}

#[test]
fn a_node_that_is_mending_is_not_written_off() {
    let network = Network::up(3, 3);
    let name = network.found_committees()[0].name();
    let first = network.with_client(async |client| client.committee(name).await.unwrap());
    network.kill(0..3);
    fs::remove_dir_all(network.data_dir(2)).unwrap();
    (0..2)
        .for_each(|id| spoil_ledger(&network, id, first.epoch.config().members[0].key.as_bytes()));
    (0..3).for_each(|id| network.cluster.start(id).unwrap());

    let status = || network.quorate("fleet status");
    until("the status knows that they run", || status().contains("not answering: nodes 0,1"));
    // One look cannot tell these nodes from some that are starting, so only a longer watch advises a stop.
    let recover = |wait| {
        let command = format!("fleet recover --wait {wait} --cluster cluster.toml");
        let failing = format!("! QUORATE_HOME=home '{BINARY}' {command} 2>&1");
        run("sh", &["-c", &failing], network.dir.path())
    };
    assert!(!status().contains("fleet write-off"));
    for early in [status(), recover("1ms")] {
        assert!(early.contains("ask again") && !early.contains("stop one node"), "{early}");
    }
    assert!(recover("2min").contains("stop one node for good"));
    let order = "fleet write-off 0 --key fleet/operator.key --yes --cluster cluster.toml";
    let refused = format!("! QUORATE_HOME=home '{BINARY}' {order} 2>&1");
    assert!(run("sh", &["-c", &refused], network.dir.path()).contains("still answering: node 0"));
}
