//! The rolling upgrade from the last release's own binary. `.ci/last-release` builds that, and runs this.

#[path = "last_release/clients.rs"]
mod clients;
#[path = "last_release/disks.rs"]
mod disks;
#[path = "last_release/floor.rs"]
mod floor;
#[path = "last_release/foundings.rs"]
mod foundings;
#[allow(dead_code, reason = "the tests in `cluster` use the rest")]
#[path = "cluster/harness.rs"]
mod harness;
#[path = "last_release/holds.rs"]
mod holds;
#[path = "cluster/rolling.rs"]
mod rolling;

use harness::{BINARY, Network, run, until};
use quorate_cluster::LocalCluster;
use quorate_protocol::fleet::{LEVEL, OLDEST_LEVEL};
use rolling::{Release, roll_forward_back_and_forward_and_finish};
use std::path::Path;

#[test]
fn a_fleet_of_the_last_release_rolls_forward_back_and_forward_and_finishes_under_load() {
    let last = std::env::var("QUORATE_LAST_RELEASE").expect("it names the last release's binary");
    let (network, _) = fleet_of_the_last_release("--nodes 5 --shards 4");
    let old = Release { command: format!("'{last}'"), level: OLDEST_LEVEL };
    let new = Release { command: "quorate".into(), level: LEVEL };
    roll_forward_back_and_forward_and_finish(&network, &old, &new);
}

#[test]
fn no_backup_replaces_the_way_back_to_the_last_release() {
    let (_network, sh) = fleet_of_the_last_release("--nodes 1 --shards 1");
    sh(
        r#""$old" fleet backup --out backup; "$new" cluster down --dir .; "$new" cluster up --dir ."#,
    );
    sh(r#""$new" fleet backup --out backup; "$old" fleet backup --verify backup"#);

    sh(r#""$new" fleet finish-upgrade -k fleet/operator.key -y"#);
    sh("timeout 120 sh -c 'until grep -q quorate/9 nodes/0/data/owner; do sleep 0.1; done'");
    let said = sh(r#""$new" fleet backup --out backup 2>&1 || true"#);
    assert!(said.contains("the way back"), "{said}");
    sh(r#""$old" cluster restore --from backup --dir restored"#);
    sh(
        r#"for _ in 1 2; do "$new" fleet backup --out other; done; "$new" fleet backup --verify other"#,
    );
}

/// A shell in `dir`, in which `$old` is the last release's `quorate` and `$new` is this one's.
/// It gives what the script printed.
fn shell_in(dir: &Path) -> impl Fn(&str) -> String + use<> {
    let last = std::env::var("QUORATE_LAST_RELEASE").expect("it names the last release's binary");
    let dir = dir.to_owned();
    move |script: &str| {
        let setting =
            "export QUORATE_HOME=home QUORATE_CLUSTER=cluster.toml; old=$0 new=$1; set -e";
        run("sh", &["-c", &format!("{setting}; {script}"), &last, BINARY], &dir)
    }
}

/// A fleet of the last release, and a [shell](shell_in) in its directory.
fn fleet_of_the_last_release(options: &str) -> (Network, impl Fn(&str) -> String + use<>) {
    let dir = tempfile::tempdir().unwrap();
    let sh = shell_in(dir.path());
    sh(&format!(r#""$old" cluster up --dir . {options}"#));
    (Network::of(LocalCluster::open(BINARY.as_ref(), dir.path()).unwrap(), dir), sh)
}

#[test]
fn a_shard_that_is_rebuilt_onto_nodes_of_the_last_release_starts() {
    let (network, sh) = fleet_of_the_last_release("--nodes 7 --replicas 3 --shards 1");
    let [a, b, survivor] = *network.cluster.charter().roster().founding_replicas(0) else {
        panic!()
    };
    network.quorate(&format!("fleet can-stop {survivor} --wait 5min"));
    network.cluster.stop(survivor).unwrap();
    network.heal();
    network.kill([a, b]);
    for order in [format!("write-off {a},{b}"), "rebuild --lost".into()] {
        let line = format!(r#""$new" fleet {order} -k fleet/operator.key -y 2>&1 || true"#);
        until("the order is taken", || sh(&line).contains("accepted: "));
    }
    network.quorate("fleet status --wait 90s");
}
