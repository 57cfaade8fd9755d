//! Trust in nodes follows from the fleet committee's orders, with no file handed out again, and no
//! node is believed about what it cannot know.

use crate::desk::{Desk, Running, treasury};
use serde_json::{Value, json};
use std::io::{self, Write};
use std::net::TcpStream;

const OPERATOR: &str = "-k net/fleet/operator.key";
const PROOFS: [&str; 3] = ["chain", "certificate", "export"];

/// With `founding.toml`, which nothing updates.
fn network(options: &str) -> Desk {
    let desk = treasury(options);
    desk.ok("cp net/cluster.toml founding.toml");
    desk
}

/// Approves a decision, and saves every kind of proof under `name`.
fn save_proofs(desk: &Desk, name: &str) -> String {
    let id = desk.id("quorate decision open treasury pay -p alice");
    desk.json(&format!("quorate decision approve treasury {id} -k alice.key -k bob.key"));
    desk.ok(&format!("quorate committee history treasury --out {name}.chain"));
    desk.ok(&format!("quorate decision certificate treasury {id} --out {name}.certificate"));
    desk.ok(&format!("quorate audit export treasury --out {name}.export"));
    PROOFS.map(|kind| format!("{name}.{kind}")).join(" ")
}

/// As an auditor who has never been online.
fn verify(cluster_file: &str, files: &str) -> String {
    format!("QUORATE_HOME=auditor quorate verify -c {cluster_file} {files}")
}

fn rekey(desk: &Desk, node: u32) {
    desk.ok(&format!("quorate key generate node{node}.key"));
    desk.json(&format!("quorate fleet rekey {node} node{node}.pub {OPERATOR}"));
    desk.ok(&format!("quorate cluster stop --dir net {node}"));
    desk.ok(&format!("cp node{node}.key net/nodes/{node}/node.key; quorate cluster up --dir net"));
}

fn read_json(desk: &Desk, name: &str) -> Value {
    serde_json::from_str(&desk.read(name)).unwrap()
}

#[test]
fn proofs_from_either_side_of_a_rekey_verify_against_the_files_of_both() {
    let desk = network("--nodes 1 --shards 2");
    let before = save_proofs(&desk, "before");
    rekey(&desk, 0);
    let after = save_proofs(&desk, "after");
    for file in ["net/cluster.toml", "founding.toml"] {
        for proofs in [&before, &after, "after.export", "before.chain after.certificate"] {
            desk.ok(&verify(file, proofs));
        }
    }
    assert_eq!(read_json(&desk, "before.chain").get("roster"), None);

    // The API gives a proof bare, and the history apart.
    let mut chain = read_json(&desk, "after.chain");
    let history = chain.as_object_mut().unwrap().remove("roster").unwrap();
    desk.write("bare.chain", chain.to_string());
    desk.write("history", history.to_string());
    desk.exits(7, &verify("founding.toml", "bare.chain"), "not signed by a trusted node");
    desk.exits(7, &verify("founding.toml", "history"), "no proof");
    desk.ok(&verify("founding.toml", "history bare.chain"));

    // Version 0.1.0 dropped a replaced key from the file. The charter brings it back.
    desk.ok("grep -v retired_keys net/cluster.toml > forgetful.toml");
    desk.exits(7, &verify("forgetful.toml", &before), "not signed by a trusted node");
    desk.ok(&verify("forgetful.toml", &format!("history {before}")));
    desk.ok(&format!("quorate verify -c forgetful.toml {before}"));
    desk.json("quorate fleet trust -c forgetful.toml");
    desk.ok(&verify("forgetful.toml", &before));

    // The order alone, without the old key's word that it ran, brings in nobody.
    chain["roster"] = history;
    chain["roster"]["receipts"].as_array_mut().unwrap().remove(0);
    desk.write("unvouched.chain", chain.to_string());
    desk.exits(7, &verify("founding.toml", "unvouched.chain"), "not signed by a trusted node");
    for (member, flaw) in [("\"live\": 1,", "duplicate field"), ("\"x\": 1,", "unknown field")] {
        desk.write("odd.chain", desk.read("after.chain").replacen('{', &format!("{{{member}"), 1));
        desk.exits(7, &verify("founding.toml", "odd.chain"), flaw);
    }

    desk.json("quorate fleet trust --prune -c founding.toml");
    desk.exits(7, &verify("founding.toml", &format!("history {before}")), "trusted node");
    desk.ok(&verify("founding.toml", &after));
}

#[test]
fn nothing_is_paid_on_the_receipt_of_a_key_that_has_left() {
    let desk = network("--nodes 1 --shards 2");
    let genesis = desk.json("quorate committee show treasury")["genesis"].take();
    let pay = |options: &str, name: &str| {
        format!(
            "quorate verify {options} --approved --genesis {genesis} {name}.chain {name}.certificate"
        )
    };
    save_proofs(&desk, "before");
    desk.ok(&pay("", "before"));
    rekey(&desk, 0);
    save_proofs(&desk, "after");
    // One machine knows from its cluster file, and the other from the roster that it remembers.
    for (home, file) in [("auditor", "net/cluster.toml"), ("home", "founding.toml")] {
        let pay = |name| format!("QUORATE_HOME={home} {}", pay(&format!("-c {file}"), name));
        desk.exits(6, &pay("before"), "has left the fleet");
        desk.ok(&pay("after"));
    }
}

#[test]
fn the_founding_file_outlasts_every_founder_and_the_first_fleet_committee() {
    let desk = network("--nodes 1 --shards 2");
    let first = save_proofs(&desk, "first");
    let mut signer = Running::start(
        &desk,
        "env QUORATE_HOME=signer quorate signer -c founding.toml -k carol.key --json -- echo approve",
    );
    let mut signer_votes = || {
        let id = desk.id("quorate decision open treasury more -p alice");
        let is_vote = |line: &Value| line["id"] == json!(id) && line["action"] == "approve";
        // An answer lost in a failover is logged as an error too, and tried again.
        while let line = signer.next()
            && !is_vote(&line)
        {
            assert_ne!(line["failure"]["code"], "unverified", "{line}");
        }
    };
    let visit = || desk.ok("QUORATE_HOME=visitor quorate committee show treasury -c founding.toml");
    signer_votes();

    desk.ok("quorate cluster grow --dir net --nodes 1");
    signer_votes();
    visit();
    desk.ok("quorate cluster remove --dir net 0");
    signer_votes();
    visit();

    desk.json(&format!(
        "quorate key replace net/fleet/operator.pub dana.pub {OPERATOR} -k dana.key"
    ));
    desk.ok("cp dana.key net/fleet/operator.key");
    rekey(&desk, 1);
    signer_votes();
    visit();
    drop(signer);

    let last = save_proofs(&desk, "last");
    let history = &read_json(&desk, "last.chain")["roster"];
    assert_eq!(
        [&history["fleet"], &history["orders"]].map(|it| it.as_array().unwrap().len()),
        [1, 3]
    );
    desk.ok(&verify("founding.toml", &last));
    desk.ok(&verify("net/cluster.toml", &first));
}

#[test]
fn a_node_that_is_cut_off_gives_no_list() {
    let desk = treasury("--nodes 3 --shards 2");
    desk.ok("quorate cluster stop --dir net 1 2");
    let url = desk.cluster().node(0).unwrap().http;
    let mut socket = TcpStream::connect(&url["http://".len()..]).unwrap();
    write!(socket, "GET /v1/committees HTTP/1.0\r\nHost: localhost\r\n\r\n").unwrap();
    let response = io::read_to_string(socket).unwrap();
    assert!(response.starts_with("HTTP/1.0 503"), "{response}");
    for list in ["committee list", "inbox -p alice"] {
        let output = desk.exits(6, &format!("quorate {list} --json --timeout 1s 2>/dev/null"), "");
        assert_eq!(serde_json::from_str::<Value>(&output).unwrap()["error"], "unknown");
    }
}
