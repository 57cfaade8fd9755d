//! `quorate fleet recover` takes a fleet from an outage to service, or says what is left to the operator.

use crate::backup::{approve, remove_carol};
use crate::desk::{Desk, treasury};
use quorate_protocol::NodeId;
use serde_json::json;
use std::time::{Duration, Instant};

const RECOVER: &str = "quorate fleet recover -k net/fleet/operator.key --timeout 60s";

fn cut_power(desk: &Desk, dead: &[NodeId]) {
    let cluster = desk.cluster();
    cluster.ids().into_iter().for_each(|id| cluster.kill(id).unwrap());
    let living = cluster.ids().into_iter().filter(|id| !dead.contains(id));
    living.for_each(|id| cluster.start(id).unwrap());
}

#[test]
fn it_gives_no_order_to_a_fleet_that_comes_back_by_itself() {
    let desk = treasury("--nodes 3 --replicas 3 --shards 2 --threads 1");
    cut_power(&desk, &[]);
    let outcome = desk.json(RECOVER);
    assert_eq!((&outcome["results"], &outcome["next"]), (&json!([]), &json!({"step": "nothing"})));
    approve(&desk, "");
}

#[test]
fn it_writes_off_only_a_node_that_the_operator_calls_gone_and_then_removes_it() {
    let desk = treasury("--nodes 5 --replicas 3 --shards 2 --threads 1");
    let paid = approve(&desk, "");
    cut_power(&desk, &[4]);
    let keyless =
        "QUORATE_HOME=bare quorate fleet recover -c net/cluster.toml --timeout 60s --gone 4";
    let keyless = desk.exits(2, keyless, "no key is chosen");
    for words in ["ORDER the fleet to write off node 4", "--key KEY", "--out FILE"] {
        assert!(keyless.contains(words), "{keyless}");
    }
    desk.exits(2, &format!("{RECOVER} --yes --gone 3"), "add --gone 4");
    assert_eq!(desk.json("quorate fleet status")["written_off"], json!([]));

    let output = desk.exits(0, &format!("{RECOVER} --yes --gone 4"), "no order is needed");
    for order in ["accepted: write off node 4", "accepted: remove node 4"] {
        assert!(output.contains(order), "{output}");
    }
    desk.ok("quorate fleet status --healthy --wait 60s");
    assert_eq!(desk.json(&format!("quorate decision show treasury {paid}"))["outcome"], "approved");
}

#[test]
fn it_drafts_each_order_in_turn_for_a_committee_that_signs_by_file() {
    let desk = treasury("--nodes 5 --replicas 3 --shards 1 --threads 1");
    let replicas = desk.json("quorate fleet status")["shards"][0]["replicas"].clone();
    let dead: Vec<NodeId> = serde_json::from_value(replicas).unwrap();
    cut_power(&desk, &dead[..2]);
    for (nth, order) in ["write off nodes", "rebuild shard 0", "remove nodes"].iter().enumerate() {
        let draft = format!("quorate fleet recover --timeout 60s --out {nth}.json");
        desk.exits(0, &draft, &format!("ORDER the fleet to {order}"));
        desk.ok(&format!("quorate sign {nth}.json -k net/fleet/operator.key --yes"));
        desk.ok(&format!("quorate submit {nth}.json --timeout 60s"));
    }
    desk.ok("quorate fleet status --healthy --wait 60s");
    approve(&desk, "");
}

#[test]
fn it_names_the_steps_that_no_order_can_take() {
    let desk = treasury("--nodes 3 --replicas 3 --shards 2 --threads 1");
    let cluster = desk.cluster();
    cut_power(&desk, &[1, 2]);
    desk.exits(6, &format!("{RECOVER} --yes --gone 1,2"), "NEXT: start nodes 1");

    for id in [1, 2] {
        desk.ok(&format!("mv net/nodes/{id}/data disk{id}"));
        cluster.start(id).unwrap();
    }
    desk.exits(6, &format!("{RECOVER} --yes"), "NEXT: mount the disks of nodes 1");

    cluster.kill(1).unwrap();
    desk.ok("rm -r net/nodes/1/data && mv disk1 net/nodes/1/data");
    cut_power(&desk, &[2]);
    let advice = desk.exits(6, &format!("{RECOVER} --yes --gone 2"), "NEXT: add 1 node");
    approve(&desk, "");

    let grow = "quorate cluster grow --dir DIR --nodes 1";
    assert!(advice.contains(grow), "{advice}");
    desk.ok(&grow.replace("DIR", "net"));
    desk.exits(0, &format!("{RECOVER} --yes"), "no order is needed");
}

#[test]
fn a_fleet_of_nine_needs_no_order_after_a_power_cut_for_a_node_that_died_long_before() {
    let desk = treasury("--nodes 9 --shards 4 --threads 1");
    let (cluster, paid) = (desk.cluster(), approve(&desk, ""));
    desk.ok("sed -i '1i heal_after = \"2s\"' net/nodes/*/node.toml");
    cut_power(&desk, &[]);
    desk.ok("quorate fleet status --healthy --wait 60s");
    cluster.kill(0).unwrap();
    let deadline = Instant::now() + Duration::from_secs(120);
    while desk.json("quorate fleet status")["excused"] != json!([0]) {
        assert!(Instant::now() < deadline, "{}", desk.ok("quorate fleet status"));
        std::thread::sleep(Duration::from_millis(250));
    }

    cut_power(&desk, &[0]);
    let status = desk.exits(0, "quorate fleet status --wait 60s", "4 of 4 shards serving");
    assert!(
        status.lines().any(|it| it.split_whitespace().eq(["excused", "node", "0"])),
        "{status}"
    );
    assert_eq!(desk.json(RECOVER)["results"], json!([]));
    assert_eq!(desk.json(&format!("quorate decision show treasury {paid}"))["outcome"], "approved");
    remove_carol(&desk, "treasury");

    cluster.start(0).unwrap();
    desk.ok("quorate fleet status --healthy --wait 60s");
    assert_eq!(desk.json("quorate fleet status")["excused"], json!([]));
}
