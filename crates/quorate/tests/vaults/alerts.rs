//! The example alerts for the programs around a cluster.

use crate::rig::{Rig, start};

#[test]
fn the_alerts_of_the_daemons_name_only_metrics_that_exist() {
    let mut rig = Rig::new(1, "");
    rig.start_relay("");
    let (listen, genesis) = ("--listen 127.0.0.1:0", rig.vaults[0].epoch.genesis());
    let executor = format!(
        "quorate executor --committee v0 --genesis {genesis} --state pay.db --from-now {listen} -- true"
    );
    let _running = [
        start(&rig.desk, "signer", &format!("quorate signer {listen} -- echo abstain")),
        start(&rig.desk, "executor", &executor),
    ];
    let scrape =
        |name| rig.desk.ok(&format!("curl -s {}/metrics", rig.await_line(name, "metrics are at ")));
    let served = ["signer", "executor", "relay"].map(scrape).concat();
    let alerts = include_str!("../../../../deploy/alerts.yml")
        .split_once("- name: quorate-daemons")
        .unwrap()
        .1;
    let words = alerts.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
    for name in words.filter(|it| it.starts_with("quorate_")) {
        assert!(served.contains(&format!("# TYPE {name} ")), "{name} is not in:\n{served}");
    }
}
