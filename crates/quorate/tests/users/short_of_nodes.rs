//! A fleet with fewer live nodes than replicas: what its status advises works, and so do its backups.

use crate::backup::{RESTORED, Stopper, UNPINNED, approve, remove_carol};
use crate::desk::treasury;
use std::time::{Duration, Instant};

const ADD_ONE: &str = "4 nodes left for 5 replicas; `quorate fleet add` 1 more, and then remove";

/// Four live nodes cannot take five replicas, so a shard that has all four goes on naming the node that was removed.
#[test]
fn a_fleet_that_is_short_of_nodes_is_backed_up_and_restored() {
    let desk = treasury("--nodes 6 --shards 4 --threads 1");
    let (_stopper, cluster) = (Stopper(&desk, "restored"), desk.cluster());
    let paid = approve(&desk, "");
    [4, 5].into_iter().for_each(|id| cluster.kill(id).unwrap());
    desk.json("quorate fleet write-off 4,5 -k net/fleet/operator.key");
    assert!(desk.ok("quorate fleet status --wait 60s").contains(ADD_ONE));
    desk.json("quorate fleet backup --out backup");
    desk.json("quorate fleet remove 4 -k net/fleet/operator.key");
    assert!(desk.ok("quorate fleet status --wait 60s").contains("still needs removed node 4"));
    remove_carol(&desk, "treasury");
    desk.json("quorate fleet backup --out backup");

    desk.ok(
        "quorate cluster down --dir net && quorate cluster restore --from backup --dir restored",
    );
    desk.ok("quorate cluster up --dir restored");
    desk.ok(&format!("quorate fleet status --healthy --wait 60s {RESTORED}"));
    assert_eq!(desk.json(&format!("{UNPINNED} committee show treasury"))["epoch"], 2);
    assert_eq!(
        desk.json(&format!("{UNPINNED} decision show treasury {paid}"))["outcome"],
        "approved"
    );
}

#[test]
fn a_restored_fleet_waits_for_no_removed_node_that_was_still_holding_and_witnessing_its_shards() {
    let desk = treasury("--nodes 6 --shards 4 --threads 1");
    let _stopper = Stopper(&desk, "restored");
    let paid = approve(&desk, "");
    desk.cluster().kill(5).unwrap();
    desk.json("quorate fleet write-off 5 -k net/fleet/operator.key --timeout 60s");
    desk.json("quorate fleet remove 4 -k net/fleet/operator.key --timeout 60s");
    assert!(desk.ok("quorate fleet status --wait 60s").contains("still needs removed node 4"));
    desk.json("quorate fleet backup --out backup --timeout 60s");
    desk.ok(
        "quorate cluster down --dir net && quorate cluster restore --from backup --dir restored",
    );
    desk.ok("quorate cluster up --dir restored");
    desk.ok(&format!("quorate fleet status --healthy --wait 60s {RESTORED}"));
    desk.ok(&format!("quorate decision certificate treasury {paid} {RESTORED}"));
}

#[test]
fn a_fleet_of_five_adds_a_node_before_it_removes_one() {
    let desk = treasury("--nodes 5 --shards 4 --threads 1");
    desk.cluster().kill(4).unwrap();
    desk.json("quorate fleet write-off 4 -k net/fleet/operator.key");
    assert!(desk.ok("quorate fleet status --wait 60s").contains(ADD_ONE));
    desk.ok("quorate cluster grow --dir net --nodes 1");
    desk.json("quorate fleet backup --out backup");
    desk.json("quorate fleet remove 4 -k net/fleet/operator.key");
    desk.ok("quorate fleet status --healthy --wait 60s");
    desk.json("quorate fleet backup --out backup");
}

#[test]
fn no_removal_leaves_half_of_the_roster_written_off() {
    let desk = treasury("--nodes 7 --replicas 3 --shards 1 --threads 1");
    (4..7).for_each(|id| desk.cluster().kill(id).unwrap());
    desk.json("quorate fleet write-off 4-6 -k net/fleet/operator.key");
    desk.ok("quorate fleet status --wait 60s");
    let refusal = desk.ok("! quorate fleet remove 3 -k net/fleet/operator.key --yes 2>&1");
    assert!(refusal.contains("first remove nodes [4, 5, 6]"), "{refusal}");
    desk.json("quorate fleet remove 3-6 -k net/fleet/operator.key");
    desk.ok("quorate fleet status --healthy --wait 60s");
}

#[test]
fn a_power_cut_after_a_growth_stops_no_shard_although_the_new_disks_have_no_mark() {
    let desk = crate::desk::Desk::with_cluster("--nodes 3 --shards 2 --threads 1", &["alice"]);
    desk.ok("quorate cluster prepare --dir net --nodes 4 && rm net/nodes/[3-6]/data/new");
    desk.ok("quorate fleet add net/joining.json -k net/fleet/operator.key --yes --timeout 60s");
    // The founders have stored the order once they show its roster.
    while !desk.run("sleep 0.1; quorate fleet status").1.contains("roster version 1") {}
    for pid in desk.cluster().status().iter().filter_map(|it| it.pid) {
        desk.ok(&format!("kill -KILL {pid}"));
    }
    desk.ok("quorate cluster down --dir net && quorate cluster start --dir net");
    desk.ok("quorate fleet status --healthy --wait 120s");
}

/// Y230. The removed node still holds a shard, and only a node of the roster can be revived.
#[test]
fn the_status_advises_no_revival_of_a_removed_node() {
    let desk = treasury("--nodes 7 --replicas 3 --shards 1 --threads 1");
    let dead = desk.json("quorate fleet status")["shards"][0]["replicas"][2].as_u64().unwrap();
    desk.cluster().kill(dead as u32).unwrap();
    desk.json(&format!("quorate fleet remove {dead} -k net/fleet/operator.key --timeout 60s"));
    desk.ok("quorate cluster down --dir net");
    let living = Vec::from_iter((0..7).filter(|it| *it != dead).map(|it| it.to_string()));
    desk.ok(&format!("quorate cluster start --dir net {}", living.join(" ")));
    let (advice, began) = (format!("`quorate fleet write-off {dead}`"), Instant::now());
    let status = loop {
        let status = desk.run("sleep 0.2; quorate fleet status").1;
        // The shard may have left that node before the fleet stopped.
        if status.contains(&advice) || status.starts_with("healthy") {
            break status;
        }
        assert!(began.elapsed() < Duration::from_secs(120), "{status}");
    };
    assert!(!status.contains("cluster revive"), "{status}");
    if status.contains(&advice) {
        desk.json(&format!(
            "quorate fleet write-off {dead} -k net/fleet/operator.key --timeout 60s"
        ));
    }
    desk.ok("quorate fleet status --healthy --wait 120s");
}
