//! No copy of a history is given up until others hold it, and none is called lost while it may exist.

use crate::items::{DAY_MS, Item};
use crate::refills::{SLOW_DISK_MS, with_history};
use crate::script::Script;
use quorate_protocol::fleet::Order;
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;
use quorate_sim::Lane;

impl Script {
    /// Makes a copy to any other node take longer than the wait before a dead replica is replaced.
    fn slow_the_spares(&mut self, replicas: &[NodeId]) -> Vec<NodeId> {
        let spares = self.others(replicas);
        spares.iter().for_each(|id| self.world.machine(*id).slow_disk_ms = SLOW_DISK_MS);
        spares
    }

    pub fn await_that(&mut self, what: &str, mut holds: impl FnMut(&mut Self) -> bool) {
        let deadline = self.world.now() + 120_000;
        while !holds(self) {
            assert!(self.world.now() < deadline, "it never happened that {what}");
            self.world.sleep(10);
        }
    }

    fn is_copying(&self, node: NodeId) -> bool {
        self.world.metrics(node).unwrap().entries_to_copy > 0
    }

    fn is_denied(&mut self, node: NodeId, item: &Item) -> bool {
        let request = Request::Certificate {
            committee: self.name,
            id: item.id,
            generation_id: None,
            times: false,
        };
        matches!(self.world.call(node, request), Err(Failure::Refused(_)))
    }

    fn has_set_aside(&mut self, node: NodeId) -> bool {
        self.world.machine(node).disk.files().iter().any(|(path, _)| path.contains("aside"))
    }
}

/// Three replicas crash for good, each as soon as the last has been replaced. Any others are wiped.
fn outlive_three_crashes(nodes: u32, replicas: u32) {
    let (mut script, oldest) = with_history(nodes, replicas, 1200);
    let founders = script.replicas(0);
    let asked = script.slow_the_spares(&founders)[0];
    let (wiped, crashed) = founders.split_at(founders.len() - 3);
    for node in crashed.iter().rev() {
        script.world.kill(*node);
        script.await_that("it was replaced", |it| !it.replicas(asked).contains(node));
    }
    wiped.iter().for_each(|node| script.replace_disk(*node));
    script.world.sleep(20_000);
    assert_eq!(script.certify(asked, &oldest), Ok(Outcome::Approved));
}

#[test]
fn a_history_outlives_crashes_that_come_faster_than_its_copy() {
    outlive_three_crashes(7, 3);
}

#[test]
fn a_history_outlives_such_crashes_and_two_lost_disks_of_five() {
    outlive_three_crashes(9, 5);
}

#[test]
fn a_dead_replica_is_waited_for_if_the_other_disks_fail_before_its_stand_in_is_whole() {
    let (mut script, oldest) = with_history(4, 3, 1200);
    let founders = script.replicas(0);
    let (dead, stand_in) = (founders[2], script.slow_the_spares(&founders)[0]);
    script.world.kill(dead);
    script.await_that("a stand-in began", |it| it.is_copying(stand_in));
    script.world.sleep(1500);
    founders[..2].iter().for_each(|node| script.replace_disk(*node));
    script.world.sleep(30_000);
    assert!(!script.is_denied(stand_in, &oldest));
    assert!(founders[..2].iter().all(|node| !script.world.metrics(*node).unwrap().ready));

    script.world.start(dead);
    assert_eq!(script.certify(dead, &oldest), Ok(Outcome::Approved));
    founders.iter().for_each(|node| _ = script.await_standing(*node, None));
    assert!((0..4).all(|node| script.world.metrics(node).unwrap().lost_histories == 0));
}

#[test]
fn a_replica_that_is_written_off_is_replaced_before_the_history_is_copied() {
    let (mut script, _) = with_history(4, 3, 1200);
    let founders = script.replicas(0);
    let (dead, stand_in) = (founders[2], script.slow_the_spares(&founders)[0]);
    script.world.kill(dead);
    script.await_that("a stand-in began", |it| it.is_copying(stand_in));
    script.order(founders[0], Order::WriteOff { nodes: vec![dead] }).unwrap();
    script.await_that("it was replaced", |it| !it.replicas(founders[0]).contains(&dead));
    assert!(script.is_copying(stand_in));
}

#[test]
fn a_replica_that_the_shard_has_left_is_kept_until_most_voters_say_that_they_are_whole() {
    let (mut script, _) = with_history(4, 3, 30);
    let founders = script.replicas(0);
    let stand_in = script.others(&founders)[0];
    script.world.kill(founders[2]);
    script.await_that("it was replaced", |it| !it.replicas(stand_in).contains(&founders[2]));
    script.world.start(founders[2]);
    script.await_that("the stand-in left", |it| !it.replicas(stand_in).contains(&stand_in));
    script.world.sleep(3000);

    script.world.kill(founders[1]);
    script.world.kill(founders[2]);
    script.world.sleep(30_000);
    assert_eq!(script.world.metrics(stand_in).unwrap().shards, 1);
    script.start(&founders);
    script.await_that("it was dropped", |it| it.world.metrics(stand_in).unwrap().shards == 0);
}

/// The new voters have all of their log, but it began again after they had lost their disks.
#[test]
fn a_replica_that_the_shard_has_left_is_set_aside_if_the_shard_has_lost_its_log_since() {
    for is_lost in [false, true] {
        let (mut script, _) = with_history(9, 3, 3);
        let voters = script.replicas(0);
        let asked = voters[0];
        script.world.kill(voters[2]);
        script.await_that("it was replaced", |it| !it.replicas(asked).contains(&voters[2]));
        let left = script.replicas(asked).into_iter().find(|id| !voters.contains(id)).unwrap();
        script.world.start(voters[2]);
        script.await_that("the stand-in left", |it| !it.replicas(asked).contains(&left));
        script.world.sleep(5000);
        script.world.isolate(&[left]);
        if is_lost {
            script.wipe_disks(&voters);
        }
        script.restart(&voters);
        script.world.sleep(5000);
        script.decide(asked);
        assert_eq!(script.world.metrics(left).unwrap().shards, 1);
        script.world.cuts.clear();
        script.await_that("it was dropped", |it| it.world.metrics(left).unwrap().shards == 0);
        // The files are set aside by a job of the disk, which may still be under way.
        script.world.sleep(1000);
        assert_eq!(script.has_set_aside(left), is_lost);
    }
}

/// Only `BEHIND` has the beginning, and only `EARLY` the middle. The leader has neither.
#[test]
fn a_history_is_put_together_from_a_replica_that_is_behind_and_one_that_is_copying() {
    const EARLY: NodeId = 3;
    const BEHIND: NodeId = 4;
    let (mut script, oldest) = with_history(5, 5, 30);
    // A node that is low on space neither copies nor leads.
    script.world.scenario.tuning.disk_reserve_bytes = 64 << 20;
    let replace_by_a_small_disk = |script: &mut Script, node| {
        script.replace_disk(node);
        script.world.machine(node).disk.set_capacity(32 << 20);
        script.await_standing(node, Some("copying_history"));
    };
    replace_by_a_small_disk(&mut script, EARLY);
    script.add_history(0, 1);
    script.world.sleep(1500);
    script.world.kill(BEHIND);
    script.add_history(0, 10);
    script.world.sleep(1500);
    (0..3).for_each(|node| replace_by_a_small_disk(&mut script, node));
    (0..3).for_each(|node| script.world.machine(node).disk.set_capacity(u64::MAX));
    script.world.sleep(3000);
    assert!(script.is_copying(EARLY) && script.replicas(0)[0] != EARLY);
    script.world.start(BEHIND);
    script.world.sleep(10_000);
    assert!(!script.is_denied(0, &oldest));
    script.world.machine(EARLY).disk.set_capacity(u64::MAX);
    (0..5).for_each(|node| _ = script.await_standing(node, None));
    assert_eq!(script.certify(0, &oldest), Ok(Outcome::Approved));
    assert!(!script.has_set_aside(BEHIND));
}

#[test]
fn under_a_retention_too_a_log_is_set_aside_when_what_followed_it_is_lost() {
    let (mut script, _) = with_history(5, 5, 300);
    script.order(0, Order::SetRetention { from_version: 0, retention_ms: Some(DAY_MS) }).unwrap();
    script.world.sleep(2000);
    script.world.kill(4);
    script.add_history(0, 900);
    script.world.sleep(2000);
    for node in 0..4 {
        script.replace_disk(node);
        script.await_standing(node, Some("copying_history"));
    }
    script.world.start(4);
    (0..5).for_each(|node| _ = script.await_standing(node, None));
    assert_eq!(script.world.metrics(0).unwrap().lost_histories, 1);
    assert!(script.has_set_aside(4));
}

#[test]
fn what_is_decided_after_a_loss_outlives_a_change_of_every_disk() {
    let (mut script, oldest) = with_history(3, 3, 5);
    script.world.lost_pieces = 1.0;
    script.leave_the_history_on_a_dead_node();
    script.world.lost_pieces = 0.0;
    script.replace_disk(0);
    (0..3).for_each(|node| _ = script.await_standing(node, None));
    assert!(script.is_denied(1, &oldest));

    let later = script.approved(1);
    script.add_history(1, 5);
    script.world.sleep(5000);
    for node in 0..3 {
        script.replace_disk(node);
        script.await_standing(node, None);
    }
    assert_eq!(script.certify(1, &later), Ok(Outcome::Approved));
}

/// A leader that waits for the history in order to mend its quorum takes no checkpoint either.
#[test]
fn a_history_is_lent_to_a_replica_whose_checkpoints_are_behind_the_lenders() {
    let (mut script, _) = with_history(3, 3, 5);
    script.world.lost_pieces = 1.0;
    script.replace_disk(2);
    script.await_standing(2, Some("copying_history"));
    script.world.machine(2).slow_lanes_ms.insert(Lane::Log, 1_000_000);
    script.add_history(0, 5);
    script.world.sleep(5000);
    script.world.lost_pieces = 0.0;
    script.await_that("it was whole", |it| !it.is_copying(2));
}

/// Every new voter is wiped while the shard is joint, and votes again long before it has the history.
#[test]
fn a_move_does_not_end_until_most_new_voters_have_the_history() {
    let (mut script, oldest) = with_history(13, 3, 100);
    let old = script.replicas(0);
    let asked = script.others(&old)[0];
    let removal = Order::ChangeRoster { from_version: 0, put: Vec::new(), remove: old.clone() };
    script.order(asked, removal).unwrap();
    let new = loop {
        assert!(script.world.now() < 120_000, "the shard never moved");
        script.world.sleep(1);
        let mut rafts = old.iter().flat_map(|id| script.world.core(*id).unwrap().replicas());
        if let Some(joint) = rafts.find_map(|(_, it)| it.membership().filter(|it| it.is_joint())) {
            break Vec::from_iter(joint.voters.iter().copied());
        }
    };
    script.world.lost_pieces = 1.0;
    new.iter().for_each(|node| script.replace_disk(*node));
    script.world.sleep(20_000);
    script.world.lost_pieces = 0.0;
    script.await_that("it moved", |it| !it.replicas(asked).iter().any(|id| old.contains(id)));
    assert_eq!(script.certify(asked, &oldest), Ok(Outcome::Approved));
}

/// One voter is being refilled, so the first stand-in stays a learner when it dies.
#[test]
fn a_shard_that_heals_beside_a_dead_learner_goes_on() {
    for seed_ms in [0, 30, 60] {
        let (mut script, oldest) = with_history(7, 3, 600);
        script.world.sleep(seed_ms);
        let founders = script.replicas(0);
        let (leader, spares) = (founders[0], script.slow_the_spares(&founders));
        script.replace_disk(founders[1]);
        script.world.machine(founders[1]).slow_lanes_ms.insert(Lane::Background, 1000);
        script.await_standing(founders[1], Some("copying_history"));
        script.world.kill(founders[2]);
        script.await_that("a stand-in began", |it| spares.iter().any(|id| it.is_copying(*id)));
        let first = *spares.iter().find(|id| script.is_copying(**id)).unwrap();
        script.world.kill(first);
        spares.iter().for_each(|id| script.world.machine(*id).slow_disk_ms = 0);
        script
            .await_that("it moved", |it| it.replicas(leader).iter().any(|id| spares.contains(id)));
        assert!(script.is_copying(founders[1]));
        script.world.sleep(5000);
        script.decide(leader);
        script.await_that("it was replaced", |it| !it.replicas(leader).contains(&founders[2]));
        assert_eq!(script.certify(leader, &oldest), Ok(Outcome::Approved));
    }
}

/// Returns the oldest decision, the voters and the stand-in, if that wins. It stands only if a voter polls it
/// before gossip has told that voter of the move, so it depends on the moment at which the disks are lost.
fn won_by_a_stand_in(replicas: u32, pause_ms: u64) -> Option<(Script, Item, Vec<NodeId>, NodeId)> {
    let (mut script, oldest) = with_history(9, replicas, 10);
    let founders = script.replicas(0);
    let (asked, last) = (founders[0], *founders.last().unwrap());
    script.world.kill(last);
    script.await_that("it was replaced", |it| !it.replicas(asked).contains(&last));
    let left = script.replicas(asked).into_iter().find(|id| !founders.contains(id)).unwrap();
    script.world.kill(left);
    script.world.start(last);
    script.await_that("the stand-in left", |it| !it.replicas(asked).contains(&left));
    script.world.sleep(pause_ms);
    script.cut_power(&founders);
    script.wipe_disks(&founders);
    // The founders cannot elect one of their own, whose empty log would begin the shard anew.
    let pairs = founders.iter().flat_map(|a| founders.iter().map(move |b| (*a, *b)));
    script.world.cuts.extend(pairs.filter(|(a, b)| a != b));
    founders.iter().chain([&left]).for_each(|id| script.world.start(*id));
    let has_won = (0..1000).any(|_| {
        script.world.sleep(10);
        let raft = script.world.replica(left, 0).unwrap();
        raft.leader() == Some(left) && raft.membership().is_some_and(|it| !it.contains(left))
    });
    has_won.then_some((script, oldest, founders, left))
}

/// The shard has moved off a stand-in that was down, and all its voters then lose their disks. The stand-in wins their
/// election, gives them a checkpoint, and hands over at once, since it is no member.
#[test]
fn a_history_is_copied_from_a_node_that_has_led_its_shard_and_left_it() {
    for replicas in [3, 5] {
        let mut scenes =
            (2000..20_000).step_by(100).filter_map(|it| won_by_a_stand_in(replicas, it));
        let (mut script, oldest, founders, left) = scenes.next().expect("it never wins");
        let asked = founders[0];
        script.world.cuts.clear();
        for _ in 0..600 {
            script.world.sleep(100);
            let lost = |id: &NodeId| script.world.metrics(*id).unwrap().lost_histories;
            assert_eq!(founders.iter().map(lost).max(), Some(0), "the history is called lost");
        }
        assert_eq!(script.certify(asked, &oldest), Ok(Outcome::Approved));
        assert_eq!(script.world.metrics(left).unwrap().shards, 0, "its copy is still needed");
    }
}

/// V33. The copy has no leader, so it never applies its last entry.
#[test]
fn the_audit_of_a_replica_that_the_shard_has_left_ends_while_that_is_kept() {
    let (mut script, _) = with_history(4, 3, 30);
    let founders = script.replicas(0);
    let left = script.others(&founders)[0];
    script.world.kill(founders[2]);
    script.await_that("it was replaced", |it| !it.replicas(left).contains(&founders[2]));
    script.world.sleep(3000);
    let has_tail = |it: &Script| {
        it.world.replica(left, 0).is_some_and(|raft| raft.last_index() > raft.stable_index())
    };
    let (open, _) = script.decision(founders[0]);
    script.world.submit(founders[0], 1 << 40, open);
    while !has_tail(&script) {
        script.world.sleep(1);
    }
    script.world.isolate(&[left]);
    script.world.start(founders[2]);
    script.await_that("the stand-in left", |it| !it.replicas(founders[0]).contains(&left));
    script.world.sleep(5000);

    // Most voters then lack the history for good, and so do not let the copy go.
    for &node in &founders[1..] {
        script.world.machine(node).slow_lanes_ms.insert(Lane::Background, DAY_MS);
        script.replace_disk(node);
        script.world.sleep(5000);
    }
    script.cut_power(&[left]);
    quorate_store::Store::doubt(&script.world.machine(left).disk, "log").unwrap();
    script.world.cuts.clear();
    script.world.start(left);
    script.await_that("the audit ended", |it| {
        assert!(has_tail(it), "the copy was dropped or has caught up");
        !it.world.machine(left).disk.files().iter().any(|(path, _)| path.ends_with("/unvetted"))
    });
}

/// The audit reads the tail of a former leader, and the shard then takes that node back and overwrites it.
#[test]
fn an_audit_does_not_doubt_the_entries_that_have_replaced_a_tail() {
    let (mut script, _) = with_history(4, 3, 30);
    let founders = script.replicas(0);
    let (left, stand_in) = (founders[0], script.others(&founders)[0]);
    let (open, _) = script.decision(left);
    script.send_to_be_logged(left, &[open], 10);
    script.world.isolate(&[left]);
    script.world.sleep(20);
    script.cut_power(&[left]);
    script.world.cuts.clear();
    script.await_that("it was replaced", |it| !it.replicas(stand_in).contains(&left));
    script.world.sleep(5000);

    for node in [founders[2], stand_in] {
        script.world.machine(node).slow_lanes_ms.insert(Lane::Background, DAY_MS);
        script.replace_disk(node);
        script.world.sleep(5000);
    }
    quorate_store::Store::doubt(&script.world.machine(left).disk, "log").unwrap();
    let leader = script.world.replica(founders[1], 0).unwrap().leader().unwrap();
    script.world.cuts.extend([(leader, left), (left, leader)]);
    script.world.start(left);
    let end = |it: &Script| it.world.replica(left, 0).map(|raft| raft.last_index());
    script.world.sleep(20_000);
    let old_end = end(&script);
    script.world.cuts.clear();
    script.await_that("it followed again", |it| end(it) > old_end);
    for _ in 0..100 {
        script.world.sleep(100);
        assert_eq!(script.world.metrics(left).unwrap().health.damaged, 0);
    }
}
