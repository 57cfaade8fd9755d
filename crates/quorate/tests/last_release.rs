//! Rolling upgrades from the last two releases' own binaries. `.ci/last-release` builds those, and runs this.

#[path = "last_release/clients.rs"]
mod clients;
#[path = "desk/mod.rs"]
mod desk;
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
#[allow(dead_code, reason = "the tests in `vaults` use the rest")]
#[path = "vaults/rig.rs"]
mod rig;
#[path = "cluster/rolling.rs"]
mod rolling;

use harness::{BINARY, Network, run, until};
use quorate_cluster::LocalCluster;
use quorate_protocol::fleet::{LEVEL, Level};
use rolling::{Release, roll_forward_back_and_forward_and_finish};
use std::path::Path;

/// An earlier release that can run beside this one.
#[derive(Clone, Copy)]
struct Old {
    version: &'static str,
    level: Level,
}

const OLDEST: Old = Old { version: "0.9.0", level: 7 };
const LAST: Old = Old { version: "0.10.0", level: 8 };

impl Old {
    fn file(self, name: &str) -> String {
        let all = std::env::var("QUORATE_RELEASES").expect("it names the folder of the releases");
        format!("{all}/{}/{name}", self.version)
    }

    /// It has that release's package.
    fn python(self) -> String {
        self.file("venv/bin/python")
    }

    /// A shell in `dir`, in which `$old` is that release's `quorate` and `$new` is this one's.
    /// It gives what the script printed.
    fn shell_in(self, dir: &Path) -> impl Fn(&str) -> String + use<> {
        let (old, dir) = (self.file("quorate"), dir.to_owned());
        move |script: &str| {
            let setting =
                "export QUORATE_HOME=home QUORATE_CLUSTER=cluster.toml; old=$0 new=$1; set -e";
            run("sh", &["-c", &format!("{setting}; {script}"), &old, BINARY], &dir)
        }
    }

    /// A fleet of that release, and a [shell](Self::shell_in) in its directory.
    fn fleet(self, options: &str) -> (Network, impl Fn(&str) -> String + use<>) {
        let dir = tempfile::tempdir().unwrap();
        let sh = self.shell_in(dir.path());
        sh(&format!(r#""$old" cluster up --dir . {options}"#));
        (Network::of(LocalCluster::open(BINARY.as_ref(), dir.path()).unwrap(), dir), sh)
    }
}

#[test]
fn a_fleet_of_the_last_release_rolls_forward_back_and_forward_and_finishes_under_load() {
    roll_from(LAST);
}

#[test]
fn so_does_a_fleet_of_the_release_before() {
    roll_from(OLDEST);
}

fn roll_from(old: Old) {
    let (network, _) = old.fleet("--nodes 5 --shards 4");
    let old = Release { command: format!("'{}'", old.file("quorate")), level: old.level };
    let new = Release { command: "quorate".into(), level: LEVEL };
    roll_forward_back_and_forward_and_finish(&network, &old, &new);
}

#[test]
fn no_backup_replaces_the_way_back_to_an_earlier_release() {
    [OLDEST, LAST].into_iter().for_each(keep_the_way_back);
}

fn keep_the_way_back(old: Old) {
    let (_network, sh) = old.fleet("--nodes 1 --shards 1");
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

#[test]
fn a_shard_that_is_rebuilt_onto_nodes_of_an_earlier_release_starts() {
    [OLDEST, LAST].into_iter().for_each(rebuild_onto);
}

fn rebuild_onto(old: Old) {
    let (network, sh) = old.fleet("--nodes 7 --replicas 3 --shards 1");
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

#[test]
fn a_relay_pays_although_its_entry_node_is_of_the_last_release() {
    let (desk, old) = (desk::Desk::new(), LAST.file("quorate"));
    desk.ok(&format!("'{old}' cluster up --dir net --nodes 3 --shards 1"));
    desk.ok("quorate cluster stop --dir net 1 2 && quorate cluster start --dir net 1 2");
    desk.ok("quorate key generate ann.key && quorate key generate backend.key");
    desk.ok("quorate profile add ann --cluster net/cluster.toml --key ann.key");
    let mut rig = rig::Rig::at(desk, 1, "");
    rig.start_relay("--confirmations 1 --via 0");
    rig.open("w-1", "1 ETH");
    assert_eq!(rig.await_status("w-1", "is paid by"), 0);
}
