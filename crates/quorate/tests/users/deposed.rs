//! Nodes that the fleet has gone on without still give their old view. No command may act on it.

#[allow(dead_code, reason = "the bench uses all of it")]
#[path = "../../../bench/src/faults/proxy.rs"]
mod proxy;

use crate::backup::{Stopper, UNPINNED, approve, remove_carol};
use crate::desk::{Desk, treasury};
use crate::restored_fleets::{HEALTHY, OPERATOR, insist};
use crate::restores::use_named_credentials;
use proxy::{Cut, Proxies};
use quorate_client::ClusterFile;
use quorate_protocol::NodeId;
use std::time::Duration;

#[test]
fn a_backup_through_the_follower_of_a_deposed_leader_lacks_nothing() {
    let desk = treasury("--nodes 5 --shards 1 --threads 1");
    let (_stopper, cluster) = (Stopper(&desk, "restored"), desk.cluster());
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let proxies = Proxies::start(&runtime, &cluster).unwrap();
    cluster.down().unwrap();
    cluster.ids().into_iter().for_each(|id| cluster.set_dial(id, proxies.dial_table(id)).unwrap());
    desk.ok("quorate cluster up --dir net");
    let status = desk.json("quorate fleet status --healthy --wait 60s");
    let leader = status["shards"][0]["leader"].as_u64().unwrap() as NodeId;
    let side = vec![leader, (leader + 1) % 5];
    let mut file = ClusterFile::load(desk.path("net/cluster.toml")).unwrap();
    file.nodes.retain(|node| node.id == side[1]);
    desk.write("follower.toml", file.to_toml());

    side.iter().for_each(|id| cluster.pause(*id).unwrap());
    proxies.set(Cut { side: side.clone(), mute: true, deaf: true, resets: true });
    let paid = approve(&desk, "");
    remove_carol(&desk, "treasury");
    let rest = Vec::from_iter(cluster.ids().into_iter().filter(|id| !side.contains(id)));
    rest.iter().for_each(|id| cluster.kill(*id).unwrap());
    cluster.resume(side[1]).unwrap();
    let mut backup =
        desk.shell("quorate fleet backup --out backup --cluster follower.toml").spawn().unwrap();
    std::thread::sleep(Duration::from_millis(150));
    cluster.resume(leader).unwrap();
    std::thread::sleep(Duration::from_secs(2));
    proxies.set(Cut::default());
    desk.ok("quorate cluster up --dir net");
    if !backup.wait().unwrap().success() {
        desk.ok("quorate fleet backup --out backup --cluster follower.toml");
    }

    desk.ok(
        "quorate cluster down --dir net && quorate cluster restore --from backup --dir restored",
    );
    desk.ok("quorate cluster up --dir restored");
    assert_eq!(desk.json(&format!("{UNPINNED} committee show treasury"))["epoch"], 2);
    assert_eq!(
        desk.json(&format!("{UNPINNED} decision show treasury {paid}"))["outcome"],
        "approved"
    );
}

#[test]
fn no_key_is_distrusted_on_the_word_of_a_node_that_missed_an_order() {
    let desk = treasury("--nodes 3 --shards 1 --threads 1");
    desk.ok("quorate cluster stop --dir net 2 && quorate cluster grow --dir net --nodes 1");
    let (cluster, before) = (desk.cluster(), desk.read("net/cluster.toml"));
    cluster.down().and_then(|()| cluster.start(2)).unwrap();
    desk.ok("timeout 60 sh -c 'until quorate fleet status; do sleep 0.1; done'");
    desk.exits(6, "quorate fleet trust --prune --yes", "most nodes must confirm");
    assert_eq!(desk.read("net/cluster.toml"), before);
}

/// Leaves node 2 running alone, with the roster from before `orders`.
fn strand(desk: &Desk, orders: &[&str]) {
    desk.ok("quorate cluster stop --dir net 2");
    orders.iter().for_each(|order| insist(desk, order));
    let cluster = desk.cluster();
    cluster.down().and_then(|()| cluster.start(2)).unwrap();
    insist(desk, "quorate fleet status");
}

#[test]
fn no_setting_is_shown_or_ordered_on_the_word_of_a_node_that_missed_an_order() {
    let desk = treasury("--nodes 3 --shards 1 --threads 1 --retention 90days");
    strand(&desk, &[&format!("quorate fleet retention 30days {OPERATOR}")]);
    for command in
        ["retention", "limits", "nodes", "rebuild --lost", "remove 1 --out order.json -y"]
    {
        desk.exits(6, &format!("quorate fleet {command} --timeout 3s"), "");
    }
}

#[test]
fn no_node_is_stopped_as_removed_on_the_word_of_one_that_never_heard_of_it() {
    let desk = treasury("--nodes 3 --replicas 3 --shards 1 --threads 1");
    strand(&desk, &["quorate cluster grow --dir net --nodes 1"]);
    let mut removal = desk.shell("quorate cluster remove --dir net 3").spawn().unwrap();
    std::thread::sleep(Duration::from_secs(8));
    [0, 1, 3].into_iter().for_each(|id| drop(desk.cluster().start(id)));
    assert!(removal.wait().unwrap().success());
    desk.ok("quorate fleet status --wait 120s");
    assert_eq!(desk.json("quorate fleet nodes")["roster_version"], 2, "no order was given");
}

#[test]
fn no_node_is_prepared_on_one_nodes_word_of_whom_the_fleet_lets_in() {
    let desk = treasury("--nodes 3 --shards 1 --threads 1");
    desk.cluster().down().unwrap();
    use_named_credentials(&desk, "net");
    desk.ok(
        "sed -i /^credentials_file/d net/nodes/2/node.toml && quorate cluster start --dir net 2",
    );
    insist(&desk, "quorate fleet status");
    let mut preparing =
        desk.shell("quorate cluster prepare --dir net --nodes 1 2>said").spawn().unwrap();
    std::thread::sleep(Duration::from_secs(8));
    desk.ok("quorate cluster start --dir net 0 1");
    assert!(!preparing.wait().unwrap().success());
    assert!(desk.read("said").contains("different tokens"), "{}", desk.read("said"));
}

#[test]
fn a_node_that_is_cut_off_is_passed_over_for_one_that_has_todays_roster() {
    let desk = treasury("--nodes 3 --shards 1 --threads 1 --retention 90days");
    let (cluster, runtime) = (desk.cluster(), tokio::runtime::Runtime::new().unwrap());
    let proxies = Proxies::start(&runtime, &cluster).unwrap();
    cluster.down().unwrap();
    cluster.ids().into_iter().for_each(|id| cluster.set_dial(id, proxies.dial_table(id)).unwrap());
    desk.ok(&format!("quorate cluster up --dir net && {HEALTHY}"));
    let mut file = ClusterFile::load(desk.path("net/cluster.toml")).unwrap();
    file.nodes.retain(|node| node.id == 0);
    desk.write("stale.toml", file.to_toml());
    proxies.set(Cut { side: vec![0], mute: true, deaf: true, resets: true });
    insist(&desk, &format!("quorate fleet retention 30days {OPERATOR} --via 1"));

    for _ in 0..5 {
        let shown = desk.ok("quorate fleet retention --cluster stale.toml --timeout 60s");
        assert_eq!(shown, "retention: 30 days\n");
    }
    let status = desk.json("quorate fleet status --wait 60s --cluster stale.toml");
    assert_eq!(status["roster_version"], 1, "the others' reports are shown beside its old map");
    for _ in 0..10 {
        desk.ok("quorate fleet backup --out backup --cluster stale.toml --timeout 60s");
    }
}

/// Its newest roster has no majority, and only another order can mend that.
#[test]
fn nodes_that_were_added_and_never_started_can_be_removed() {
    let desk = treasury("--nodes 3 --shards 1 --threads 1");
    desk.ok("quorate cluster prepare --dir net --nodes 3");
    desk.ok(&format!("quorate fleet add net/joining.json {OPERATOR} --timeout 60s"));
    desk.ok(&format!("quorate fleet remove 3-5 {OPERATOR} --timeout 60s && {HEALTHY}"));
}
