//! The rolling upgrade from the last release's own binary. `.ci/last-release` builds that, and runs this.

#[allow(dead_code, reason = "the tests in `cluster` use the rest")]
#[path = "cluster/harness.rs"]
mod harness;
#[path = "cluster/rolling.rs"]
mod rolling;

use harness::{BINARY, Network, run};
use quorate_cluster::LocalCluster;
use quorate_protocol::fleet::{LEVEL, OLDEST_LEVEL};
use rolling::{Release, roll_forward_back_and_forward_and_finish};

#[test]
fn a_fleet_of_the_last_release_rolls_forward_back_and_forward_and_finishes_under_load() {
    let last = std::env::var("QUORATE_LAST_RELEASE").expect("it names the last release's binary");
    let dir = tempfile::tempdir().unwrap();
    run(&last, &["cluster", "up", "--dir", ".", "--nodes", "5", "--shards", "4"], dir.path());
    let network = Network::of(LocalCluster::open(BINARY.as_ref(), dir.path()).unwrap(), dir);
    let old = Release { command: format!("'{last}'"), level: OLDEST_LEVEL };
    let new = Release { command: "quorate".into(), level: LEVEL };
    roll_forward_back_and_forward_and_finish(&network, &old, &new);
}

#[test]
fn no_backup_replaces_the_way_back_to_the_last_release() {
    let last = std::env::var("QUORATE_LAST_RELEASE").expect("it names the last release's binary");
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().to_owned();
    let sh = |script: &str| {
        let setting =
            "export QUORATE_HOME=home QUORATE_CLUSTER=cluster.toml; old=$0 new=$1; set -e";
        run("sh", &["-c", &format!("{setting}; {script}"), &last, BINARY], &path)
    };
    run(&last, &["cluster", "up", "--dir", ".", "--nodes", "1", "--shards", "1"], &path);
    let _network = Network::of(LocalCluster::open(BINARY.as_ref(), &path).unwrap(), dir);
    sh(
        r#""$old" fleet backup --out backup; "$new" cluster down --dir .; "$new" cluster up --dir ."#,
    );
    sh(r#""$new" fleet backup --out backup; "$old" fleet backup --verify backup"#);

    sh(r#""$new" fleet finish-upgrade -k fleet/operator.key -y"#);
    sh("timeout 120 sh -c 'until grep -q quorate/7 nodes/0/data/owner; do sleep 0.1; done'");
    let said = sh(r#""$new" fleet backup --out backup 2>&1 || true"#);
    assert!(said.contains("the way back"), "{said}");
    sh(r#""$old" cluster restore --from backup --dir restored"#);
    sh(
        r#"for _ in 1 2; do "$new" fleet backup --out other; done; "$new" fleet backup --verify other"#,
    );
}
