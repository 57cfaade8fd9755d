//! The rolling upgrade from the last release's own binary. `.ci/last-release` builds that, and runs this.

#[allow(dead_code, reason = "the tests in `cluster` use the rest")]
#[path = "cluster/harness.rs"]
mod harness;
#[path = "cluster/rolling.rs"]
mod rolling;

use harness::{BINARY, Network, run, until};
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
    let (_network, sh) = fleet_of_the_last_release("--nodes 1 --shards 1");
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

/// A fleet of the last release, and a shell in it with `$old` and `$new`.
fn fleet_of_the_last_release(options: &str) -> (Network, impl Fn(&str) -> String + use<>) {
    let last = std::env::var("QUORATE_LAST_RELEASE").expect("it names the last release's binary");
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().to_owned();
    let sh = move |script: &str| {
        let setting =
            "export QUORATE_HOME=home QUORATE_CLUSTER=cluster.toml; old=$0 new=$1; set -e";
        run("sh", &["-c", &format!("{setting}; {script}"), &last, BINARY], &path)
    };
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

#[test]
fn nodes_that_the_last_release_has_refilled_need_a_word_if_all_are_upgraded_at_once() {
    let (network, sh) = fleet_of_the_last_release("--nodes 3 --shards 1");
    let mut committees = network.found_committees();
    network.work(&mut committees);
    for id in 0..2 {
        network.quorate(&format!("fleet can-stop {id} --wipe --wait 5min"));
        network.cluster.stop(id).unwrap();
        sh(&format!(r#"rm -r nodes/{id}/data; "$old" cluster start --dir . {id}"#));
        network.quorate("fleet status --healthy --wait 5min");
        // That release notes it only after it is ready.
        until("the refill is noted", || !network.data_dir(id).join("blank").exists());
    }
    network.kill(0..3);
    network.cluster.start_all().unwrap();
    until("it advises", || network.quorate("fleet status").contains("--trust-disk"));
    network.kill(0..2);
    sh(r#"for id in 0 1; do "$new" node --config nodes/$id/node.toml --trust-disk; done"#);
    network.heal();
    network.check(&committees);
}

#[test]
fn the_last_order_names_the_committees_that_it_will_hold_and_a_pardon_before_it_spares_them() {
    let last = std::env::var("QUORATE_LAST_RELEASE").expect("it names the last release's binary");
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().to_owned();
    let sh = |fleet: &str, script: &str| {
        let setting = format!(
            "export QUORATE_HOME=home QUORATE_CLUSTER={fleet}/cluster.toml; old=$0 new=$1; set -e"
        );
        run("sh", &["-c", &format!("{setting}; {script}"), &last, BINARY], &path)
    };
    sh(
        "lost",
        r#""$old" cluster up --dir lost --nodes 1 --shards 1
        trap '"$old" cluster down --dir lost' EXIT
        for who in a b g; do "$old" key generate $who.key; done
        for name in spared stray reported restored; do
            "$old" committee found $name a.pub b.pub --threshold 1 --guardian g.pub -k g.key -k a.key -k b.key -y
        done
        "$old" fleet backup --out backup"#,
    );
    sh("net", r#""$old" cluster restore --from backup --dir net; "$old" cluster up --dir net"#);
    let _network =
        Network::of(LocalCluster::open(BINARY.as_ref(), &path.join("net")).unwrap(), dir);
    sh(
        "net",
        r#""$old" fleet close-proving -k lost/fleet/operator.key -y --timeout 60s
        for name in spared stray reported; do
            "$old" rotation propose $name --pardon lost --approve -k a.key -k b.key -y
        done
        "$old" rotation propose stray --revoke b.pub --approve -k a.key -y
        "$old" rotation propose reported --revoke b.pub -k g.key -y
        "$new" cluster down --dir net; "$new" cluster up --dir net"#,
    );
    let said = sh("net", r#""$new" fleet finish-upgrade -k lost/fleet/operator.key -y 2>&1"#);
    assert!(said.contains("there: reported\n") && said.contains("after it: restored\n"), "{said}");
    sh(
        "net",
        "timeout 120 sh -c 'until grep -q quorate/7 net/nodes/0/data/owner; do sleep 0.1; done'",
    );
    for (name, is_held) in
        [("spared", false), ("stray", false), ("reported", true), ("restored", true)]
    {
        let said = sh(
            "net",
            &format!(r#""$new" decision open {name} rent --approve -k a.key -y 2>&1 || true"#),
        );
        assert!(said.contains("approved") && said.contains("HELD") == is_held, "{said}");
    }
}

#[test]
#[should_panic(expected = "open bug M87: ")]
fn the_last_order_names_one_whose_pardon_came_before_a_second_restore() {
    let last = std::env::var("QUORATE_LAST_RELEASE").expect("it names the last release's binary");
    let dir = tempfile::tempdir().unwrap();
    let script = r#"export QUORATE_HOME=home QUORATE_CLUSTER=one/cluster.toml; old=$0 new=$1 at=one; set -e
        "$old" cluster up --dir one --nodes 1 --shards 1
        trap '"$new" cluster down --dir $at' EXIT
        "$old" key generate a.key
        "$old" committee found twice a.pub --threshold 1 -k a.key -y
        for next in two three; do
            [ $at = one ] || "$old" rotation propose twice --pardon lost --approve -k a.key -y
            "$old" fleet backup --out $at.backup
            "$old" cluster down --dir $at
            "$old" cluster restore --from $at.backup --dir $next
            at=$next QUORATE_CLUSTER=$next/cluster.toml
            "$old" cluster up --dir $at
            "$old" fleet close-proving -k one/fleet/operator.key -y --timeout 60s
        done
        "$new" cluster down --dir $at; "$new" cluster up --dir $at
        "$new" fleet finish-upgrade -k one/fleet/operator.key -y 2>&1"#;
    let said = run("sh", &["-c", script, &last, BINARY], dir.path());
    assert!(said.contains("after it: twice"), "open bug M87: the review does not name it");
}
