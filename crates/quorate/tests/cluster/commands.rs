//! `quorate cluster`, as scripts and operators use it.

use crate::harness::{BINARY, Network, fleet_file, run};
use quorate_client::{Client, ClusterFile, Options};
use quorate_cluster::LocalCluster;
use serde_json::Value;
use std::path::Path;
use std::time::Duration;

fn cluster(line: &str, dir: &Path) -> String {
    run(BINARY, &["cluster"].into_iter().chain(line.split(' ')).collect::<Vec<_>>(), dir)
}

#[test]
fn scripts_start_inspect_and_stop_a_local_cluster() {
    let dir = tempfile::tempdir().unwrap();
    cluster("up --dir . --nodes 3", dir.path());
    let network = Network::of(LocalCluster::open(BINARY.as_ref(), dir.path()).unwrap(), dir);
    let cluster = |line| cluster(line, network.dir.path());
    let each = |field: &str| {
        let status: Value = serde_json::from_str(&cluster("status --dir . --json")).unwrap();
        status["nodes"]
            .as_array()
            .unwrap()
            .iter()
            .map(|node| node[field].clone())
            .collect::<Vec<_>>()
    };
    let committees = network.found_committees();
    assert_eq!(each("id"), [0, 1, 2]);
    assert_eq!(each("http")[1], network.cluster.node(1).unwrap().http);

    run("kill", &["-9", &each("pid")[1].to_string()], network.dir.path());
    // As if another command were halfway through preparing a node.
    std::fs::create_dir(network.dir.path().join("nodes/3")).unwrap();
    cluster("start --dir . 1");
    cluster("stop --dir . 2");
    assert_eq!(each("up"), [true, true, false]);
    cluster("down --dir .");
    assert_eq!(each("up"), [false; 3]);
    cluster("up --dir . --nodes 3");
    network.check(&committees);
}

#[test]
fn the_example_alerts_name_only_metrics_that_exist() {
    let network = Network::up(1, 1);
    network.found_committees();
    // Only a node that is not ready says why.
    network.cluster.prepare(1).unwrap();
    network.cluster.start(1).unwrap();
    let metrics = network.get(0, "/metrics") + &network.get(1, "/metrics");
    let alerts = include_str!("../../../../deploy/alerts.yml");
    // `tests/vaults` looks for those of the daemons.
    let alerts = alerts.split_once("- name: quorate-daemons").unwrap().0;
    let rules = alerts.lines().filter(|line| !line.contains("summary:"));
    let words = rules.flat_map(|line| line.split(|c: char| !c.is_ascii_alphanumeric() && c != '_'));
    // These need TLS, a refusal and a limit in use. The test with a real Prometheus looks for all.
    let occasional =
        ["certificate_expiry_timestamp_seconds", "api_failures_total", "limit_used_ratio"];
    for name in words
        .filter(|word| word.strip_prefix("quorate_").is_some_and(|it| !occasional.contains(&it)))
    {
        assert!(metrics.contains(&format!("# TYPE {name} ")), "{name} is not in:\n{metrics}");
    }
}

#[test]
fn a_fleet_founded_from_a_file_demands_its_token_and_takes_new_machines() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("fleet.toml"), fleet_file("replicas = 3\nshards = 2", 3))
        .unwrap();
    cluster("found fleet.toml --out out", dir.path());
    run("cp", &["-R", "out/machines/127.0.0.1", "copy"], dir.path());
    cluster("up --dir copy --data-root disk", dir.path());
    let machine = LocalCluster::open(BINARY.as_ref(), &dir.path().join("copy")).unwrap();
    let network = Network::of(machine, dir);
    let mut committees = network.found_committees();
    network.work(&mut committees);
    assert!(network.dir.path().join("disk/2/log").exists());

    let mut file = ClusterFile::load(network.cluster.cluster_file()).unwrap();
    (file.token, file.token_file) = (None, None);
    let options = Options { deadline: Duration::from_secs(1), ..Options::default() };
    let refusal = network.runtime.block_on(async {
        Client::new(&file, options).unwrap().committee(committees[0].name()).await.unwrap_err()
    });
    assert!(refusal.to_string().contains("token"), "{refusal}");

    std::fs::write(network.dir.path().join("more.toml"), fleet_file("", 1)).unwrap();
    assert!(cluster("prepare --dir out more.toml", network.dir.path()).contains("nodes [3]"));
    assert!(network.dir.path().join("out/machines/127.0.0.1/nodes/3/node.key").exists());
}

/// Node 0 takes ten seconds to stop, since its shards cannot do without it while node 1 is down.
#[test]
fn start_waits_for_a_node_that_is_still_stopping_and_starts_it_again() {
    let network = Network::up(3, 3);
    network.kill([1]);
    for signals in ["kill -TERM $0", "kill -STOP $0; kill -TERM $0", "kill -KILL $0"] {
        network.cluster.wait_until_serving(crate::harness::PATIENCE).unwrap();
        let old = network.cluster.pid(0).unwrap();
        let script = format!("{signals}; \"$1\" cluster start --dir . 0");
        run("sh", &["-ec", &script, &old.to_string(), BINARY], network.dir.path());
        assert!(network.cluster.pid(0).is_some_and(|new| new != old), "after {signals}");
        network.heal();
        network.kill([1]);
    }
}
