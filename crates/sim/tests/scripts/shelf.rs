//! Old entries move to the shelf, and nothing that was confirmed is lost on the way.

mod last_copies;
mod stalls;
mod unreadable;

use crate::backups::restore;
use crate::items::{FIVE, Item};
use crate::script::Script;
use quorate_protocol::fleet::{OLDEST_LEVEL, Order};
use quorate_protocol::reply::{GapCause, Outcome};
use quorate_protocol::stream::{FeedQuery, Selection};
use quorate_protocol::*;
use quorate_sim::{Backup, Lane, Scenario, Stores};
use quorate_store::Disk;
use std::sync::atomic::Ordering::Relaxed;

const WINDOW_MS: u64 = 4000;
/// Entries that are this old have left the nodes.
const SHELVED_MS: u64 = 4 * WINDOW_MS;

fn unordered(nodes: u32, retention_ms: Option<u64>) -> Script {
    let mut scenario = Scenario { retention_ms, ..Scenario::calm(nodes, nodes, 1) };
    (scenario.tuning.checkpoint_ms, scenario.tuning.segment_bytes) = (1000, 64 << 10);
    Script::new(scenario)
}

fn ordered(nodes: u32, retention_ms: Option<u64>) -> Script {
    let mut script = unordered(nodes, retention_ms);
    script.order(0, Stores::order(0, WINDOW_MS)).unwrap();
    script
}

/// With a decision whose entries are on the shelf alone.
fn shelved(nodes: u32) -> (Script, Item) {
    let mut script = ordered(nodes, None);
    let old = script.approved(0);
    script.world.sleep(SHELVED_MS);
    (script, old)
}

impl Script {
    fn disk_bytes(&mut self, node: NodeId) -> u64 {
        self.world.machine(node).disk.files().iter().map(|(_, size)| size).sum()
    }

    fn set_stores_down(&mut self, are_down: [bool; 2]) {
        for (store, is_down) in self.world.stores.both.iter().zip(are_down) {
            store.is_down.store(is_down, Relaxed);
        }
    }

    fn certify_once(&mut self, item: &Item) -> Answer {
        let (committee, id) = (self.name, item.id);
        self.world
            .call(0, Request::Certificate { committee, id, generation_id: None, times: false })
    }

    /// No node has anything in its cache afterwards.
    fn restart_in_turn(&mut self) {
        for node in self.world.ids() {
            self.restart(&[node]);
            self.await_standing(node, None);
        }
    }

    /// The proofs in the whole feed, and its first gap.
    fn proofs_in_feed(&mut self) -> (usize, Option<GapCause>) {
        let selection = Selection { proofs: true, ..Selection::default() };
        let (mut query, mut found) = (FeedQuery { selection, ..FeedQuery::default() }, (0, None));
        loop {
            let reply = self.insist(0, Request::Outcomes(query.clone().into()));
            let Ok(Reply::Outcomes(page)) = reply else { panic!("{reply:?}") };
            assert!(page.endings.iter().all(|it| it.proof.is_some()));
            found = (found.0 + page.endings.len(), found.1.or(page.gap));
            if query.after.replace(page.bookmark) == Some(page.bookmark) {
                return found;
            }
        }
    }
}

#[test]
fn the_disks_shrink_and_refilled_nodes_give_every_old_certificate() {
    let mut script = unordered(5, None);
    let old = script.approved(0);
    script.add_history(0, 40);
    let before = script.disk_bytes(3);
    script.order(0, Stores::order(0, WINDOW_MS)).unwrap();
    script.world.sleep(3 * SHELVED_MS);
    assert!(script.disk_bytes(3) < before / 5, "{} of {before}", script.disk_bytes(3));

    script.set_stores_down([true, true]);
    for node in FIVE {
        script.replace_disk(node);
        script.await_standing(node, None);
        script.world.machine(node).slow_disk_ms = 0;
    }
    assert_eq!(script.outcome(0, &old), Ok(Outcome::Approved));
    script.set_stores_down([false, false]);
    assert_eq!(script.certify(0, &old), Ok(Outcome::Approved));
    assert_eq!(script.proofs_in_feed(), (41, None));
    assert_eq!(script.gaps(0), []);
}

#[test]
fn stores_that_are_down_or_slow_hold_up_nothing_but_old_certificates() {
    let (mut script, old) = shelved(3);
    let open = script.open(0, 100_000);
    script.world.sleep(SHELVED_MS);
    for is_slow in [false, true] {
        script.set_stores_down([!is_slow; 2]);
        for (node, lane) in
            script.world.ids().flat_map(|id| [(id, Lane::Shelf), (id, Lane::ShelfRead)])
        {
            script.world.machine(node).slow_lanes_ms.insert(lane, if is_slow { 8000 } else { 0 });
        }
        let elections =
            |script: &Script| script.world.metrics(0).map(|it| (it.elections_won, it.leading));
        let before = elections(&script);
        for _ in 0..3 {
            assert_eq!(script.certify_once(&old), Err(Unknown::Busy.into()));
        }
        assert_eq!(script.outcome(0, &old), Ok(Outcome::Approved));
        assert_eq!(script.certify(0, &open), Ok(Outcome::Open));
        script.decide(0);
        assert!(
            script
                .world
                .ids()
                .all(|id| script.world.metrics(id).is_some_and(|it| it.ready && !it.slow))
        );
        assert_eq!(elections(&script), before);
    }
    assert_eq!(script.certify(0, &old), Ok(Outcome::Approved));
}

/// As in seed 1100001591. One node leads 12 shards, each makes a few packs a second, and it checks 10 in all.
#[test]
fn the_oldest_packs_are_mended_though_new_ones_come_faster_than_they_are_scrubbed() {
    let mut script = Script::new(Scenario::calm(1, 1, 12));
    script.order(0, Stores::order(0, 1000)).unwrap();
    script.world.sleep(5000);
    let store = script.world.stores.both[0].clone();
    let is_first = |name: &String, _: &mut _| name.contains(&format!("/{:020}-", 1));
    let lost = Vec::from_iter(store.objects().extract_if(.., is_first).map(|(name, _)| name));
    assert_eq!(lost.len(), 12);
    script.world.sleep(40_000);
    let missing = lost.iter().filter(|it| !store.objects().contains_key(*it));
    assert_eq!(missing.count(), 0);
}

#[test]
fn nothing_is_dropped_while_a_store_keeps_nothing() {
    let mut script = ordered(3, None);
    script.world.stores.both[1].drops_puts.store(true, Relaxed);
    let old = script.approved(0);
    script.world.sleep(70_000);
    let notes = script.fleet(0).reports.into_iter().flat_map(|it| it.held_back).collect::<String>();
    assert!(notes.contains("`b` does not give back") && notes.contains("has been due"), "{notes}");
    script.set_stores_down([true, true]);
    assert_eq!(script.certify(0, &old), Ok(Outcome::Approved));
}

#[test]
fn each_store_is_mended_from_the_other_and_only_the_loss_of_both_interrupts() {
    let (mut script, old) = shelved(3);
    for store in script.world.stores.both.clone() {
        store.objects().clear();
        script.restart_in_turn();
        assert_eq!(script.certify(0, &old), Ok(Outcome::Approved));
        assert!(store.objects().is_empty(), "a place without a label gets nothing");
        script.world.stores.label();
        script.world.sleep(SHELVED_MS);
    }
    script.world.stores.both.iter().for_each(|it| it.objects().clear());
    script.restart_in_turn();
    assert_eq!(script.certify_once(&old), Err(Unknown::Busy.into()));
    script.world.stores.label();
    assert_eq!(script.certify(0, &old), Err(Refusal::Interrupted));
    assert_eq!(script.outcome(0, &old), Ok(Outcome::Approved));
}

/// As seed 1000000152 did. The stores are down at first, and one replica has no disk.
#[test]
fn an_archive_with_no_good_copy_is_computed_again_from_the_packs() {
    let (mut script, old) = shelved(3);
    script.add_history(0, 20);
    let recent = script.approved(0);
    script.world.sleep(2000);
    script.set_stores_down([true, true]);
    script.cut_power(&[0, 1, 2]);
    for node in [0, 1] {
        let disk = script.world.machine(node).disk.clone();
        let archive = disk.files().into_iter().filter(|(path, _)| path.ends_with(".archive"));
        archive.for_each(|(path, _)| disk.remove(&path).unwrap());
        disk.sync_dir("log").unwrap();
    }
    script.world.machine(2).disk.wipe();
    script.start(&[0, 1, 2]);
    script.world.sleep(SHELVED_MS);
    assert!(script.world.metrics(0).unwrap().health.damaged > 0, "only the packs have its entries");

    script.set_stores_down([false, true]);
    script.world.sleep(100_000);
    for node in 0..3 {
        let metrics = script.world.metrics(node).unwrap();
        assert_eq!((metrics.health.damaged, metrics.unready), (0, None), "node {node}");
    }
    assert_eq!(
        [&old, &recent].map(|it| script.certify(0, it)),
        [const { Ok(Outcome::Approved) }; 2]
    );
    assert_eq!(script.proofs_in_feed(), (22, Some(GapCause::Restart)));
}

#[test]
fn a_power_cut_at_any_step_of_a_round_loses_nothing() {
    let mut script = ordered(3, None);
    let mut items = Vec::new();
    for step in 0..60 {
        items.push(script.approved(0));
        let puts = |script: &Script| script.world.stores.both[0].objects().len();
        let before = puts(&script);
        while puts(&script) == before {
            script.world.sleep(1);
        }
        // The read-back takes milliseconds, the entry a tick, and the checkpoint and the trim seconds.
        script.world.sleep([step / 3, 5 * step, 50 * step][step as usize % 3]);
        let all = script.replicas(0);
        script.restart(if step % 2 == 0 { &all } else { &all[step as usize % 3..][..1] });
        all.iter().for_each(|node| _ = script.await_standing(*node, None));
    }
    assert!(items.iter().all(|it| script.certify(0, it) == Ok(Outcome::Approved)));
    assert!(script.world.ids().any(|id| script.world.metrics(id).unwrap().shelf_fetches > 0));
}

#[test]
fn a_shard_that_is_rolled_back_shelves_other_entries_under_the_same_indexes() {
    let (mut script, old) = shelved(5);
    let copies = script.back_up(&FIVE);
    script.add_history(0, 3);
    script.world.sleep(SHELVED_MS);
    script.restore(&copies);
    let new = script.approved(0);
    script.world.sleep(SHELVED_MS);
    script.set_stores_down([true, true]);
    assert_eq!(script.certify_once(&new), Err(Unknown::Busy.into()), "it is on the shelf");
    script.set_stores_down([false, false]);
    assert_eq!([&old, &new].map(|it| script.certify(0, it)), [const { Ok(Outcome::Approved) }; 2]);
}

#[test]
fn a_drill_reads_the_shelf_and_adds_nothing_to_it() {
    let (mut script, old) = shelved(3);
    let backup = Backup::take(&mut script.world, 0).unwrap();
    restore(&mut script, backup);
    script.world.draw_restore_id();
    let objects = script.world.stores.both[0].objects().len();
    script.start(&[0, 1, 2]);
    assert_eq!(script.certify(0, &old), Ok(Outcome::Approved));
    script.world.sleep(SHELVED_MS);
    assert_eq!(script.world.stores.both[0].objects().len(), objects);
    script.order(0, Order::CloseProving {}).unwrap();
    script.world.sleep(SHELVED_MS);
    assert!(script.world.stores.both[0].objects().len() > objects);
}

#[test]
fn a_retention_longer_than_the_window_drops_the_archive_and_lets_its_packs_be_deleted() {
    let mut script = ordered(3, Some(100_000));
    let old = script.approved(0);
    script.world.sleep(90_000);
    let recent = script.approved(0);
    assert_eq!(script.certify(0, &old), Ok(Outcome::Approved));
    script.world.sleep(80_000);
    assert!(script.world.stores.prune(&script.world) > 0);
    script.replace_disk(2);
    script.await_standing(2, None);
    script.restart_in_turn();
    assert_eq!(script.outcome(0, &old), Err(Refusal::PastRetention));
    assert_eq!(script.certify(0, &recent), Ok(Outcome::Approved));
    assert_eq!(script.proofs_in_feed().0, 1);
}

#[test]
fn an_order_needs_level_8_and_can_change_neither_the_key_nor_a_store() {
    let mut script = Script::new(Scenario { first_level: OLDEST_LEVEL, ..Scenario::calm(3, 3, 1) });
    let refusal = script.order(0, Stores::order(0, WINDOW_MS)).unwrap_err().to_string();
    assert!(refusal.contains("level 8"), "{refusal}");

    let mut script = ordered(3, None);
    type Edit = fn(&mut fleet::ShelfTerms);
    let edits: [(Edit, _); 3] = [
        (|it| it.key_hash.0[0] ^= 1, "key cannot change"),
        (|it| it.stores[1] = "c".parse().unwrap(), "cannot drop a store"),
        (|it| it.stores.truncate(1), "signed as intended"),
    ];
    for (edit, reason) in edits {
        let Order::SetShelf { from_version, mut shelf } = Stores::order(1, WINDOW_MS) else {
            panic!()
        };
        edit(&mut shelf);
        let refusal =
            script.order(0, Order::SetShelf { from_version, shelf }).unwrap_err().to_string();
        assert!(refusal.contains(reason), "{refusal}");
    }
    script.order(0, Stores::order(1, 2 * WINDOW_MS)).unwrap();
}

#[test]
fn a_drill_is_not_blamed_for_a_log_that_it_may_not_shelve() {
    let (mut script, _) = shelved(3);
    let backup = Backup::take(&mut script.world, 0).unwrap();
    restore(&mut script, backup);
    script.world.draw_restore_id();
    script.start(&[0, 1, 2]);
    script.world.sleep(SHELVED_MS + 120_000);
    assert!(!script.has_history_at_risk());
}
