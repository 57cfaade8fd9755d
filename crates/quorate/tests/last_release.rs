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
