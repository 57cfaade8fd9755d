//! An archive names epochs by number and voters by seat, so it must never be read in another chain.

use crate::items::Item;
use crate::script::Script;
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;
use quorate_sim::Scenario;

impl Script {
    /// Each rotation differs from any that was made with another `mark`.
    pub(super) fn rotate_apart(&mut self, node: NodeId, mark: u64) {
        let proposal = self.propose(node, |it| it.max_life_ms -= mark);
        self.execute(node, proposal.vote(Choice::Approve));
    }
}

#[derive(Clone, Copy, PartialEq)]
enum End {
    Quiet,
    /// The witnesses never hear of the last rotation, which frees the epoch before it.
    InAnUnmarkedRotation,
}

/// A shard archives an approval under its epoch 2. Later the committee has rotated so many times more,
/// and the shard starts on its disks from then. In between, the fleet may have gone back to epoch 1.
fn after_old_disks(goes_back: bool, end: End, rotations: u32) -> (Script, Item) {
    let mut scenario = Scenario::calm(7, 3, 2);
    scenario.tuning.checkpoint_ms = 1000;
    let mut script = Script::new(scenario);
    script.turn_to(1 - Name::fleet().shard(2));
    script.world.sleep(3000);
    let (all, shard) = (script.others(&[]), script.replicas(0));
    let (first, first_epoch) = (script.back_up(&all), script.epoch.clone());
    script.rotate_apart(shard[0], 1);
    let item = script.approved(shard[0]);
    script.world.sleep(5000);
    assert_eq!(script.world.metrics(shard[0]).unwrap().resident_items, 0, "it was archived");
    let mut old = script.back_up(&shard);
    if end == End::InAnUnmarkedRotation {
        let (proposal, before) = (script.propose(shard[0], |_| {}), script.back_up(&all));
        script.world.isolate(&shard);
        assert!(script.world.call(shard[0], proposal.vote(Choice::Approve)).is_err());
        old = script.back_up(&shard);
        script.world.drop_frames();
        script.restore(&before);
        script.world.cuts.clear();
    }
    if goes_back {
        script.world.drop_frames();
        script.restore(&first);
        script.epoch = first_epoch;
    }
    script.world.sleep(5000);
    (0..rotations).for_each(|_| script.rotate_apart(shard[0], 2));
    script.world.sleep(3000);

    // Only the logs come back, so that the witnesses have nothing to stop these nodes for.
    script.cut_power(&shard);
    script.world.drop_frames();
    for (id, image) in &old {
        let disk = script.world.machine(*id).disk.clone();
        disk.restore(image);
        let witnessed = disk.files().into_iter().filter(|it| it.0.starts_with("witness/"));
        witnessed.for_each(|(path, _)| quorate_store::Disk::remove(&disk, &path).unwrap());
    }
    script.start(&shard);
    script.world.sleep(10_000);
    (script, item)
}

#[test]
fn an_approval_of_an_abandoned_epoch_is_not_read_under_its_rival() {
    for end in [End::Quiet, End::InAnUnmarkedRotation] {
        for rotations in 0..5 {
            let (mut script, item) = after_old_disks(true, end, rotations);
            assert_eq!(script.outcome(0, &item), Err(Refusal::Interrupted), "{rotations} later");
            assert_eq!(script.view(0).epoch, script.epoch);
            script.approved(0);
        }
    }
}

#[test]
fn one_of_the_live_chain_outlasts_any_number_of_lost_rotations() {
    for end in [End::Quiet, End::InAnUnmarkedRotation] {
        for rotations in 1..5 {
            let (mut script, item) = after_old_disks(false, end, rotations);
            assert_eq!(script.outcome(0, &item), Ok(Outcome::Approved), "{rotations} later");
        }
    }
}

/// Only a node with no replica of the shard holds the timeline that is kept. Each approval is archived.
#[test]
fn plainly_giving_up_a_timeline_keeps_what_was_approved_before_the_fork() {
    let mut scenario = Scenario::calm(5, 3, 1);
    scenario.tuning.checkpoint_ms = 1000;
    let mut script = Script::new(scenario);
    let (all, shard) = (script.others(&[]), script.replicas(0));
    let kept = script.others(&shard)[0];
    let approve = |script: &mut Script| {
        let item = script.approved(0);
        script.world.sleep(5000);
        item
    };
    let common = approve(&mut script);
    let (first, first_epoch) = (script.back_up(&all), script.epoch.clone());
    script.restart(&all);
    script.rotate_apart(0, 1);
    script.world.sleep(3000);
    let kept_disk = script.back_up(&[kept]);
    script.world.drop_frames();
    script.restore(&first);
    script.epoch = first_epoch;
    let abandoned = approve(&mut script);

    let others = script.others(&[kept]);
    script.cut_power(&all);
    script.world.drop_frames();
    for &id in &others {
        let disk = script.world.machine(id).disk.clone();
        quorate_core::timeline::give_up(std::sync::Arc::new(disk), &[0], 1).unwrap();
    }
    script.restore(&kept_disk);
    script.start(&others);
    script.world.sleep(10_000);
    assert_eq!(script.read(0).0, 2);
    assert_eq!(script.outcome(0, &abandoned), Err(Refusal::Interrupted), "its epoch had ended");
    assert_eq!(script.outcome(0, &common), Ok(Outcome::Approved));
}
