//! Foundings go on at every stage of the rolling upgrade, and the last release reads the new ones.

use crate::fleet_of_the_last_release;
use crate::harness::until;

#[test]
fn both_releases_found_until_the_upgrade_is_finished_and_the_last_reads_all_that_is_founded() {
    // With a shard for each node to lead, and these many names, leaders of both releases get foundings.
    let (network, sh) = fleet_of_the_last_release("--nodes 3 --replicas 3 --shards 3");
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
    until("the last release may no longer found", || {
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
