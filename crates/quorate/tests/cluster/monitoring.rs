//! A real Prometheus on a fleet behind TLS, with the files in `deploy/`.

use crate::harness::{BINARY, Network, fleet_file, run, until};
use crate::prometheus::{Prometheus, metrics_in_alerts};
use quorate_cluster::LocalCluster;
use serde_json::Value;
use std::fs;

const DASHBOARD: &str = include_str!("../../../../deploy/dashboard.json");

#[test]
fn prometheus_scrapes_a_fleet_behind_tls_fills_the_dashboard_and_alerts() {
    let dir = tempfile::tempdir().unwrap();
    let head = "replicas = 3\nshards = 2\nlimits = { open_per_member = 5 }";
    fs::write(dir.path().join("fleet.toml"), fleet_file(head, 3)).unwrap();
    run(BINARY, &["cluster", "found", "fleet.toml", "--out", "net"], dir.path());
    let machine = dir.path().join("net/machines/127.0.0.1");
    let network = Network::of(LocalCluster::open(BINARY.as_ref(), &machine).unwrap(), dir);
    network.heal();
    let nodes = network.cluster.status();
    let targets = Vec::from_iter(nodes.iter().map(|node| &node.http["https://".len()..]));
    let prometheus = Prometheus::start(&network.dir.path().join("net"), "quorate", &targets);
    let wait_for_alerts =
        |names: &[&str]| names.iter().for_each(|name| until(name, || prometheus.is_firing(name)));
    let mut committees = network.found_committees();

    let quorate = |line: &str| network.quorate(&format!("{line} --cluster net/cluster.toml --yes"));
    quorate("key generate busy.key");
    quorate("committee found busy busy.pub --threshold 1 --key busy.key");
    (0..5).for_each(|_| drop(quorate("decision open --no-reference busy pay --key busy.key")));
    wait_for_alerts(&["LimitNear"]);

    let dashboard: Value = serde_json::from_str(DASHBOARD).unwrap();
    let panels = dashboard["panels"].as_array().unwrap();
    let queries = panels.iter().flat_map(|panel| panel["targets"].as_array().unwrap());
    let queries = queries.map(|it| it["expr"].as_str().unwrap().replace("$__rate_interval", "1m"));
    // A node has `quorate_unready` only while it is not ready.
    let metrics =
        metrics_in_alerts("quorate").into_iter().map(|it| format!("last_over_time({it}[1h])"));
    for query in queries.chain(metrics.filter(|name| !name.contains("quorate_unready"))) {
        until(&query, || {
            prometheus.has_data(&query) || {
                network.work(&mut committees[..1]);
                network.with_client(async |it| {
                    it.committee("nobody".parse().unwrap()).await.unwrap_err()
                });
                false
            }
        });
    }
    let approved = r#"sum(quorate_outcomes_total{outcome="approved"}) > 0"#;
    until(approved, || prometheus.has_data(approved));
    let critical = r#"ALERTS{severity="critical"}"#;
    until("no alert is critical", || !prometheus.has_data(critical));

    let expired = {
        let mut params = rcgen::CertificateParams::default();
        params.not_after = rcgen::date_time_ymd(2020, 1, 1);
        params.self_signed(&rcgen::KeyPair::generate().unwrap()).unwrap().pem()
    };
    let hang_up =
        |id| run("kill", &["-HUP", &network.cluster.pid(id).unwrap().to_string()], &machine);
    // A spare certificate in the chain leaves the node's own usable.
    let chain = fs::read_to_string(machine.join("server.pem")).unwrap();
    fs::write(machine.join("server.pem"), chain + &expired).unwrap();
    hang_up(0);
    wait_for_alerts(&["CertificateExpiring"]);
    fs::write(machine.join("server.pem"), "").unwrap();
    hang_up(0);
    wait_for_alerts(&["ReloadFailed"]);
    network.kill([2]);
    wait_for_alerts(&["NodeDown", "ShardAtRisk", "FleetMajorityAtRisk"]);
    network.kill([1]);
    wait_for_alerts(&["ShardWithoutLeader", "NodeNotReady"]);
    network.kill([0]);
    wait_for_alerts(&["FleetDown"]);
}
