//! A real Prometheus on a fleet behind TLS, with the files in `deploy/`.

use crate::harness::{BINARY, Network, fleet_file, run, until};
use quorate_cluster::{LocalCluster, reserve_ports};
use regex::Regex;
use serde_json::Value;
use std::fs;
use std::process::{Child, Command, Stdio};

const SCRAPING: &str = include_str!("../../../../deploy/prometheus.yml");
const ALERTS: &str = include_str!("../../../../deploy/alerts.yml");
const DASHBOARD: &str = include_str!("../../../../deploy/dashboard.json");

struct Prometheus {
    process: Child,
    address: String,
}

impl Prometheus {
    /// Only the targets and the times differ from what is shipped. No daemon runs, so none is scraped.
    fn start(network: &Network) -> Self {
        let dir = network.dir.path().join("net");
        let nodes = network.cluster.status();
        let targets = Vec::from_iter(nodes.iter().map(|node| &node.http["https://".len()..]));
        let edit = |text: &str, pattern, by: &str| {
            Regex::new(pattern).unwrap().replace_all(text, by).into_owned()
        };
        let of_nodes = SCRAPING.split_once("  - job_name: quorate-daemons").unwrap().0;
        let scraping = edit(of_nodes, r"targets: .*", &format!("targets: {targets:?}"));
        fs::write(dir.join("prometheus.yml"), scraping.replace("15s", "1s")).unwrap();
        fs::write(dir.join("alerts.yml"), edit(ALERTS, r"for: \d+.", "for: 0s")).unwrap();
        let address = format!("127.0.0.1:{}", reserve_ports(1).unwrap()[0]);
        let process = Command::new("prometheus")
            .args(["--config.file=prometheus.yml", "--storage.tsdb.path=tsdb"])
            .arg(format!("--web.listen-address={address}"))
            .current_dir(dir)
            .stderr(Stdio::null())
            .spawn();
        Self { process: process.expect("prometheus is installed"), address }
    }

    fn has_data(&self, query: &str) -> bool {
        let server = format!("http://{}", self.address);
        let asked = Command::new("promtool")
            .args(["query", "instant", "-o", "json", &server, query])
            .output();
        let samples: Value = serde_json::from_slice(&asked.unwrap().stdout).unwrap_or_default();
        samples.as_array().is_some_and(|all| all.iter().any(|it| it["value"][1] != "NaN"))
    }

    fn wait_for_alerts(&self, names: &[&str]) {
        for name in names {
            let query = format!(r#"ALERTS{{alertname="Quorate{name}",alertstate="firing"}}"#);
            until(&query, || self.has_data(&query));
        }
    }
}

impl Drop for Prometheus {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).unwrap();
    }
}

#[test]
fn prometheus_scrapes_a_fleet_behind_tls_fills_the_dashboard_and_alerts() {
    let dir = tempfile::tempdir().unwrap();
    let head = "replicas = 3\nshards = 2\nlimits = { open_per_member = 5 }";
    fs::write(dir.path().join("fleet.toml"), fleet_file(head, 3)).unwrap();
    run(BINARY, &["cluster", "found", "fleet.toml", "--out", "net"], dir.path());
    let machine = dir.path().join("net/machines/127.0.0.1");
    let network = Network::of(LocalCluster::open(BINARY.as_ref(), &machine).unwrap(), dir);
    network.heal();
    let (prometheus, mut committees) = (Prometheus::start(&network), network.found_committees());

    let quorate = |line: &str| network.quorate(&format!("{line} --cluster net/cluster.toml --yes"));
    quorate("key generate busy.key");
    quorate("committee found busy busy.pub --threshold 1 --key busy.key");
    (0..5).for_each(|_| drop(quorate("decision open --no-reference busy pay --key busy.key")));
    prometheus.wait_for_alerts(&["LimitNear"]);

    let dashboard: Value = serde_json::from_str(DASHBOARD).unwrap();
    let panels = dashboard["panels"].as_array().unwrap();
    let queries = panels.iter().flat_map(|panel| panel["targets"].as_array().unwrap());
    let queries = queries.map(|it| it["expr"].as_str().unwrap().replace("$__rate_interval", "1m"));
    // A node has `quorate_unready` only while it is not ready.
    let metrics = Regex::new(r"quorate_\w+").unwrap();
    let metrics = metrics
        .find_iter(ALERTS.split_once("- name: quorate-daemons").unwrap().0)
        .map(|it| format!("last_over_time({}[1h])", it.as_str()));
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
    prometheus.wait_for_alerts(&["CertificateExpiring"]);
    fs::write(machine.join("server.pem"), "").unwrap();
    hang_up(0);
    prometheus.wait_for_alerts(&["ReloadFailed"]);
    network.kill([2]);
    prometheus.wait_for_alerts(&["NodeDown", "ShardAtRisk", "FleetMajorityAtRisk"]);
    network.kill([1]);
    prometheus.wait_for_alerts(&["ShardWithoutLeader", "NodeNotReady"]);
    network.kill([0]);
    prometheus.wait_for_alerts(&["FleetDown"]);
}
