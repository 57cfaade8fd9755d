//! Data directories that are put back as they once were.

use crate::desk::{Desk, roll_back, treasury};

const AWAIT_HEALTH: &str = "quorate fleet status --healthy --wait 120s";

fn data_of(desk: &Desk, node: u32) -> String {
    desk.cluster().node(node).unwrap().data_dir.display().to_string()
}

fn accept_empty_replicas(desk: &Desk, status: &serde_json::Value) {
    for node in status["shards"][0]["replicas"].as_array().unwrap() {
        desk.ok(&format!("quorate node --config net/nodes/{node}/node.toml --accept-empty"));
    }
}

#[test]
fn one_old_disk_does_not_outrank_a_shard_that_began_again_by_slow_clocks() {
    let desk = treasury("--nodes 7 --replicas 3 --shards 1 --threads 1");
    let status = desk.json(AWAIT_HEALTH);
    let replicas = status["shards"][0]["replicas"].as_array().unwrap();
    let data = [0, 1, 2].map(|at| data_of(&desk, replicas[at].as_u64().unwrap() as u32));
    desk.ok("quorate cluster down --dir net");
    desk.ok(&format!("cp -a {} old && rm -r {}", data[1], data.join(" ")));
    accept_empty_replicas(&desk, &status);
    let library = quorate_bench::LIBFAKETIME;
    let slow = format!("LD_PRELOAD='{library}' FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME=-20m");
    desk.ok(&format!("{slow} quorate cluster up --dir net"));
    desk.json(&format!("{slow} {AWAIT_HEALTH}"));
    let open = "quorate decision open treasury pay --approve -k alice.key -k bob.key";
    let paid = desk.id(&format!("{slow} {open}"));

    desk.ok(&format!("quorate cluster down --dir net && {}", roll_back(&replicas[1], "old")));
    desk.ok("quorate cluster up --dir net");
    assert_eq!(desk.json(&format!("quorate decision show treasury {paid}"))["outcome"], "approved");
}

#[test]
fn no_export_is_complete_over_a_loss_that_slow_clocks_dated() {
    let desk = treasury("--nodes 7 --replicas 3 --shards 1 --threads 1");
    let await_health = "quorate fleet status --healthy --wait 120s";
    let status = desk.json(await_health);
    let since = desk.ok("date -u +%Y-%m-%dT%H:%M:%SZ");
    let paid = desk.id("quorate decision open treasury pay --approve -k alice.key -k bob.key");
    desk.ok("quorate cluster down --dir net");
    for node in status["shards"][0]["replicas"].as_array().unwrap() {
        let node = desk.cluster().node(node.as_u64().unwrap() as u32).unwrap();
        std::fs::remove_dir_all(node.data_dir).unwrap();
    }
    accept_empty_replicas(&desk, &status);
    let library = quorate_bench::LIBFAKETIME;
    let slow = format!("LD_PRELOAD='{library}' FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME=-60m");
    desk.ok(&format!("{slow} quorate cluster up --dir net"));
    desk.ok("quorate cluster down --dir net && quorate cluster up --dir net");
    desk.json(await_health);

    let export = format!("quorate audit export treasury --since {} --out log", since.trim());
    let said = desk.ok(&format!("{export}; echo exit $?"));
    assert!(!said.contains("exit 0") || desk.read("log").contains(&paid), "{said}");
}
