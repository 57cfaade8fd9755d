//! Foundings go on at every stage of the rolling upgrade, and release 0.9.0 reads the new ones.

use crate::OLDEST;
use crate::harness::{BINARY, Network, until};
use quorate_cluster::LocalCluster;

#[test]
fn both_releases_found_until_the_upgrade_is_finished_and_the_older_reads_all_that_is_founded() {
    // With a shard for each node to lead, and these many names, leaders of both releases get foundings.
    let (network, sh) = OLDEST.fleet("--nodes 3 --replicas 3 --shards 3");
    sh(r#""$old" key generate a.key"#);
    let found = |by: &str, name: &str| {
        format!(r#""${by}" committee found {name} a.pub --threshold 1 -k a.key -y --timeout 60s"#)
    };
    for upgraded in 0..=3 {
        for (by, nth) in ["old", "new"].into_iter().flat_map(|by| (0..4).map(move |nth| (by, nth)))
        {
            sh(&found(by, &format!("{by}-{upgraded}-{nth}")));
        }
        if upgraded < 3 {
            network.quorate(&format!("fleet can-stop {upgraded} --wait 5min"));
            network.cluster.stop(upgraded).unwrap();
            network.cluster.start(upgraded).unwrap();
            network.quorate("fleet status --healthy --wait 5min");
        }
    }

    sh(r#""$new" fleet finish-upgrade -k fleet/operator.key -y"#);
    let mut names = (0..).map(|nth| format!("late-{nth}"));
    until("release 0.9.0 may no longer found", || {
        let said = sh(&format!("{} 2>&1 || true", found("old", &names.next().unwrap())));
        said.contains("make it with a client of 0.10.0")
    });
    sh(&found("old", "old-0-0"));
    sh(&found("new", "young"));
    sh(r#"
        export QUORATE_HOME=elsewhere
        "$old" rotation propose young --drill --approve -k a.key -y
        "$old" decision open young rent --reference may --approve -k a.key -y
        "$old" committee history young --out chain.json
        "$old" verify chain.json
    "#);
}

/// Upgrades the one node, founds a committee with this release, and has `a` and `c` approve its rent.
const FOUND: &str = r#"
    "$new" cluster down --dir $dir; "$new" cluster up --dir $dir; "$new" fleet status --healthy --wait 5min
    for who in a b c; do "$old" key generate $who.key; done
    "$new" committee found young a.pub b.pub c.pub --threshold 2 -k a.key -k b.key -k c.key -y
    "$old" rotation propose young --pardon lost --approve -k a.key -k b.key -y
    "$old" decision open young rent --reference rent --approve -k a.key -k c.key -y --json > rent.json
    "$old" rotation propose young --freeze --approve -k a.key -k b.key -y"#;
const GO_BACK: &str = r#"
    "$new" fleet status --healthy --wait 5min; "$new" cluster down --dir $dir
    "$old" cluster up --dir $dir; "$old" fleet status --healthy --wait 5min"#;
const REMOVE: &str =
    r#""$old" rotation propose young --remove c --routine --approve -k a.key -k b.key -y"#;
/// Prints the exit code of release 0.9.0's payer, which is 11 for an approval that it holds.
const THAW_AND_PAY: &str = r#"
    "$old" rotation propose young --unfreeze --approve -k a.key -k b.key -y
    id=$(sed -n 's/.*"id": *"\([0-9a-f]*\)".*/\1/p' rent.json | head -1)
    code=0; "$old" decision wait young $id || code=$?; echo $code"#;

#[test]
fn release_0_9_holds_for_a_key_that_leaves_in_a_freeze_in_a_committee_that_this_one_founded() {
    let (_network, sh) = OLDEST.fleet("--nodes 1 --shards 1");
    let said = sh(&["dir=.", FOUND, GO_BACK, REMOVE, THAW_AND_PAY].join("\n"));
    assert_eq!(said.lines().last(), Some("11"), "{said}");
}

/// A restored fleet takes only foundings with a stamp. It gives a shell in which `$dir` is that fleet.
fn restored_fleet() -> ([Network; 2], impl Fn(&str) -> String) {
    let (first, sh) = OLDEST.fleet("--nodes 1 --shards 1");
    sh(r#""$old" fleet backup --out backup; "$old" cluster down --dir .
        "$old" cluster restore --from backup --dir two"#);
    let cluster = LocalCluster::open(BINARY.as_ref(), &first.dir.path().join("two")).unwrap();
    let restored = Network::of(cluster, tempfile::tempdir().unwrap());
    let sh = move |it: &str| sh(&format!("dir=two; export QUORATE_CLUSTER=two/cluster.toml; {it}"));
    sh(
        r#""$old" cluster up --dir two; "$old" fleet close-proving -k fleet/operator.key -y --timeout 60s"#,
    );
    ([restored, first], sh)
}

#[test]
fn a_restored_fleet_founds_nothing_until_its_upgrade_is_finished() {
    let (_networks, sh) = restored_fleet();
    let found = r#""$new" committee found young a.pub --threshold 1 -k a.key -y 2>&1 || true"#;
    sh(
        r#""$new" cluster down --dir $dir; "$new" cluster up --dir $dir; "$new" fleet status --healthy --wait 5min
        "$new" key generate a.key"#,
    );
    let said = sh(found);
    assert!(said.contains("wait for `quorate fleet finish-upgrade`"), "{said}");
    sh(r#""$new" fleet finish-upgrade -k fleet/operator.key -y"#);
    until("it founds", || !sh(found).contains("finish-upgrade"));
    sh(r#""$old" committee show young"#);
}

/// So a shard that has lost data cannot take those of 0.9.0 meanwhile.
#[test]
fn a_founding_with_no_stamp_is_the_same_request_to_the_same_disks_whether_it_is_new_or_a_thiefs() {
    let (first, sh) = OLDEST.fleet("--nodes 1 --shards 1");
    sh(r#"for who in a b c; do "$old" key generate $who.key; done
        "$old" committee found young a.pub b.pub c.pub --threshold 2 --out founding.json
        "$old" sign founding.json -k a.key -k b.key -k c.key -y
        "$old" fleet backup --out backup"#);
    let theft = r#""$old" submit founding.json -y
        "$old" rotation propose young --remove c --revoke c.pub --approve -k a.key -k b.key -y"#;
    sh(r#""$old" cluster down --dir ."#);
    let [honest, stolen] = [("honest", ""), ("stolen", theft)].map(|(dir, lost)| {
        sh(&format!(
            r#""$old" cluster up --dir .; "$old" fleet status --healthy --wait 5min
            {lost}
            "$old" cluster down --dir .; "$old" cluster restore --from backup --dir {dir}"#
        ));
        let cluster = LocalCluster::open(BINARY.as_ref(), &first.dir.path().join(dir)).unwrap();
        let _stopper = Network::of(cluster, tempfile::tempdir().unwrap());
        sh(&format!(
            r#"export QUORATE_CLUSTER={dir}/cluster.toml QUORATE_HOME={dir}/home
            {{ "$old" cluster up --dir {dir}; "$old" fleet close-proving -k fleet/operator.key -y --timeout 60s
              "$new" cluster down --dir {dir}; "$new" cluster up --dir {dir}; "$new" fleet status --healthy --wait 5min
            }} >&2
            find backup -type f | sort | xargs cksum; cksum founding.json
            "$old" submit founding.json -y 2>&1 | grep -o 'must name one generation'"#
        ))
    });
    assert_eq!(honest, stolen);
}

/// A step that is refused ends the story with nothing paid.
#[test]
fn release_0_9_pays_no_key_that_left_a_stamped_committee_in_a_freeze() {
    let (_networks, sh) = restored_fleet();
    let story = [FOUND, GO_BACK, REMOVE, THAW_AND_PAY].join("\n");
    let said = sh(&format!("set +e; (set -e; {story}); true"));
    assert!(!said.ends_with("\n0\n"), "it pays: {said}");
}
