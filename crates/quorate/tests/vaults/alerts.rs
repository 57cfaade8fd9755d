//! The example alerts for the programs around a cluster.

use crate::prometheus::{Prometheus, metrics_in_alerts};
use crate::rig::{Rig, start, until};

#[test]
fn prometheus_scrapes_the_daemons_and_alerts() {
    let mut rig = Rig::new(1, "");
    rig.start_relay("");
    let (listen, genesis) = ("--listen 127.0.0.1:0", rig.vaults[0].epoch.genesis());
    let executor = format!(
        "quorate executor --committee v0 --genesis {genesis} --state pay.db --from-now {listen} -- true"
    );
    let running = [
        start(&rig.desk, "signer", &format!("quorate signer {listen} -- echo abstain")),
        start(&rig.desk, "executor", &executor),
    ];
    let urls = ["signer", "executor", "relay"].map(|it| rig.await_line(it, "metrics are at "));
    let targets = urls.each_ref().map(|it| &it["http://".len()..]);
    let prometheus = Prometheus::start(&rig.desk.path(""), "quorate-daemons", &targets);
    let wait = |what: &str, is_so: &dyn Fn() -> bool| {
        until(what, || is_so().then_some(()).ok_or(String::new()));
    };
    for name in metrics_in_alerts("quorate-daemons") {
        wait(name, &|| prometheus.has_data(name));
    }
    // No node is scraped here.
    wait("calm", &|| !prometheus.has_data(r#"ALERTS{alertname!="QuorateFleetDown"}"#));

    rig.gate = None;
    wait("the gate's alert", &|| prometheus.is_firing("RelayUnhealthy"));
    rig.desk.ok("quorate cluster down --dir net");
    for name in ["SignerUnhealthy", "ExecutorUnhealthy"] {
        wait(name, &|| prometheus.is_firing(name));
    }
    drop(running);
    wait("the alert for the dead", &|| prometheus.is_firing("DaemonDown"));
}
