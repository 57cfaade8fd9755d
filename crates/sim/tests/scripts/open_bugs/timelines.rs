//! Disks of another timeline that win, or that stop the fleet and are not named.

use crate::script::Script;
use quorate_core::{Data, Stop};
use quorate_protocol::fleet::Order;
use quorate_protocol::*;
use quorate_sim::Scenario;
use quorate_store::SimImage;

/// A running fleet is copied. The original rotates a committee of `rotated`, and approves a payment on shard 1.
/// The copy rotates the paying committee. Returns whether one of its disks then takes the payment away.
fn one_disk_of_a_copy_wins(rotated: ShardId) -> bool {
    let mut script = Script::new(Scenario::calm(5, 5, 2));
    let all = script.others(&[]);
    let [other, payer] = [rotated, 1].map(|shard| {
        script.turn_to(shard);
        (script.name, script.epoch.clone())
    });
    script.world.sleep(3000);
    let copy = script.back_up(&all);
    (script.name, script.epoch) = other;
    script.rotate(1);
    if rotated != 1 {
        (script.name, script.epoch) = payer.clone();
    }
    let (payment, live) = (script.approved(1), script.epoch.clone());
    script.cut_power(&all);
    let original = script.back_up(&all);

    script.world.drop_frames();
    script.restore(&copy);
    (script.name, script.epoch) = payer;
    let drill = script.propose(0, |it| it.max_life_ms -= 1);
    script.execute(0, drill.vote(Choice::Approve));
    script.world.sleep(3000);
    script.cut_power(&all);
    script.world.drop_frames();
    script.restore(&original[1..]);
    script.start(&[0]);
    script.world.sleep(20_000);
    let shown = script.world.call(1, script.reading());
    matches!(shown, Ok(Reply::Committee(view)) if view.epoch != live)
        || script.world.call(1, payment.reading()) == Err(Refusal::Interrupted.into())
}

#[test]
#[should_panic(expected = "open bug Y101: ")]
fn a_copy_wins_no_shard_once_the_original_has_rotated_on_any() {
    assert!(!one_disk_of_a_copy_wins(1));
    assert!(!one_disk_of_a_copy_wins(0), "open bug Y101: it has won the other shard");
}

/// Seven nodes whose shard's replicas were written off, which was undone by putting every disk back.
struct Undone {
    script: Script,
    replicas: Vec<NodeId>,
    /// The disks of the four other nodes, with that order.
    abandoned: Vec<(NodeId, SimImage)>,
}

fn undo_a_write_off(seed: u64) -> Undone {
    let mut script = Script::seeded(Scenario::calm(7, 3, 1), seed);
    let replicas = script.replicas(0);
    let (others, before) = (script.others(&replicas), script.back_up(&script.others(&[])));
    script.cut_power(&replicas);
    script.world.sleep(4000);
    script.order(others[0], Order::WriteOff { nodes: replicas.clone() }).unwrap();
    script.world.sleep(3000);
    let abandoned = script.back_up(&others);
    script.world.drop_frames();
    script.restore(&before);
    script.rotate(replicas[0]);
    script.approved(replicas[0]);
    script.world.sleep(3000);
    script.cut_power(&script.others(&[]));
    script.world.drop_frames();
    Undone { script, replicas, abandoned }
}

/// After a power cut, one node starts on its abandoned disk. Another starts with it, before all the rest.
fn replicas_that_stop(seed: u64, is_beside_an_empty_disk: bool) -> usize {
    let Undone { mut script, replicas, abandoned } = undo_a_write_off(seed);
    let neighbour = abandoned[3].0;
    if is_beside_an_empty_disk {
        script.world.machine(neighbour).disk.wipe();
        script.world.machine(neighbour).data = Data::Blank;
    }
    script.restore(&abandoned[2..3]);
    script.start(&[neighbour]);
    script.world.sleep(5000);
    script.start(&script.others(&[]));
    script.world.sleep(20_000);
    replicas.iter().filter(|id| !script.world.is_up(**id)).count()
}

#[test]
#[should_panic(expected = "open bug Y102: ")]
fn an_abandoned_write_off_does_not_enter_the_fleet_through_an_empty_disk() {
    assert_eq!(replicas_that_stop(1, false), 0);
    // It takes a round of gossip between those two.
    for seed in 1..=8 {
        let count = replicas_that_stop(seed, true);
        assert!(count == 0, "open bug Y102: {count} live replicas have stopped");
    }
}

/// Whether a node stops for the other timeline, or the status shows it.
fn abandoned_disks_are_noticed(count: usize) -> bool {
    let Undone { mut script, replicas, abandoned } = undo_a_write_off(1);
    let disks = &abandoned[4 - count..];
    script.restore(disks);
    script.start(&script.others(&[]));
    script.world.sleep(60_000);
    let has_stopped = |(id, _): &(NodeId, _)| {
        matches!(script.world.machine(*id).stopped, Some(Stop::Contradicted { .. }))
    };
    disks.iter().any(has_stopped)
        || script.fleet(replicas[0]).reports.iter().any(|it| !it.branches.is_empty())
}

#[test]
#[should_panic(expected = "open bug Y104: ")]
fn several_disks_with_an_abandoned_write_off_are_noticed() {
    assert!(abandoned_disks_are_noticed(1));
    assert!(abandoned_disks_are_noticed(3), "open bug Y104: no node stops, and none shows a fork");
}
