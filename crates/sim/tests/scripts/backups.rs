//! Whether a copy of a node holds all that was acknowledged, and all that an earlier copy did.

use crate::items::Item;
use crate::refills::with_history;
use crate::script::Script;
use quorate_core::{BackedUp, Cut, Extent, LOG_DIR};
use quorate_protocol::{
    NodeId, Refusal, Reply, Request, fleet::Order, proof::Chain, reply::GapCause, reply::Outcome,
    stream::FeedQuery,
};
use quorate_sim::{Backup, Scenario};
use quorate_store::{Options, SimDisk, Store};
use std::sync::Arc;

/// What a node's files hold now.
fn stored(script: &mut Script, node: NodeId) -> Store {
    let disk = SimDisk::new(0);
    disk.restore(&script.world.machine(node).disk.snapshot());
    Store::open(Arc::new(disk), LOG_DIR, Options::default()).unwrap().0
}

/// The copy of an idle node's only shard, and why it may not replace `earlier`.
fn copy(
    script: &mut Script,
    node: NodeId,
    earlier: Option<&Extent>,
) -> (Extent, Option<&'static str>) {
    script.world.sleep(5000);
    let (store, charter) = (stored(script, node), script.world.charter.clone());
    let cut = Cut { shard: 0, lineage: 0, index: store.last_index(0) };
    let shard = BackedUp::read(&store, &charter, &charter.roster(), cut).unwrap();
    (shard.extent(), earlier.and_then(|it| shard.lack_of(it, &store).unwrap()))
}

#[test]
fn a_ready_node_that_has_given_its_history_up_replaces_no_backup() {
    let (mut script, _) = with_history(3, 3, 600);
    let (before, _) = copy(&mut script, 0, None);
    script.approved(0);
    assert_eq!(copy(&mut script, 1, Some(&before)).1, None);

    script.leave_the_history_on_a_dead_node();
    script.replace_disk(0);
    (0..3).for_each(|node| _ = script.await_standing(node, None));
    let (after, lack) = copy(&mut script, 1, Some(&before));
    assert_eq!(lack, Some("no node has its older history"));
    script.approved(1);
    assert_eq!(copy(&mut script, 2, Some(&after)).1, None, "a new directory takes later backups");
}

/// A shard keeps 256 gaps, and then merges the oldest.
#[test]
fn no_number_of_restarts_passes_for_a_second_loss() {
    let mut script = Script::new(Scenario::calm(1, 1, 1));
    let lose = |script: &mut Script| {
        let backup = Backup::take(&mut script.world, 0).unwrap();
        restore(script, backup);
        script.start(&[0]);
        script.read(0);
    };
    let restart = |script: &mut Script, times| {
        for _ in 0..times {
            script.restart(&[0]);
            script.read(0);
        }
    };
    script.approved(0);
    lose(&mut script);
    let (before, _) = copy(&mut script, 0, None);
    restart(&mut script, 260);
    let (after, lack) = copy(&mut script, 0, Some(&before));
    assert_eq!(lack, None);

    lose(&mut script);
    restart(&mut script, 260);
    assert_eq!(copy(&mut script, 0, Some(&after)).1, Some("it has lost data or been restored"));
}

#[test]
fn a_stand_in_offers_no_shard_to_a_backup_until_it_has_the_history() {
    let (mut script, _) = with_history(4, 3, 5);
    let voters = script.replicas(0);
    let stand_in = script.others(&voters)[0];
    let offered = |it: &mut Script| it.world.core(stand_in).unwrap().pin_files().cuts.len();
    script.world.lost_pieces = 1.0;
    script.world.kill(voters[2]);
    script.world.sleep(20_000);
    assert!(script.world.metrics(stand_in).unwrap().entries_to_copy > 0);
    assert_eq!(offered(&mut script), 0);
    script.world.lost_pieces = 0.0;
    script.await_that("it offered the shard", |it| offered(it) == 1);
}

#[test]
fn a_refilled_node_offers_no_shard_to_a_backup_until_its_files_hold_the_history() {
    let (mut script, _) = with_history(3, 3, 5);
    script.replace_disk(2);
    // The history is whole in memory for one write before it is on the disk.
    let give_up_at = script.world.now() + 60_000;
    while script.world.core(2).unwrap().pin_files().cuts.is_empty() {
        assert!(script.world.now() < give_up_at, "it never offered the shard");
        script.world.sleep(1);
    }
    assert!(stored(&mut script, 2).is_whole(0));
}

/// It has no vote yet, so it does not count as a node that lacks the shard.
#[test]
fn nor_does_a_learner() {
    let (mut script, _) = with_history(4, 3, 5);
    let replicas = script.replicas(0);
    let learner = script.others(&replicas)[0];
    script.world.machine(learner).slow_disk_ms = 20;
    script.world.kill(replicas[2]);
    let give_up_at = script.world.now() + 60_000;
    while script.world.core(learner).unwrap().pin_files().cuts.iter().all(|it| it.index == 0) {
        assert!(script.world.now() < give_up_at, "it never offered the shard");
        script.world.sleep(1);
    }
    assert!(stored(&mut script, learner).is_whole(0));
}

pub fn restore(script: &mut Script, backup: Backup) {
    script.world.cuts.clear();
    script.world.drop_frames();
    for id in script.world.ids() {
        script.world.kill(id);
        script.world.machine(id).disk.wipe();
        script.world.machine(id).slow_lanes_ms.clear();
    }
    backup.restore(&mut script.world, &[]);
}

/// Takes a backup through `via`, and returns the committee's epoch on a fleet that is restored from it.
fn epoch_after_a_restore(script: &mut Script, via: NodeId) -> Option<u64> {
    let backup = Backup::take(&mut script.world, via)?;
    restore(script, backup);
    script.start(&Vec::from_iter(script.world.ids()));
    Some(script.read(0).0)
}

#[test]
fn a_deposed_leader_and_its_follower_give_a_backup_no_floor() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    let [leader, follower, other, ..] = script.replicas(0)[..] else { unreachable!() };
    let wakes_at = script.world.now() + 20_000;
    script.world.isolate(&[leader, follower]);
    script.world.machine(leader).paused_until = wakes_at;
    script.rotate(other);

    // No time has passed for it, so both look sound.
    script.world.machine(leader).monotonic_error_ms -= 20_000;
    script.world.sleep(wakes_at + 150 - script.world.now());
    assert!([leader, follower].iter().all(|it| script.world.metrics(*it).unwrap().ready));
    assert_eq!(script.world.metrics(leader).unwrap().leading, 1);
    assert_eq!(epoch_after_a_restore(&mut script, follower), None);
    assert_eq!(epoch_after_a_restore(&mut script, other), Some(2));
}

#[test]
fn a_backup_passes_over_a_ready_node_that_lacks_what_was_acknowledged() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    let [leader, follower, ..] = script.replicas(0)[..] else { unreachable!() };
    script.world.machine(follower).slow_lanes_ms.insert(quorate_sim::Lane::Log, 3000);
    script.rotate(leader);
    assert!(script.world.metrics(follower).unwrap().ready);
    assert_eq!(epoch_after_a_restore(&mut script, follower), Some(2));
}

/// Four nodes with shards of three replicas, and an archived approval in each shard.
fn spread(shards: u32) -> (Script, Vec<Item>) {
    let mut scenario = Scenario { has_one_zone: true, ..Scenario::calm(4, 3, shards) };
    (scenario.tuning.checkpoint_ms, scenario.tuning.heal_after_ms) = (1000, 1500);
    let mut script = Script::new(scenario);
    let approve = |shard| {
        script.turn_to(shard);
        script.approved(0)
    };
    let approved = Vec::from_iter((0..shards).map(approve));
    script.world.sleep(3000);
    (script, approved)
}

fn assert_certified(script: &mut Script, approved: &[Item]) {
    script.start(&Vec::from_iter(script.world.ids()));
    for (shard, item) in (0..).zip(approved) {
        script.turn_to(shard);
        assert_eq!(script.certify(0, item), Ok(Outcome::Approved), "shard {shard}");
    }
}

/// The voters elect a leader without it, so they must not be left to copy the shard from it.
#[test]
fn a_shard_that_was_backed_up_from_a_learner_is_restored_whole() {
    for node in 0..4 {
        let (mut script, approved) = spread(2);
        script.world.kill(node);
        script.world.sleep(20_000);
        script.world.start(node);
        let give_up_at = script.world.now() + 60_000;
        let backup = loop {
            assert!(
                script.world.now() < give_up_at,
                "node {node} never offered a shard as a learner"
            );
            script.world.sleep(1);
            let world = &mut script.world;
            let Ok(Reply::Network(map)) = world.call((node + 1) % 4, Request::Network) else {
                panic!()
            };
            let is_learner = |cut: &Cut| !map.shards[cut.shard as usize].replicas.contains(&node);
            let core = world.core(node).filter(|it| it.metrics().ready);
            if core.is_some_and(|it| it.pin_files().cuts.iter().any(is_learner))
                && let Some(backup) = Backup::take(world, node)
            {
                break backup;
            }
        };
        restore(&mut script, backup);
        assert_certified(&mut script, &approved);
    }
}

#[test]
fn a_restored_fleet_may_lose_any_disk_before_it_first_starts() {
    for lost in 0..4 {
        let (mut script, approved) = spread(3);
        let backup = Backup::take(&mut script.world, 0).unwrap();
        restore(&mut script, backup);
        script.world.machine(lost).disk.wipe();
        assert_certified(&mut script, &approved);
    }
}

/// To the nodes, a restore by a slow clock is one that was made long before they start.
#[test]
fn the_gap_of_a_restore_lasts_until_its_fleet_starts_by_the_nodes_own_clocks() {
    let (mut script, _) = spread(1);
    let backup = Backup::take(&mut script.world, 0).unwrap();
    restore(&mut script, backup);
    script.world.sleep(8000);
    let started_ms = script.world.time_of_day();
    script.start(&Vec::from_iter(script.world.ids()));
    let gaps = script.gaps(0);
    assert!(
        gaps.iter().any(|it| it.cause == GapCause::Loss && it.until_ms >= started_ms),
        "{gaps:?}"
    );
}

#[test]
fn a_loss_that_goes_back_into_a_spell_of_fast_clocks_covers_what_followed_their_correction() {
    const AHEAD_MS: u64 = 60_000;
    for (is_restore, wait_ms) in [(true, 0), (true, AHEAD_MS), (false, 0), (false, AHEAD_MS)] {
        let mut script = Script::new(Scenario::calm(7, 3, 1));
        let shard = script.replicas(0);
        script.skew(&shard, AHEAD_MS as i64);
        for _ in 0..2 {
            script.world.sleep(2000);
            script
                .insist(
                    0,
                    Request::Outcomes(FeedQuery { from_now: true, ..Default::default() }.into()),
                )
                .unwrap();
        }
        script.world.sleep(1000);
        let backup = Backup::take(&mut script.world, 0).unwrap();
        let disks =
            Vec::from_iter(shard.iter().map(|it| script.world.machine(*it).disk.snapshot()));
        script.skew(&shard, 0);
        script.world.sleep(5000);
        let opened_ms = script.world.time_of_day();
        script.approved(0);
        script.world.sleep(2000 + wait_ms);
        if is_restore {
            restore(&mut script, backup);
            script.start(&Vec::from_iter(script.world.ids()));
        } else {
            script.cut_power(&shard);
            for (node, disk) in shard.iter().zip(&disks) {
                script.world.machine(*node).disk.restore(disk);
            }
            script.start(&shard);
        }
        script.world.sleep(10_000);
        let (gaps, now_ms) = (script.gaps(0), script.world.time_of_day());
        let losses = || gaps.iter().filter(|it| it.cause == GapCause::Loss);
        let is_told = losses().any(|it| (it.from_ms..it.until_ms).contains(&opened_ms));
        assert!(is_told, "{is_restore} {wait_ms}: {gaps:?}");
        // These restores have no hold, whose closing would end their loss.
        assert!(is_restore || losses().all(|it| it.until_ms < now_ms), "{gaps:?}");
    }
}

#[test]
fn a_proof_that_the_closing_cuts_short_is_not_said_to_have_had_no_effect() {
    let mut script = Script::new(Scenario::calm(3, 3, 1));
    let backup = Backup::take(&mut script.world, 0).unwrap();
    (0..20).for_each(|_| _ = script.rotate(0));
    let chain = Request::Chain { committee: script.name, from: 1, limit: 100, times: false };
    let Ok(Reply::Chain(chain)) = script.insist(0, chain) else { panic!("no chain") };
    let proof = Request::Prove(Arc::new(Chain::clone(&chain)));
    restore(&mut script, backup);
    script.start(&[0, 1, 2]);
    script.world.sleep(10_000);

    let closing = script.sign_order(Order::CloseProving {});
    script.world.submit_after(5, 0, 0, closing);
    let answer = script.world.call(0, proof.clone());
    assert!((2..21).contains(&script.read(0).0));
    assert_eq!(answer.unwrap_err(), Refusal::Interrupted.into());
    assert!(matches!(script.insist(0, proof), Err(Refusal::Invalid { .. })));
}

#[test]
fn a_fleet_that_closed_proving_is_not_on_hold_after_a_shard_gets_new_disks() {
    for seed in 1..=100 {
        let mut script = Script::seeded(Scenario::calm(7, 3, 2), seed);
        script.turn_to(1 - script.name.shard(2));
        let backup = Backup::take(&mut script.world, 0).unwrap();
        restore(&mut script, backup);
        script.start(&script.others(&[]));
        script.order(0, Order::CloseProving {}).unwrap();
        script.world.sleep(10_000);
        // Only a restore with an id puts a fleet on hold, and those of the scripts draw none.
        Arc::make_mut(&mut script.world.stand_ins).restore = Some(quorate_crypto::Hash::of(b"id"));
        script.restart(&script.others(&[]));
        script.world.sleep(10_000);
        script.approved(0);

        let replicas = script.replicas(0);
        for &id in &replicas {
            script.world.kill(id);
            script.world.machine(id).disk.wipe();
        }
        script.start(&replicas);
        let open = script.sign_open(replicas[0], 60_000);
        let answer = script.send(replicas[0], open.request);
        assert!(!matches!(answer, Err(Refusal::OnHold { .. })), "seed {seed}");
        assert_eq!(answer, Ok(Outcome::Open));
    }
}
