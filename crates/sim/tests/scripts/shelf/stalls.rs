//! Shelving goes on beside any minority, and the status says when it does not.

use super::{SHELVED_MS, WINDOW_MS};
use crate::script::Script;
use quorate_protocol::NodeId;
use quorate_protocol::fleet::Order;
use quorate_sim::{Lane, Scenario, Stores};
use quorate_store::{Options, Store};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

const MIB: u64 = 1 << 20;
const WEEK_MS: u64 = 7 * 86_400_000;

/// The leader comes first.
fn three_nodes(retention_ms: Option<u64>) -> (Script, [NodeId; 3]) {
    let mut scenario = Scenario { retention_ms, ..Scenario::calm(3, 3, 1) };
    (scenario.tuning.checkpoint_ms, scenario.tuning.segment_bytes) = (1000, 64 << 10);
    scenario.tuning.disk_reserve_bytes = 2 * MIB;
    let mut script = Script::new(scenario);
    let replicas = script.replicas(0).try_into().unwrap();
    (script, replicas)
}

/// Adds 100 kB a second.
fn work(script: &mut Script, node: NodeId, seconds: u64) {
    for _ in 0..seconds {
        script.add_history(node, 1);
        script.world.sleep(1000);
    }
}

fn notes(script: &mut Script) -> String {
    script.fleet(0).reports.into_iter().flat_map(|it| it.held_back).collect()
}

#[test]
fn every_disk_is_freed_though_a_retention_has_left_the_logs_to_begin_at_different_entries() {
    for has_leader_gone_further in [true, false] {
        let (mut script, all @ [leader, ..]) = three_nodes(Some(16_000));
        work(&mut script, leader, 30);
        let retention = Order::SetRetention { from_version: 0, retention_ms: Some(365 * WEEK_MS) };
        script.order(leader, retention).unwrap();
        script.cut_power(&all);
        // Those keep other checkpoints, as refilled replicas do.
        for node in all.into_iter().filter(|it| (*it == leader) == has_leader_gone_further) {
            let disk = Arc::new(script.world.machine(node).disk.clone());
            let mut store = Store::open(disk, "log", Options::default()).unwrap().0;
            assert!(store.drop_through(0, store.first_index(0) + 1, true).unwrap());
            store.flush().unwrap();
        }
        script.start(&all);
        script.world.sleep(10_000);
        assert_eq!(script.replicas(0)[0], leader);
        script.order(leader, Stores::order(1, WINDOW_MS)).unwrap();
        work(&mut script, leader, 20);
        script.world.sleep(4 * SHELVED_MS);
        let used = all.map(|node| script.used_bytes(node));
        assert!(used.iter().all(|it| *it < 2 * MIB), "{used:?}");
    }
}

#[test]
fn shelving_goes_on_beside_one_full_follower() {
    let (mut script, [leader, follower, _]) = three_nodes(None);
    script.order(leader, Stores::order(0, WINDOW_MS)).unwrap();
    work(&mut script, leader, 5);
    script.world.machine(follower).disk.set_capacity(0);
    work(&mut script, leader, 60);
    let lag_s = script.world.metrics(leader).unwrap().shelf_lag_s;
    assert!(lag_s < 10, "a pack has been due for {lag_s} s");
}

#[test]
fn a_disk_that_filled_in_a_stores_outage_frees_itself() {
    let (mut script, [leader, small, _]) = three_nodes(None);
    script.world.machine(small).disk.set_capacity(6 * MIB);
    script.order(leader, Stores::order(0, WINDOW_MS)).unwrap();
    script.world.stores.both[0].is_down.store(true, Relaxed);
    work(&mut script, leader, 80);
    assert!(script.world.metrics(small).unwrap().unready.is_some());
    script.world.stores.both[0].is_down.store(false, Relaxed);
    work(&mut script, leader, 120);
    assert_eq!(script.world.metrics(small).unwrap().unready, None);
}

/// Each decision fills a pack, and each pack takes 45 s.
#[test]
fn a_shelf_that_cannot_keep_up_shows_a_lag() {
    let (mut script, [leader, ..]) = three_nodes(None);
    script.add_history(leader, 1);
    script.order(leader, Stores::order(0, WEEK_MS)).unwrap();
    script.world.sleep(5000);
    for id in script.world.ids() {
        script.world.machine(id).slow_lanes_ms.insert(Lane::Shelf, 45_000);
    }
    work(&mut script, leader, 100);
    assert!(notes(&mut script).contains("has been due"), "{}", notes(&mut script));
}

#[test]
fn an_emptied_store_is_filled_though_the_nodes_restart_and_needs_attention_until_then() {
    let (mut script, all) = three_nodes(None);
    script.order(0, Stores::order(0, WINDOW_MS)).unwrap();
    work(&mut script, 0, 60);
    script.order(0, Stores::order(1, WEEK_MS)).unwrap();
    script.world.sleep(SHELVED_MS);
    assert!(!script.has_history_at_risk());
    let [emptied, whole] = script.world.stores.both.clone();
    emptied.objects().clear();
    script.world.stores.label();
    let lacking = || whole.objects().len() - emptied.objects().len();
    let began = script.world.now();
    while lacking() > 3 {
        assert!(script.world.now() < began + 60_000, "the store is not filled at all");
        script.world.sleep(1);
    }
    script.restart(&all);
    all.into_iter().for_each(|node| _ = script.await_standing(node, None));
    script.world.sleep(2000);
    assert!(script.has_history_at_risk());
    script.await_that("all are checked", |it| !it.has_history_at_risk());
    assert!(emptied.objects().keys().eq(whole.objects().keys()));
}

#[test]
fn the_status_names_a_log_that_an_open_decision_keeps_past_the_window() {
    let (mut script, [leader, ..]) = three_nodes(None);
    script.order(leader, Stores::order(0, WINDOW_MS)).unwrap();
    work(&mut script, leader, 20);
    let open = script.open(leader, 1_000_000);
    work(&mut script, leader, 80);
    assert!(notes(&mut script).contains("since a decision has long been open"));
    assert!(!script.has_history_at_risk());
    let used = script.used_bytes(leader);
    script.world.machine(leader).disk.set_capacity(used + 3 * MIB);
    script.await_that("it needs attention", Script::has_history_at_risk);

    script.insist(leader, open.vote(quorate_protocol::Choice::Approve)).unwrap();
    script.await_that("the log is dropped", |it| notes(it).is_empty());
    script.world.sleep(SHELVED_MS);
    assert!(script.used_bytes(leader) < used / 2);
}

#[test]
#[should_panic(expected = "open bug Z40")]
fn disks_are_freed_beside_a_decision_that_stays_open() {
    let (mut script, [leader, ..]) = three_nodes(None);
    script.order(leader, Stores::order(0, WINDOW_MS)).unwrap();
    script.open(leader, 1_000_000);
    work(&mut script, leader, 30);
    script.world.sleep(2 * SHELVED_MS);
    let used = script.used_bytes(leader);
    assert!(used < 2 * MIB, "open bug Z40: the leader keeps {used} bytes");
}

#[test]
#[should_panic(expected = "open bug Z31")]
fn disks_are_freed_after_both_stores_have_lost_everything() {
    let (mut script, all @ [leader, ..]) = three_nodes(None);
    script.order(leader, Stores::order(0, WINDOW_MS)).unwrap();
    work(&mut script, leader, 20);
    script.cut_power(&all);
    script.world.stores.both.iter().for_each(|it| it.lose_packs());
    script.start(&all);
    work(&mut script, leader, 30);
    script.world.sleep(2 * SHELVED_MS);
    let used = script.used_bytes(leader);
    assert!(used < 2 * MIB, "open bug Z31: the leader keeps {used} bytes");
}
