//! Shelving goes on beside any minority, and the status says when it does not.

use super::{SHELVED_MS, WINDOW_MS};
use crate::items::Item;
use crate::script::{Script, signer};
use quorate_protocol::fleet::{Order, ShelfTerms};
use quorate_protocol::reply::Outcome;
use quorate_protocol::stream::{BacklogQuery, Notice, Owed, Subscription};
use quorate_protocol::{Choice, Failure, NodeId, Refusal, Reply, Request};
use quorate_sim::{Backup, Lane, Scenario, Stores};
use quorate_store::{Disk, Options, Store};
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

/// The placement prefers that node, so it would otherwise be handed the shard again.
#[test]
fn a_node_that_lacks_the_shelf_leads_only_once_it_has_it() {
    let (mut script, [preferred, other, _]) = three_nodes(None);
    let leads = |it: &mut Script, node| it.world.metrics(node).unwrap().leading > 0;
    script.world.machine(preferred).lacks_shelf = true;
    script.restart_in_turn();
    script.await_that("it leads while there is no shelf", |it| leads(it, preferred));
    script.order(other, Stores::order(0, WINDOW_MS)).unwrap();
    script.await_that("it hands over", |it| !leads(it, preferred));
    let old = script.approved(other);
    for _ in 0..1200 {
        script.world.sleep(100);
        assert!(!leads(&mut script, preferred), "it has the shard back");
    }
    assert_eq!(script.certify(other, &old), Ok(Outcome::Approved));

    script.world.machine(preferred).lacks_shelf = false;
    script.restart(&[preferred]);
    script.await_that("it leads again", |it| leads(it, preferred));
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
    // While the stores answer, a tight disk frees itself.
    script.set_stores_down([true, true]);
    script.world.machine(leader).disk.set_capacity(used + 3 * MIB);
    script.await_that("it needs attention", |it| {
        let notes = it.fleet(0).reports.into_iter().flat_map(|it| it.held_back);
        notes
            .filter(|it| it.starts_with(ShelfTerms::NOTE))
            .any(|it| it.contains("far past the window"))
    });
    script.set_stores_down([false, false]);

    script.insist(leader, open.vote(Choice::Approve)).unwrap();
    script.await_that("the log is dropped", |it| notes(it).is_empty());
    script.world.sleep(SHELVED_MS);
    assert!(script.used_bytes(leader) < used / 2);
}

#[test]
fn tight_disks_are_freed_beside_a_decision_that_stays_open() {
    let (mut script, all @ [leader, ..]) = three_nodes(None);
    all.into_iter().for_each(|node| script.world.machine(node).disk.set_capacity(6 * MIB));
    script.order(leader, Stores::order(0, WINDOW_MS)).unwrap();
    let open = script.open(leader, 1_000_000);
    work(&mut script, leader, 30);
    script.world.sleep(2 * SHELVED_MS);
    let used = script.used_bytes(leader);
    assert!(used < 2 * MIB, "the leader keeps {used} bytes");

    let backup = Backup::take(&mut script.world, 0).unwrap();
    crate::backups::restore(&mut script, backup);
    script.start(&all);
    assert!(script.certify(leader, &open).is_ok());
}

/// Each disk would hold a third of the work. Only the decision's payload and certificate then need a store.
#[test]
fn no_disk_fills_beside_a_decision_that_stays_open() {
    let (mut script, all @ [leader, follower, _]) = three_nodes(None);
    all.into_iter().for_each(|node| script.world.machine(node).disk.set_capacity(8 * MIB));
    script.order(leader, Stores::order(0, WINDOW_MS)).unwrap();
    let open = script.open(leader, 1_000_000);
    work(&mut script, leader, 180);
    script.world.sleep(2 * SHELVED_MS);
    let used = all.map(|node| script.used_bytes(node));
    assert!(used.iter().all(|it| *it < 2 * MIB), "{used:?}");
    assert_eq!(notes(&mut script), "");

    script.replace_disk(follower);
    script.await_standing(follower, None);
    script.restart_in_turn();
    assert_eq!(script.certify(leader, &open), Ok(Outcome::Open));
    script.restart_in_turn();
    script.set_stores_down([true, true]);
    script.insist(leader, open.vote(Choice::Approve)).unwrap();
    assert_eq!(script.outcome(leader, &open), Ok(Outcome::Approved));
    script.set_stores_down([false, false]);
    assert_eq!(script.certify(leader, &open), Ok(Outcome::Approved));
}

/// The retention passes all that was archived meanwhile, and every pack that may go is deleted.
#[test]
fn no_prune_takes_the_pack_of_a_decision_that_stays_open() {
    let (mut script, all @ [leader, ..]) = three_nodes(Some(80_000));
    all.into_iter().for_each(|node| script.world.machine(node).disk.set_capacity(8 * MIB));
    script.order(leader, Stores::order(0, WINDOW_MS)).unwrap();
    work(&mut script, leader, 15);
    let open = script.open(leader, 1_000_000);
    work(&mut script, leader, 180);
    assert!(script.world.stores.prune(&script.world) > 0);
    script.restart_in_turn();
    script.insist(leader, open.vote(Choice::Approve)).unwrap();
    assert_eq!(script.certify(leader, &open), Ok(Outcome::Approved));
}

#[test]
fn stores_that_fail_are_asked_for_an_entry_once_a_second() {
    let (mut script, old) = super::shelved(3);
    script.set_stores_down([true, true]);
    let began = script.world.now();
    (0..100).for_each(|_| assert!(script.certify_once(&old).is_err()));
    let seconds = (script.world.now() - began) / 1000;
    let fetches: u64 = (0..3).map(|node| script.world.metrics(node).unwrap().shelf_fetches).sum();
    assert!(fetches <= seconds + 1 && seconds < 50, "{fetches} in {seconds} s");
}

/// The same vote is damaged on every node before it is packed.
#[test]
#[should_panic(expected = "open bug K75")]
fn disks_are_freed_after_an_entry_is_lost() {
    let (mut script, all @ [leader, ..]) = three_nodes(None);
    let item = script.approved(leader);
    work(&mut script, leader, 10);
    all.into_iter().for_each(|node| crate::lost_entries::spoil_approval(&mut script, node, &item));
    script.restart_in_turn();
    script.order(leader, Stores::order(0, WINDOW_MS)).unwrap();
    work(&mut script, leader, 30);
    script.world.sleep(2 * SHELVED_MS);
    let used = script.used_bytes(leader);
    assert!(used < 2 * MIB, "open bug K75: the leader keeps {used} bytes");
}

/// The packs have every entry that the lost records were made of, but no longer the log's first.
#[test]
#[should_panic(expected = "open bug K9")]
fn an_archive_with_no_good_copy_is_computed_again_after_a_prune() {
    let (mut script, all @ [leader, ..]) = three_nodes(Some(400_000));
    script.order(leader, Stores::order(0, WINDOW_MS)).unwrap();
    script.approved(leader);
    script.world.sleep(700_000);
    assert!(script.world.stores.prune(&script.world) > 0);
    let item = script.approved(leader);
    script.world.sleep(60_000);
    script.cut_power(&all);
    for node in all {
        let disk = script.world.machine(node).disk.clone();
        let archive = disk.files().into_iter().filter(|(path, _)| path.ends_with(".archive"));
        archive.for_each(|(path, _)| disk.remove(&path).unwrap());
        disk.sync_dir("log").unwrap();
    }
    script.start(&all);
    script.world.sleep(100_000);
    let (committee, id) = (script.name, item.id);
    let request = Request::Certificate { committee, id, generation_id: None, times: false };
    let is_given = (0..5).any(|_| script.world.call(leader, request.clone()).is_ok());
    assert!(is_given, "open bug K9: the outcome is not computed again");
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

/// A retention that is shorter than the window drops entries of packs that stay listed. It is then raised, so that
/// it does not pass those packs either.
#[test]
#[should_panic(expected = "open bug Y324: ")]
fn a_lost_pack_that_the_retention_has_cut_is_not_missed_for_ever() {
    let notes_after = |retention_ms| {
        let (mut script, [leader, ..]) = three_nodes(Some(retention_ms));
        script.order(leader, Stores::order(0, 120_000)).unwrap();
        work(&mut script, leader, 13);
        let retention = Order::SetRetention { from_version: 1, retention_ms: Some(WEEK_MS) };
        script.order(leader, retention).unwrap();
        assert!(script.world.stores.lose_leaves(&script.world, 0, 1) > 0);
        script.world.sleep(300_000);
        notes(&mut script)
    };
    assert_eq!(notes_after(3_600_000), "");
    assert_eq!(notes_after(2000), "", "open bug Y324: the pack is not made again");
}

/// With a decision that is still open, and whose request tight disks have left to the shelf. No cache has it.
fn shelved_while_open() -> (Script, NodeId, Item) {
    let (mut script, all @ [leader, ..]) = three_nodes(None);
    all.into_iter().for_each(|node| script.world.machine(node).disk.set_capacity(6 * MIB));
    script.order(leader, Stores::order(0, WINDOW_MS)).unwrap();
    let open = script.open(leader, 1_000_000);
    work(&mut script, leader, 30);
    script.world.sleep(2 * SHELVED_MS);
    assert_eq!(script.certify(leader, &open), Ok(Outcome::Open));
    script.restart_in_turn();
    (script, leader, open)
}

/// Reads all that a new stream of the member's key is owed, as a node does.
fn is_invited_to(script: &mut Script, node: NodeId, item: &Item) -> bool {
    let (keys, mut owed) = (vec![signer(&script.epoch).public_key()], Owed::ALL);
    (0..20).any(|_| {
        script.world.sleep(1000);
        let (keys, committees) = (keys.clone(), vec![(script.name, owed)]);
        let backlogs = vec![BacklogQuery { keys, committees, bytes: u32::MAX }];
        let asked = Request::Notices(Subscription { backlogs, ..<_>::default() }.into());
        let Ok(Reply::Notices(page)) = script.world.call(node, asked) else { return false };
        let Some(stretch) = page.backlogs.iter().flatten().next() else { return false };
        let put_off = stretch.notices.iter().find(|it| matches!(it.1, Notice::Missed { .. }));
        owed = put_off.map_or(stretch.rest, |it| it.0);
        stretch.notices.iter().any(|it| matches!(&it.1, Notice::Decision(it) if it.id == item.id))
    })
}

#[test]
fn a_signer_is_told_of_a_new_decision_while_an_older_one_waits_for_the_stores() {
    let is_told = |are_down| {
        let (mut script, node, _) = shelved_while_open();
        script.set_stores_down([are_down; 2]);
        let new = script.open(node, 100_000);
        is_invited_to(&mut script, node, &new)
    };
    assert!(is_told(false));
    assert!(is_told(true), "the older one fails the whole page");
}

/// Nothing else asks the stores for its entry.
#[test]
fn a_decision_that_was_put_off_is_told_once_a_store_is_back() {
    let (mut script, node, old) = shelved_while_open();
    script.set_stores_down([true; 2]);
    assert!(!is_invited_to(&mut script, node, &old));
    script.set_stores_down([true, false]);
    assert!(is_invited_to(&mut script, node, &old));
}

#[test]
fn a_decision_that_can_still_pass_does_not_read_interrupted_once_its_pack_is_lost() {
    let (mut script, node, open) = shelved_while_open();
    script.world.stores.both.iter().for_each(|it| it.lose_packs());
    let is_interrupted = (0..10).any(|_| {
        script.world.sleep(1000);
        script.certify_once(&open) == Err(Refusal::Interrupted.into())
    });
    let read = script.certify_once(&open);
    assert!(matches!(read, Err(Failure::Refused(Refusal::OnHold { .. }))), "{read:?}");
    _ = script.insist(node, open.vote(Choice::Approve));
    let has_passed = script.outcome(node, &open) == Ok(Outcome::Approved);
    assert!(!(is_interrupted && has_passed), "it read interrupted, and then passed");
}
