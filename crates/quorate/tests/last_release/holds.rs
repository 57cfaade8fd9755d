//! What level 8 holds in a fleet that earlier releases have run, and what their clients are then told.

use crate::floor::{fleet_at_level_6, lower_to_level_6};
use crate::harness::{BINARY, Network, until};
use quorate_cluster::LocalCluster;

const WAIT: &str = "import sys, quorate
committee = quorate.Client('two/cluster.toml').committee('late', genesis=sys.argv[1])
committee.find('rent').wait(timeout=60)";

#[test]
fn the_last_order_names_and_holds_a_committee_that_was_founded_on_a_restored_fleet_at_level_6() {
    let (first, sh) = fleet_at_level_6(3);
    sh(r#""$old" key generate a.key; "$old" fleet backup --out backup
        "$old" cluster down --dir .; "$old" cluster restore --from backup --dir two"#);
    let dir = first.dir.path().join("two");
    (0..3).for_each(|id| lower_to_level_6(&dir, id));
    let cluster = LocalCluster::open(BINARY.as_ref(), &dir).unwrap();
    let restored = Network::of(cluster, tempfile::tempdir().unwrap());
    let sh = |script: &str| sh(&format!("export QUORATE_CLUSTER=two/cluster.toml; {script}"));
    let finish = |by: &str| {
        let said = sh(&format!(
            r#""${by}" fleet status --healthy --wait 5min; "${by}" fleet finish-upgrade -k fleet/operator.key -y 2>&1"#
        ));
        until("the upgrade is finished", || {
            !sh(&format!(r#""${by}" fleet status"#)).contains("upgrade")
        });
        said
    };
    sh(
        r#""$old" cluster up --dir two; "$old" fleet close-proving -k fleet/operator.key -y --timeout 60s
        "$old" fleet status --healthy --wait 5min
        for name in late spared; do "$old" committee found $name a.pub --threshold 1 -k a.key -y; done"#,
    );
    finish("old");
    let open = |name: &str| {
        sh(&format!(
            r#""$old" decision open {name} rent --reference rent --approve -k a.key -y 2>&1 || true"#
        ))
    };
    assert!(!open("late").contains("HELD"), "level 7 holds it already");
    sh(
        r#""$old" rotation propose spared --pardon lost --approve -k a.key -y; "$old" cluster down --dir two"#,
    );
    restored.heal();

    let said = finish("new");
    assert!(said.contains("with `--pardon lost`: late\n"), "{said}");
    until("it is held", || open("late").contains("HELD"));
    assert!(!open("spared").contains("HELD"));

    // That release's Python does not say that it understands holds.
    let python = crate::OLDEST.python();
    let wait = format!(
        r#"genesis=$("$new" committee show late --json | sed -n 's/.*"genesis": *"\([0-9a-f]*\)".*/\1/p' | head -1)
        '{python}' -c "{WAIT}" "$genesis" 2>&1 && echo paid || true"#
    );
    let said = sh(&wait);
    assert!(said.contains("Upgrade it to 0.10.0") && !said.contains("paid\n"), "{said}");
    sh(r#""$old" rotation propose late --pardon lost --approve -k a.key -y"#);
    assert_eq!(sh(&wait).lines().last(), Some("paid"));
}
