//! A fleet with a shelf, from its order to a restore and the deletion of what has expired.

use crate::backup::{RESTORED, Stopper, approve};
use crate::desk::{Desk, ONE_NODE, treasury};
use crate::new_values::serve_relay;
use quorate_api::Wire;
use quorate_api::pb::{self, reply::Kind, response::Answer};
use quorate_client::ClusterFile;
use quorate_cluster::reserve_ports;
use quorate_protocol::Refusal;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::{Child, Stdio};
use std::time::{Duration, Instant};

const AS_FLEET: &str = "-k net/fleet/operator.key --yes --timeout 60s";

fn directory(name: &str) -> String {
    format!("[stores.{name}]\nkind = 'directory'\npath = '{name}'\n")
}

fn total(desk: &Desk, metric: &str) -> f64 {
    let of_node = |address: &str| {
        let (mut page, mut node) = (String::new(), TcpStream::connect(address).unwrap());
        node.write_all(b"GET /metrics HTTP/1.0\r\nHost: localhost\r\n\r\n").unwrap();
        node.read_to_string(&mut page).unwrap();
        let value = page.lines().find_map(|it| it.strip_prefix(metric)?.strip_prefix(' '));
        assert!(page.starts_with("HTTP/1.0 200"), "{page}");
        // A node that is starting shows none of its figures yet.
        value.map_or(0.0, |it| it.parse().unwrap())
    };
    let file = ClusterFile::load(desk.path("net/cluster.toml")).unwrap();
    file.nodes.iter().map(|it| of_node(&it.address)).sum()
}

/// Keeps logging large payloads, since entries leave a node only with its checkpoints.
#[track_caller]
fn work_until(desk: &Desk, mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(400);
    while !is_done() {
        assert!(Instant::now() < deadline, "{}", desk.run("quorate fleet shelf status").1);
        desk.ok("for _ in 1 2 3 4 5 6; do quorate decision open treasury --file large --approve -k alice.key -k bob.key -y --timeout 60s; done");
        std::thread::sleep(Duration::from_millis(300));
    }
}

fn restart(desk: &Desk) {
    desk.ok("quorate cluster down --dir net && quorate cluster up --dir net");
}

/// `first` is the store `a`. The store `b` is a directory.
fn live_with_a_shelf(desk: &Desk, first: &str) {
    desk.write("large", [b'x'; 120_000]);
    desk.write("shelf.toml", format!("key_file = 'shelf.key'\n{first}"));
    desk.ok("mkdir b && quorate fleet shelf new-key --out shelf.key");
    desk.exits(1, "quorate fleet shelf new-key --out shelf.key", "exists");
    let order = format!("quorate fleet shelf order --window 2s {AS_FLEET}");
    desk.exits(1, &order, "--one-store");
    desk.write("shelf.toml", desk.read("shelf.toml") + &directory("b"));
    desk.ok(&order);
    while !desk.ok("quorate fleet shelf status --timeout 60s").contains("`shelf_file` lacks") {}
    desk.ok("for file in net/nodes/*/node.toml; do sed -i \"1i shelf_file = '../../../shelf.toml'\" $file; done");
    restart(desk);

    let old = approve(desk, "--timeout 60s");
    desk.ok("quorate fleet backup --out backup --timeout 60s");
    let certify = |options: &str| {
        desk.ok(&format!(
            "quorate decision certificate treasury {old} --timeout 60s {options} > old.json"
        ));
        desk.ok(&format!(
            "rm -f chain.json && quorate committee history treasury --out chain.json --timeout 60s {options}"
        ));
        desk.ok(&format!("quorate verify chain.json old.json {options}"));
    };
    work_until(desk, || {
        certify("");
        total(desk, "quorate_shelf_fetches") > 0.0
    });
    assert_eq!(desk.run("grep -rl xxxxxxxxxxxxxxxx b").1, "", "the packs are encrypted");
    desk.ok(
        "quorate audit export treasury --out all.json --timeout 60s && quorate verify all.json",
    );

    desk.ok("quorate fleet backup --out backup --timeout 60s && quorate fleet shelf verify --backup backup");
    desk.write("one.toml", format!("key_file = 'shelf.key'\n{first}"));
    desk.exits(1, "quorate fleet shelf verify --shelf one.toml --backup backup", "a store `b`");
    // In one step, since the nodes are still putting packs there.
    desk.ok("mkdir lost && mv b/* lost");
    restart(desk);
    certify("");
    desk.exits(1, "quorate fleet shelf verify --backup backup", "has no label");
    desk.exits(1, "quorate fleet shelf prune --backup backup --delete", "has no label");
    while !desk.ok("quorate fleet status --timeout 60s").contains("history lost or at risk") {}
    desk.ok("quorate fleet shelf label --timeout 60s");
    work_until(desk, || desk.run("quorate fleet shelf verify --backup backup").0 == 0);

    let restore = "quorate cluster restore --from backup --dir restored";
    desk.exits(1, restore, "--shelf");
    let drill = Stopper(desk, "restored");
    desk.ok(&format!("{restore} --shelf shelf.toml && quorate cluster up --dir restored"));
    certify(RESTORED);
    desk.ok(&format!("quorate fleet backup --out drill --timeout 60s {RESTORED}"));
    desk.exits(1, "quorate fleet shelf prune --backup drill --delete", "may be a drill");
    let prune =
        format!("quorate fleet shelf prune --backup backup --delete --timeout 60s {RESTORED}");
    desk.exits(1, &prune, "has been restored");
    drop(drill);

    let prune = |options: &str| {
        desk.json(&format!("quorate fleet shelf prune --backup backup {options}"))["packs"].clone()
    };
    assert_eq!(prune("--delete"), 0);
    desk.ok(&format!("quorate fleet retention 10s {AS_FLEET}"));
    work_until(desk, || {
        desk.ok("quorate fleet backup --out backup --timeout 60s");
        prune("") != 0
    });
    assert_eq!(prune(""), prune("--delete"));
    assert_eq!(prune(""), 0);
    assert!(desk.ok("quorate fleet shelf prune --backup backup --delete").contains("old versions"));
    desk.ok("quorate fleet shelf verify --backup backup");
}

/// `relayed.toml` answers as a node does once the shelf has lost an open decision's entry. Carol may stop.
fn treasury_that_loses_payloads() -> (Desk, tokio::runtime::Runtime) {
    let lose = |response: &mut pb::Response| {
        if let Some(Answer::Reply(pb::Reply { kind: Some(Kind::Certificate(_)), .. })) =
            response.answer
        {
            let refusal = Refusal::OnHold { reason: "its payload is lost".into() };
            response.answer = Some(Answer::Refused(refusal.to_wire()))
        }
    };
    let desk = treasury(ONE_NODE);
    desk.json(
        "quorate rotation propose treasury --stopper carol --approve -k alice.key -k bob.key",
    );
    let relay = serve_relay(&desk, "relayed.toml", |_| true, lose);
    (desk, relay)
}

#[test]
#[should_panic(expected = "open bug Y374: ")]
fn an_open_decision_whose_payload_is_lost_can_be_stopped_by_its_reference() {
    let (desk, _relay) = treasury_that_loses_payloads();
    let [(control, why), (code, said)] = ["net/cluster.toml", "relayed.toml"].map(|file| {
        let reference = format!("--reference {}", &file[..3]);
        desk.json(&format!("quorate decision open treasury pay {reference} -k alice.key"));
        desk.run(&format!("quorate decision stop treasury {reference} -k carol.key -y -c {file}"))
    });
    assert_eq!(control, 0, "{why}");
    assert!(code == 0, "open bug Y374: {said}");
}

/// Y374.
#[test]
fn an_open_decision_whose_payload_is_lost_can_be_ended_but_not_approved() {
    let (desk, _relay) = treasury_that_loses_payloads();
    for (command, keys, outcome) in [
        ("withdraw", "-k alice.key", "withdrawn"),
        ("stop", "-k carol.key", "withdrawn"),
        ("reject --reason unread", "-k bob.key -k carol.key", "rejected"),
    ] {
        let opened = desk.json("quorate decision open treasury pay --no-reference -k alice.key");
        let id = opened["id"].as_str().unwrap();
        let run =
            |command| format!("quorate decision {command} treasury {id} {keys} -y -c relayed.toml");
        desk.exits(3, &run("approve"), "its payload is lost");
        let export = format!("quorate audit export treasury -c relayed.toml --out {id}.jsonl");
        desk.exits(6, &export, &format!("decision {id} is open, and has lost its payload"));
        desk.exits(0, &run(command), "its payload cannot be read");
        assert_eq!(desk.json(&format!("quorate decision show treasury {id}"))["outcome"], outcome);
    }
}

#[test]
fn old_certificates_come_from_two_directories() {
    let desk = treasury("--nodes 3 --shards 2");
    desk.ok("mkdir a");
    live_with_a_shelf(&desk, &directory("a"));
}

#[test]
fn commands_give_the_outcome_of_an_approval_whose_pack_is_lost() {
    let desk = treasury("--nodes 1 --shards 1");
    desk.write("large", [b'x'; 120_000]);
    desk.write(
        "shelf.toml",
        format!("key_file = 'shelf.key'\n{}{}", directory("a"), directory("b")),
    );
    desk.ok("mkdir a b && quorate fleet shelf new-key --out shelf.key");
    desk.ok("sed -i \"1i shelf_file = '../../../shelf.toml'\" net/nodes/*/node.toml");
    restart(&desk);
    desk.ok(&format!("quorate fleet shelf order --window 2s {AS_FLEET}"));
    let open = "quorate decision open treasury pay --reference 17 --approve -k alice.key -k bob.key --timeout 60s";
    let id = desk.json(open)["id"].as_str().unwrap().to_owned();
    let show = format!("quorate decision show treasury {id} --timeout 60s");
    work_until(&desk, || {
        desk.ok(&show);
        total(&desk, "quorate_shelf_fetches") > 0.0
    });
    desk.ok("quorate cluster down --dir net && rm a/*/0/* b/*/0/* && quorate cluster up --dir net");
    desk.exits(6, &show, "its outcome is `approved`, but has lost its payload");
    desk.exits(6, &format!("{open} --yes"), "that decision could not be verified");
    let status = "quorate fleet status --healthy --timeout 60s";
    while !desk.run(status).1.contains("a store lacks the pack") {}
    desk.exits(6, status, "NEEDS ATTENTION");
}

/// `cluster revive --fleet` makes such a node. It is the shard's preferred leader.
#[test]
fn a_node_that_lacks_the_shelf_leaves_the_lead_to_one_that_has_it() {
    let desk = treasury("--nodes 3 --shards 1 --threads 1");
    desk.write("large", [b'x'; 120_000]);
    desk.write(
        "shelf.toml",
        format!("key_file = 'shelf.key'\n{}{}", directory("a"), directory("b")),
    );
    desk.ok("mkdir a b && quorate fleet shelf new-key --out shelf.key");
    let preferred = desk.cluster().charter().roster().founding_replicas(0)[0];
    for node in (0..3).filter(|it| *it != preferred) {
        desk.ok(&format!(
            "sed -i \"1i shelf_file = '../../../shelf.toml'\" net/nodes/{node}/node.toml"
        ));
    }
    restart(&desk);
    desk.ok(&format!("quorate fleet shelf order --window 2s {AS_FLEET}"));
    let open = "quorate decision open treasury pay --approve -k alice.key -k bob.key --timeout 60s";
    let id = desk.json(open)["id"].as_str().unwrap().to_owned();
    work_until(&desk, || {
        desk.ok(&format!("quorate decision show treasury {id} --timeout 60s"));
        total(&desk, "quorate_shelf_fetches") > 0.0
    });
    desk.ok("quorate audit export treasury --allow-gaps --out export.jsonl --timeout 60s");
}

struct Server(Child);

impl Drop for Server {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
#[ignore = "it needs MinIO, so `.ci/shelf` runs it"]
fn old_certificates_come_from_minio() {
    let desk = treasury("--nodes 3 --shards 2");
    let [api, console] = reserve_ports(2).unwrap()[..] else { unreachable!() };
    let mut minio = desk.shell(&format!(
        "exec minio server objects --address 127.0.0.1:{api} --console-address 127.0.0.1:{console}"
    ));
    minio.env("HOME", desk.path("")).envs([
        ("MINIO_ROOT_USER", "nodes"),
        ("MINIO_ROOT_PASSWORD", "a-test-secret"),
        ("MINIO_UPDATE", "off"),
        ("MINIO_BROWSER", "off"),
    ]);
    let _server = Server(minio.stdout(Stdio::null()).spawn().unwrap());
    let endpoint = format!("http://127.0.0.1:{api}");
    desk.ok(&format!(
        "curl --fail --silent --show-error --retry 120 --retry-delay 1 --retry-all-errors --request PUT \
         --aws-sigv4 aws:amz:us-east-1:s3 --user nodes:a-test-secret {endpoint}/history"
    ));
    desk.write("a.secret", "a-test-secret\n");
    let store = format!(
        "[stores.a]\nkind = 's3'\nendpoint = '{endpoint}'\nbucket = 'history'\nregion = 'us-east-1'\n\
         access_key_id = 'nodes'\nsecret_file = 'a.secret'\n"
    );
    live_with_a_shelf(&desk, &store);
}
